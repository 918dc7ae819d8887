# An outdated node-local copy satisfied a manifest without sizes

**Found by** a model that read the code, and reproduced by the one that fixed it.

**How it showed.** Node 1 had yesterday's `part-1.csv` and node 2 today's. Node 2 was killed, and a job with a manifest of names completed on yesterday's file.

**Cause.** A satisfied manifest needed no further listing, although a name alone matches any version.

**Fix.** If an entry has no size, the job waits for each node without a listing until it has been down, or unable to list, for `--dead-timeout`.
It waits without a timeout for a node on which files are changing or in transit. A restart or a pause therefore no longer changes the answer.

A model that tested this fix found two gaps. A node ignored a file in transit unless it had an earlier version of it, and the timeout also ran
while the job awaited a transfer, so a later restart ended the wait at once. The timeouts of several nodes also ran one after another.

Another model found two more, with processes:

| How it showed | Cause | Fix | Test in `NodeLocalManifestTest` |
|---|---|---|---|
| Two seconds of disk errors on the node with the current copy ended the wait at once, and also a disagreement about a shared input | `is_recently_down` excluded every node with a disk fault | The timeout counts from the fault's first report | `NodeWithADiskFaultIsAwaitedUntilTheDeadTimeout`, `ResubmissionWithoutSizesAwaitsANodeWithADiskFault` |
| Two restarts of 0.2 s, in consecutive rounds that each outlasted the timeout, hid the current copy | The timeout counted the time between the rounds' ends, although the node was up | A node must also fail in five consecutive rounds. A bound must remain for a node that crashes in every listing | `NodeThatFailsInFourLongRoundsIsAskedAgain` |

**What remains.** After that timeout the job reads the outdated copy. The coordinator then has the same messages as for current files beside a machine
that has failed for good, and the manual promises that such a job runs. Waiting until the node is decommissioned would close the case, but would stop
every nightly job with such a manifest at the first dead machine. Shared input has the same limit.

**Tests.** `NodeLocalManifestTest` and `NodeLocalManifestWithoutSizesAwaitsAFileInTransit`. `test_satisfied_manifest_needs_no_other_node` and `test_wait_fails_over_to_another_node` now state sizes.

**Cost.** Such a job starts up to `--dead-timeout` later after a node's failure, and [any leftover file in transit](unrelated-file-in-transit-stalled-a-job.md) stalls it.
