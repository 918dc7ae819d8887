# A deleted job returned after every machine had been replaced

**Found by** a model that tested the operator's tools. It deleted a job, replaced each machine in turn, and restored an older
snapshot. The job was listed again, without its data, and was `latest`.

**Cause.** Only the nodes that were up at the deletion, or had blobs of the job, wrote it to `deleted-jobs`.

**Fix.** A node whose log is shorter than the metadata's list of tombstones receives the last 4,096 deletions when it reports.

**Test.** `DeletionOutlastsTheReplacementOfEveryNode` in `tests/unit/cluster/old_metadata_test.cc`.
