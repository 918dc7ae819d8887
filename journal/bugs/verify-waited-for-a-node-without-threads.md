# `verify` waited for a node that could not start a thread

**Found by** a model that lowered `RLIMIT_DATA` of one node.

**How it showed.** `verify` did not end, although the other nodes had all blobs. The timeout of a part is 30 minutes.

**Cause.** A `BlockingPool` starts its first thread on demand, and retries without end if that is refused. The node still answered pings, so the caller kept waiting.

**Fix.** A job can have a callback that runs in its place once the pool's first thread has been refused for 2 s. A part then fails with `unavailable`, and runs on another node.
This also covers the parts of exports and questions.

**Cost.** If no other node can run the part, the command exits with 5 instead of waiting for the limit to be raised.

**Test.** `test_verify_avoids_a_node_that_cannot_start_a_thread`, and `BlockingPoolTest.RefusesOnlyTheJobsThatHaveARefusalCallback`.
