# Reading an archived job stopped all jobs

**Found by** a model that tested the restore fixes.

**How it showed.** A worker was decommissioned and removed, and the metadata was later given up. After the override, jobs waited for that worker. A failover
ended the wait, and `cycles` on an archived job started it again: every `submit` was refused as `unavailable`.

**Cause.** Loading a job adds the holders of its blobs to the membership, in memory only, and each counted as unreported. Since
[one unreported worker](restore-reruns-complete-job.md) is awaited, one such holder sufficed.

**Fix.** The wait counts only nodes with a stored record. Importing a manifest first stores the records of its unreported holders, and so does the coordinator for
every node that it learns of within 30 s of the override. A failover therefore no longer ends the wait, and a later read does not start one.
Ignoring all holders without a record was rejected: after a loss of the metadata, they may have the only manifest of another job.

**Cost.** After a loss of the metadata, every removed worker that an imported manifest names must be decommissioned once more. Before, that depended on which jobs were loaded.

**Tests.** `OverrideWaitTest.ReadingAnArchivedJobDoesNotStartAWaitForItsFormerHolder` and `OverrideWaitTest.FailoverDoesNotEndTheWaitForAHolderInAnImportedManifest`.
On running nodes: `test_reading_an_archived_job_of_a_removed_worker_stops_no_job`.
