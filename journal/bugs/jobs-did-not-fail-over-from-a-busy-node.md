# `jobs` did not fail over from a busy node

**Found by** a model that tested the fixes.

**How it showed.** Two slow readers of a long job list occupied one node. `jobs` exited with 5 after 30 s, although two other nodes were idle.

**Cause.** Since ad629c2, the client waits for the 503 of the node's queue. That takes all of `kFailoverTimeout`, and only a network error extended the
deadline.

**Fix.** A refusal by the first node also extends the deadline of a bulk request. A second refusal still ends the command.

**Test.** `test_jobs_fails_over_after_a_late_refusal`.
