# After a clock was corrected, delayed requests counted as superseded

**Found by** a model that tested the core.

**How it showed.** The clocks were 400 days ahead during one job. From then on, an HTTP `resume` without `if_version` that waited 0.4 s answered 200 and did nothing,
and `cancel` and `submit` reported a conflict with a command that nobody had sent.

**Cause.** Such a request is bound to the time of its arrival, and a job's sequence number is the largest time that a coordinator has seen.

**Fix.** If the job's sequence number is ahead of the node's clock, the request fails with `unavailable`. A prompt repeat, or one with `if_version`, succeeds.

A model that tested this fix set the clocks back by less than the request's delay. That cannot be told from a later command, and the resume again answered 200. A
resume that is superseded in this way is now `unavailable` too, so `test_delayed_unversioned_requests_on_open_connections` requires 503 for it. The other
requests report a conflict, and succeed when they are repeated.

**Rejected.** Executing the request in that case: a late `cancel` could then undo a later `resume`. A sequence number that follows the monotonic clock: a failover, which
is the usual delay, loses the time between two terms.

**Test.** `test_corrected_clock.py`.
