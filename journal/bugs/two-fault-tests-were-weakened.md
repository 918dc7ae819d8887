# Two fault tests were weakened

Bug 80.

**Found by** the [review of the changed tests](../fault-test-review.md).

## Ten scenarios ran in two parts

The second part began on a new cluster. The split had treated the symptom of [a harness that stopped polling](fault-harness-stopped-polling.md).
The scenarios run whole again, with the same limit of 900 s, and start first. Each node has its own session, so that the harness keeps a CPU share beside the nodes' threads.

All 50 runs passed, six at once, at load averages of 110 to 1,030 on 32 cores:

| Scenario | Seconds of five runs |
|---|---|
| `outlast_coordinator_faults-two-phases` | 170, 179, 186, 223, 249 |
| `interrupt_write_behind-dfs` | 136, 122, 146, 176, 183 |
| `outlast_coordinator_faults-dfs` | 132, 135, 139, 161, 187 |
| `outlast_worker_faults-two-phases` | 121, 132, 138, 179, 188 |
| `interrupt_large_groups-dfs` | 129, 124, 133, 161, 192 |
| `outlast_worker_faults-dfs` | 108, 118, 114, 165, 169 |
| `outlast_coordinator_faults-join` | 110, 111, 113, 140, 158 |
| `interrupt_write_behind-join` | 75, 75, 85, 106, 123 |
| `outlast_worker_faults-join` | 76, 73, 79, 128, 122 |
| `interrupt_large_groups-join` | 58, 64, 84, 71, 109 |

## The replaced seed

7a19867 does not have `test_old_machine_and_its_copy_do_not_both_end_an_outage`. According to the review, its first version started all four processes at once, and required that neither machine starts.

**Why that failed.** With the copy started 2 s late, the seed that resolves the name to the copy logged `link_relayed peer=node0:7400 relay=node1:7400`. Both seeds then
confirmed the old machine, which started. That is safe, so the test was wrong. CI's log is lost, so it is inferred that CI failed for this cause.

**What was weaker.** The test that starts all at once allowed one start for any reason. And both tests judged only a machine's first decision: in the run above,
the old machine refused, and started 34 ms later.

**Fix.** Both tests observe for another 2 s. At most one machine may start, and only if a seed has logged a relay to the name. Without a relay the first version's assertion holds again.

## `run_as_coordinator`

In `backup_test.cc` it repeated its action after any `Error`. It now repeats only if the store is deposed, or has not confirmed its epoch in time.
