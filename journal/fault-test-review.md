# Fault tests that changed with the design

**Problem.** Witnesses, timelines, three copies and write-behind each made some assertions of the release 7a19867 wrong, and their authors
changed those tests. A model that had written none of the code or the changes read `git diff 7a19867 -- tests` against the product. For each
change it asked what the old test would have caught, and whether some test still catches that.

## Verdicts

| Change | Verdict | Now |
|---|---|---|
| `block_second_copies` became `block_third_copies`, which ends after 15 s | Weaker. The limit is needed, because a write may commit with two copies after 30 s, but under load it cut the 20 observations short | Both exist. `block_second_copies` has no limit, and must catch the planted commit with one copy |
| All fixed scenarios ran with `--syncing-attempts 0` | Weaker: no user runs that. With the default, however, the search of the small graph ends before a fault can hit it | The default, except in `PACED_RUNS`. `interrupt_write_behind` injects eight faults while the workers have run ahead of blocked disks |
| The test that a failover does not end the wait of 30 s was deleted | Weaker. The timeout is gone, but the change of the seeds and the failover are not | Restored. The job must wait for a witness, without any limit |
| An upgrade without one of two workers now waits | Right: with fewer than three witnesses a restart needs all | `UpgradeDoesNotWaitForOneOfThreeWorkers` has the old assertion where it still holds |
| The backup with old modification times was dropped | Weaker | Restored as a parameter |
| Two cases of a backup without directory IDs were dropped | Weaker: they stood for the backup of an earlier release, and no process test had one | `test_name_of_a_job_that_a_backup_of_a_release_lacks_is_refused`, on a release's real files |
| `test_restore_procedure.py` has fixed scripts instead of the manual's | As strict. They are the release's procedure, and `test_backup_commands.py` runs the present manual's four command blocks, on absent and on reinstalled directories | Unchanged |
| A worker is killed after the backup, and a decommissioning precedes an import | As strict. With two workers, the restart for the backup needs both | Unchanged |
| `test_metadata_recovery.py` lost three waits | Stricter: a deletion must now be logged when the command returns, and the first list of jobs must lack the job | Unchanged |
| P9 allows a deletion if three copies remain | Right, for surplus copies, but no test showed that the checker still refuses the deletion of a third copy | `test_restore_may_delete_only_a_surplus_copy` |
| P2 exempts segments that the test has destroyed | As strict. Four altered histories show that nothing else is exempt | Unchanged |
| `wait_until_repaired` skips destroyed segments | Stricter otherwise: three copies, one of them off the seeds | Unchanged |
| A replaced seed's status line no longer decides whether it has joined | As strict for safety, because the Raft terms and the starts of etcd decide | The last status line must also report the wait |
| The test of a seed and its copy waits until both answer | Weaker: it no longer covered the race that had made it fail | A second test starts all at once, and allows at most one of the two to start |
| `LateManifestTest` no longer destroys the first run of an archived job | Weaker. The old expectation is wrong, because nothing proves that a blob is not on an unlisted node | A new test requires a readable second result, and a shortage that ends with `delete` |
| `LateManifestTest` has its reporter down during the second completion, and a broken first run stalls the job | As strict: the second run's segments must still all stay | Unchanged |
| `DrainTest` erases one holder's copy | As strict. The draining node has the third copy again, as the test's comment says, and all other holders are still silent | Unchanged |
| Four finished intervals instead of three | No promise. Sixteen workers on four partitions run four ranges at a time | Unchanged |
| Five further attempts on a time-ordered hub instead of ten | No promise, and either number could come from ranges that were divided for time. The merchant has 9 | The hub's cycles must also lie in several segments |

`cut_off_partition` now also holds its outage for twice `--dead-timeout`, and requires a stall and no recomputation.

## New faults

The schedules from the seed 200000 add an operator to the usual faults. It suspends the running job with an urgent one, adds, uses and revokes
named tokens, takes backups, and at the end restores one while a seed is killed. Two thirds of them have the default write-behind, and a quarter
search in two phases.

| Find | Cause | Fix |
|---|---|---|
| A node accepted a token for up to 2 s after `token revoke` had exited with "no token" | A repeated request, as after a failover, finds no token, and only a successful one waited for the nodes' leases | It waits in both cases |
| The loss of a zone in a new cluster's first seconds stalled its jobs | The first [list of witnesses](witnesses.md) had the workers that joined first | The first coordinator starts from an empty list |
| A job's status gave no reason when its archived manifest or its list of excluded accounts was destroyed | Only recomputable blobs were reported | The status reports both, until a copy returns |

