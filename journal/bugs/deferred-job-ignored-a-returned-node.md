# A job that had let others pass did not resume when its node returned

**Found by** a model that tested the core with real processes.

**How it showed.** A job of priority 10 lacked memory while a worker was down for 15 s, and let a job of priority -1 pass. With all
nodes up again it stayed `stalled`, and named that worker as missing. If the other job waited for a file, neither ran.

**Cause.** Only the end of another job ended a deferral.

**Fix.** A deferral records the nodes that are up. When another is up, the job is queued again, and its priority applies. A first
version watched only the nodes that were down, and its tester replaced one by a machine with a new address.

**Open.** With equal priorities the job waits for the one that passed it, also if that one waits for a file. A node that was up at the
deferral and restarts with more memory does not end it.

**Cost.** If the job still does not fit, it suspends a job of a lower priority once for each return. Beside a node in a crash loop, a
tester saw that job take 73 and 128 s instead of 21. The fix stays, because the urgent job could wait for ever. A backoff is untried.

**Test.** `DeferredJobTest.SuspendsALowerPriorityWhenTheClusterGainsANode`. `MemoryDeferralTest` has expected failures for both open cases and for the cost.
