# A coordinator that could not work kept its term

**Found by** four models, which tested the metadata, the pipeline, stress and the operator's procedures.

**Symptom.** No seed took over from a coordinator whose log blocked, that no node could connect to, or whose commits no second
member confirmed. Without any quorum, `/health` stayed 200 on every node.

**Cause.** The election's heartbeats came from a thread of their own, and took effect without a confirmation.

**Fix.** A thread writes the log, and no caller waits for it longer than 250 ms. The coordinator resigns if its writes stay
unconfirmed, if no majority of the seeds reaches it, or if its thread is stuck. Slowness is told from failure by probes with a long
timeout, by counting silence only while the thread runs, and by limits that double.

**Cost.** A log line is handed to another thread. An outage of etcd for over 15 s now ends the epoch and its running attempts.

**Tests.** `tests/unit/cli/log_writer_test.cc`, `tests/unit/cluster/term_watchdog_test.cc`,
`CoordinatorWhoseHeartbeatsCommitUnconfirmedIsReplaced`, `test_blocked_log.py`, and `test_no_node_is_healthy_without_a_quorum` and
`test_coordinator_that_no_seed_reaches_is_replaced` in `tests/faults/test_seed_availability.py`.
