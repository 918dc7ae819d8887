# A drain reached too few archived jobs

**Found by** a model that tested the operator's tools.

**Symptom.** With 12 nodes, 200 tiny archived jobs and one open job, three nodes of one copyset got SIGTERM. All three exited with `outcome=timeout`,
and committed blobs had no copy on the other nodes. Without the open job, 500 archived jobs also reached the timeout.

**Cause.** An archived job's blobs are copied only during its audit. Beside a running job, `ArchiveAuditor` started at most four audits per second, also in a drain.
Each audit also kept its share of `kRunningCostMax` for over 4 s after its last copy, because the third copy is not made while its holder drains.

**Fix.** While a node drains, audits have no rate limit and may take half of `JobLoader`'s unchanged capacity instead of a quarter. An audit is postponed as soon as
a scan shows no pending copy and no blob that needs a draining node. It commits no digest then, so the usual audit follows later.

| Archived jobs, beside an open one | Before | After |
|---|---|---|
| 200, three workers drain | timeout, 1 of their 5 exclusive blobs lost | drained in 2.1 s, none of 7 lost |
| 200, a seed and two workers drain | timeout, 108 of 200 lost | drained in 5.0 s, none of 200 lost |
| 600, three workers drain | not run | drained in 6.3 s, none of 231 lost |

Each cell is one run of real processes on one loaded machine.

**Test.** `ArchiveAuditTest.ShortDrainBesideARunningJobCopiesEveryArchivedJob` covers the rate limit. The early end of an audit matters only with about 100 jobs,
which take minutes to simulate, so only the runs above show its gain.

**Cost.** During a drain, the loads compete with the running job for the coordinator's thread.

**Left.** A drain still ends at `--drain-timeout`, and jobs of full size were not measured. Each batch waits for heartbeats and for repair's scan, and for
third copies that an earlier failure has made due. An audit keeps its old waits if a draining node's blob cannot get two staying copies.
