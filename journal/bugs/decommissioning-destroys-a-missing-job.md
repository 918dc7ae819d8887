# Decommissioning destroys a job that the metadata has lost

**Found by** a model that tested the operator's tools. After a restore, the three workers with a complete job's manifest were down. Other workers were
`decommissioned` at once, with both blob counts at 0. When the manifest returned, segments were gone for good (P9, F4).

**Cause.** Repair and the count of copies cover committed blobs, and no commit names these until the manifest is imported.

**Fix.** Such a result counts as an unknown shortage: no node becomes `decommissioned`, and the under-replicated count is not 0. That holds for a job
that nodes have logged as complete and that the metadata lacks or has as unfinished. While a node is down, it also holds for blobs of any unknown job and for an earlier run
of a complete one.

**Rejected.** Copying those blobs: the coordinator knows neither their IDs nor their checksums, only a digest for each node.

**Cost.** If the manifest is gone for good, decommissioning waits until the operator deletes the job.

**Test.** `UnimportedResultTest.NoNodeIsDecommissionedUntilTheManifestReturns`.
