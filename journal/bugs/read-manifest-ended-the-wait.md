# A confirmed result was lost after its manifest was read but not applied

**Found by** a model that tested the operator's tools.

**How it showed.** A job completed after a restore of one backup. Another backup, with other commits of that job, was then restored, and three workers
that it did not list started late. The job completed again with other segments, and `decommission --wait` released the last copies of the first result (P9, O6).
If the backup's segments had been collected, the job stalled as `corrupt` instead, with the advice to delete it.

**Cause.** The stall for a [logged completion](restore-ignores-a-logged-completion.md), and the [wait of decommissioning](decommissioning-loses-the-first-run.md),
ended once any manifest of another run had been read, even one that was set aside only because a blob was on a node that had not started.

**Fix.** An open job stays stalled until the manifest is applied. Decommissioning waits for each earlier logged run, by its sequence, and gives one up
only if the membership lists every node to which its missing blobs were written, and none is down. A second run that was already under way continues on the same evidence.
That evidence starts no run, because repair may have moved a blob to nodes that the manifest does not name.

**Cost.** If a blob of the confirmed run is destroyed and the restored job has other commits, the job stays stalled until it is deleted. So does a
second run after a failover.

**Left.** For a job that has [already run again](restore-reruns-complete-job.md), a blob that repair moved from all of its named holders to unlisted nodes
counts as destroyed. The coordinator receives the same reports as if it were, and then decommissioning must end.

**Tests.** `LateSegmentTest`.
