# The recovery tests had unstated assumptions, and lost their evidence

**Found by** reading the fault tests for the kinds of race that had failed CI. None of these races failed by itself in this review.

| Assumption | Change |
|---|---|
| The workers are witnesses when the backup is taken. A backup that precedes all witnesses is a documented limit | The fixtures of `test_metadata_recovery.py` and `test_restored_seed_directories.py` wait for that |
| No node has saved a later epoch than that of the last status | `start_seeds_in_epoch` also reads the `term` files |
| Exactly one election lies between the backup and the restore of a single seed | After more, `restore_seed_metadata` also restores that seed's `term`, and repeats the elections |
| One status lists a running node, and not as down | `get_node_state` waits for another state |
| One HTTP request meets no election | `send_until_available` repeats it after the status 503 |
| A line is in the asynchronous log at once | The test waits for it |

A test in a sandbox failed with only an exit code, and four files deleted the nodes' logs after a failure too. The message now has the last exception with its source
line, the violated promise or the time limit. `test_sandbox.py` shows that.

With one more election forced before the restore, two of the old tests timed out waiting for the seed, and the other two met the collision below. All four pass now.

Runs with different values of `TMPDIR` had separate lock files for the same ports, so a node could not listen, or a test reached another run's server. The lock files are now always in `/tmp`.
