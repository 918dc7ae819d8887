# A second process with a worker's address causes false restarts after a failover

**Found by** a model that wrote the Spin models, as a violation in `incarnation_guard.pml`. On real processes, with a second process
that advertised a worker's address, a new coordinator logged `it restarted` for the worker, which had not restarted.

**Cause.** `IncarnationGuard` probes an address only if it has cached another incarnation. It accepts the first heartbeat of an
address, so the second process may count as the node until the worker's next heartbeat.

**Not fixed.** A probe before each first heartbeat would delay every node after every failover, by up to 2.5 s, which exceeds the
heartbeat timeout of a small cluster. That change was not attempted. Stopping the second process removes the trigger.

**Tests.** `IncarnationGuardTest.KnownIssueFirstHeartbeatOfASecondProcessIsAccepted` and
`test_new_coordinator_refuses_a_second_process_with_the_address_of_a_worker` are strict expected failures. `KNOWN_VIOLATION_UNVERIFIED_HEARTBEAT` in the model.
