# A `resume` during another stall disabled the disk projection

**Found by** a model that read the code.

**Symptom.** A job was resumed while it waited for the metadata's disk space. Later it did not stall although its results were projected not to fit.

**Cause.** `resume` recognized the projection's stall by the code `disk_full`, which a failed write and a lack of space for the metadata also have.

**Fix.** The projection marks its stall, and `resume` overrides only that one.

**Cost.** None.

**Test.** `MetadataSpaceTest.ResumeDuringTheStallKeepsTheDiskProjection`.
