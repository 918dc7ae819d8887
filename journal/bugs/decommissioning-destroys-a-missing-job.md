# Decommissioning destroys a job that the metadata has lost

**Found by** a model that tested the operator's tools. After a restore, the three workers with a complete job's manifest were down. Other workers were
`decommissioned` at once, with both blob counts at 0. When the manifest returned, segments were gone for good (P9, F4).

**Cause.** Repair and the count of copies cover committed blobs, and no commit names these until the manifest is imported.

**Fix.** Such a result counts as an unknown shortage: no node becomes `decommissioned`, and the under-replicated count is not 0. That holds for a job
that nodes have logged as complete and that the metadata lacks or has as unfinished. While a node is down, it also holds for blobs of any unknown job and for an earlier run
of a complete one.

A second model found two gaps in that fix. A job that 888d8f9 had completed is logged with the result sequence 0, which an open record has too, so it did not count.
And the warning gave an ID, which `delete` did not accept. It now gives the name, or the ID if the name is taken, and `decommission --wait` prints it.

It then restored a backup before any node had a `complete-jobs` file, so that nothing showed the completion. No node is now `decommissioned` while jobs
wait for unreported nodes after a restore.

**Rejected.** Copying those blobs: the coordinator knows neither their IDs nor their checksums, only a digest for each node.

**Cost.** If the manifest is gone for good, decommissioning waits until the operator deletes the job. After the override, `--wait` for one removed
machine returns only once the others are decommissioned too; it prints their addresses.

**Tests.** `UnimportedResultTest.NoNodeIsDecommissionedUntilTheManifestReturns`, `JobManifestTest.NoNodeIsDecommissionedWhileJobsWaitForTheNodesAfterTheOverride` and `LostNameTest.MissingJobWhoseNameIsTakenIsDeletedByItsId`.
