# `accounts` waited for a node without threads in every scan step

**Found by** a model that tested [the refusal of parts](verify-waited-for-a-node-without-threads.md).

**How it showed.** With `RLIMIT_DATA` lowered on one of 5 nodes, `accounts --top 3` of 2 million accounts took 148 s instead of a few.

**Cause.** Each scan step tries every node again, and each job of a `BlockingPool` had its own timeout of 2 s.

**Fix.** The timeout counts from the first job that found no thread. The pool tries to start a thread before each refusal, so a node that can start one refuses nothing.
The command took 6 s in two runs, and 3 s without the limit. Without the fix, both runs exceeded 50 s.

**Cost.** A pool that has refused a job tries to start a thread every 10 ms until it succeeds.

**Test.** `BlockingPoolTest.RefusesLaterJobsWithoutDelayUntilAThreadStarts`.
