# A busy coordinator missed silent nodes and kept abandoned requests

**Found by** a model that reviewed the code. Both were reproduced only in unit tests.

**How it showed.** A coordinator that paused for over 1 s every 2 s never marked a silent node as down. And while a job's history did not load, the
repeated requests of its readers filled the queue of 10,000, after which even `cluster status` was refused.

**Cause.** After a pause, every node counted as heard just now. A deferred request had no deadline.

**Fix.** Only the pause itself is subtracted from a node's silence. A deferred request fails 40 s after its own wait, which is its sender's longest timeout.

**Left.** If every interval between two checks exceeds 1 s, no silence is counted. Only a failed command then reveals the node.

**Cost.** None measured.

**Test.** `busy_coordinator_test.cc`, with the expected failure `KnownIssueAlwaysLateCoordinatorDetectsNoSilentNode`.
