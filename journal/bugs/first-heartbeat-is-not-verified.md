# A second process with a worker's address causes false restarts after a failover

**Found by** a model that wrote the Spin models, as a violation in `incarnation_guard.pml`. On real processes, with a second process
that advertised a worker's address, a new coordinator logged `it restarted` for the worker, which had not restarted.

**Cause.** `IncarnationGuard` probes an address only if it has cached another incarnation. It accepts the first heartbeat of an
address, so the second process may count as the node until the worker's next heartbeat.

**Not fixed.** A probe before each first heartbeat would delay every node after every failover, by up to 2.5 s, which exceeds the
heartbeat timeout of a small cluster. That change was not attempted. Stopping the second process removes the trigger.

**Tests.** `IncarnationGuardTest.KnownIssueFirstHeartbeatOfASecondProcessIsAccepted` is a strict expected failure. It replaced a test with
processes, which could not be strict because the order of the heartbeats varies. `KNOWN_VIOLATION_UNVERIFIED_HEARTBEAT` in the model.
