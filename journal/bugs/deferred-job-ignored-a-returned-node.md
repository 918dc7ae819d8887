# A job that had let others pass did not resume when its node returned

**Found by** a model that tested the core with real processes.

**How it showed.** A job of priority 10 lacked memory while a worker was down for 15 s, and let a job of priority -1 pass. With all
nodes up again it stayed `stalled`, and named that worker as missing. If the other job waited for a file, neither ran.

**Cause.** Only the end of another job ended a deferral.

**Fix.** A deferral records the missing nodes that were down. When one returns, the job is queued again, and its priority applies.

**Cost.** If the job still does not fit, it suspends a job of a lower priority once for each return.

**Test.** `RangeRecomputationTest.AJobThatLetALowerPriorityPassResumesWhenItsNodeReturns`.