## Runs

All ran on a shared 32-core machine at a load of 60 to 350, on successive commits of one day.

| Cases | Result |
|---|---|
| Seeds 0 to 217 | All passed in their one run. The seeds 218 to 299 were not run |
| Seeds 200000 to 200019 | All passed. Two had first timed out, because the schedule gave `cluster restore` only the seed that it killed |
| The 25 losses of several machines | All passed |
| Six upgrades from 7a19867 during a job, with wiped, rolled-back and replaced seeds, each followed by a restore of the release's metadata | All passed. One had first failed P9, because it wiped a disk after its restore, which the checker takes for a deletion |
| Twenty workers replaced two at a time during one search | Exact, and no segment was recomputed. In a first try the search ended before the last workers were replaced |
| Twelve searches in two phases with kills, pauses, SIGTERM, cancellations and urgent jobs, in which 190 workers kept their finished batches | All exact |
| Four cases with suspended jobs whose blobs were destroyed, or whose disks were all replaced in turn | All exact |

For one minute another program had used up the machine's process IDs. The cases of that minute could not start their nodes, and were run again.

## Tests that changed after they had failed

A second model, which also wrote none of the code or the changes, compared these with 7a19867 and with what they claim.

| Change | Verdict | Reason |
|---|---|---|
| `test_readers_wait_while_a_restarted_node_reads_its_files_again` tries up to four jobs | As strict | It repeats only a job that completed without the crash. The first job with a crash decides, with the old assertions, and four jobs without one fail the test |
| Two tests in `test_recovery.py` stop the nodes with SIGSTOP before they kill the cluster | As strict | The assertions are the same, and the search has less time to end before the kill. Neither version asserts that it had not ended |
| `run_as_coordinator` in `backup_test.cc` starts its 60 s after the first try | As strict, but more tolerant than its comment | No expectation is repeated, and a lasting error still fails. It repeats after any `Error`, however, so one `corrupt` or `internal` would pass. The release had no such test |
| `planted_bugs.py` links with `--allow-multiple-definition` | As strict | If the original definition won, the bug would be absent and the test would fail. All eight programs also link without the option, so none has two definitions now |
| `PoolWithoutAThreadIsNotCreated` no longer expects `BlockingPool` to throw | As strict for jobs; one error path is untested | A pool now starts its first thread with its first job. Two new tests require that this job runs once a thread can start, and that the pool can be destroyed before. No test fails the start of the process's one `ThreadStarter` |
| `planner_test.cc` allows 200 partitions instead of 150 on 1,000 nodes | No promise | The test's subject, at least 200 MiB for each worker, is unchanged. 200 partitions still have five replicas, and new tests require three at the full size |
| It expects 1,024 ranges instead of 512, and short quantums only in the last seconds | No promise | The count is still exact. Each old comparison has a successor for the new policy, and one was added |
| `strategy_planner_test.cc` expects `dfs` at 20 and 15 MB/s instead of 40 and 25 | No promise, but weaker | The cost model was fitted again, and both strategies give the same cycles. No case fixes the choice at the old rates. The case of a slow core left with that input |
| Ten long fault scenarios run in two parts each | The same faults and assertions, but weaker in `./dev test` | The generator draws in the old order, and the parts cover all steps. Each part has a new cluster and its own timeout, so the effect of the first half on the second is tested only by the campaign and by `-m extended` |
| The upgrade tests start first, and cluster stages no longer run beside the compiler | As strict | No assertion or timeout has changed. The tests see less unplanned load |
| A deterministic test of `ComputePool`'s lost wakeup | Stricter | It is an addition |
| `test_decommission_wait_names_the_unreported_nodes_after_the_override` first waits until both workers are witnesses | As strict | That was its unstated precondition, and the assertions are the same |
| `test_progress_bar_only_on_a_terminal` reads until the bar appears, for up to 60 s instead of 1 s | As strict | It fails if the command exits without a bar. The time to the first bar is no promise |
| `block_further_copies` waits without checking the history meanwhile | As strict | The timeout and the final check of the whole history are the same |
