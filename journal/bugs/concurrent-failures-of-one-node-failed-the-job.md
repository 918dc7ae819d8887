# Concurrent failures of one node failed the job

**Found by** a model that read `RetryPolicy`. Another reproduced it in the simulated cluster, but not with real processes.

**How it showed.** One of four nodes of 32 threads failed every task with `kCorrupt`. The job failed in the ingest and partition phases, although that node was excluded after
its second failure.

**Cause.** Eight internal errors without a success between them fail a job, and each task that was already running on the node counted as one.

**Fix.** A failure counts only if its attempt started after that node's last counted failure. The node is excluded long before the count is eight.

**What remains.** A node that fails again after each exclusion still fails the job if no other attempt succeeds for eight rounds, about 150 s by calculation.

**Cost.** On fewer than eight nodes, a defect that fails every task may stall the job for up to that time before it fails.

**Test.** `FailingNodeTest.ConcurrentFailuresOfOneNodeDoNotFailTheJob`. `RepeatedFailuresOfEveryNodeFailTheJob` checks that the limit still applies.
