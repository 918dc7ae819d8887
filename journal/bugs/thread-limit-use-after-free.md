# A thread limit caused a use after free

**Found by** a model that tested the limits.

**How it showed.** Under `ulimit -u`, concurrent HTTP requests ended the node with SIGSEGV, and a job once with SIGABRT.

**Cause.** `BlockingPool::submit_job` queued the job and then threw if no thread started. The caller freed what the job referred to, or did not expect an exception.

**Fix.** A pool starts its first thread when it is created, so a submission cannot fail: the job waits for a running thread, and the next submission
tries again to start one. A compute pool that starts only some threads stops them, instead of waiting for them forever. An attempt whose workers
cannot all start is aborted.

**Cost.** An idle node has one thread in each pool. Running a refused job on the caller's thread was rejected: that is often a network thread.

**Test.** `BlockingPoolTest`, which makes thread creation fail through the default stack size. `WorkerHostTest` also limits the address
space, so that only some workers start, and hangs without the abort. Sanitizer builds omit it.

A model that tested the fix found that one worker at its limit still failed an export, because a refused thread was an internal error. It is now
`unavailable`, so another node takes the part (`ApiErrorTest`).
