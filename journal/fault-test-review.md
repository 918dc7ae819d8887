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
| The test of a seed and its copy waits until both answer | Weaker: it no longer covered the race that had made it fail | A second test starts all at once. It allows at most one of the two to start, and only through a relay. Both observe for another 2 s |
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
| `run_as_coordinator` in `backup_test.cc` starts its 60 s after the first try | As strict | No expectation is repeated. It first repeated after any `Error`, and now only after an ended or unconfirmed epoch. The release had no such test |
| `planted_bugs.py` links with `--allow-multiple-definition` | As strict | If the original definition won, the bug would be absent and the test would fail. All eight programs also link without the option, so none has two definitions now |
| `PoolWithoutAThreadIsNotCreated` no longer expects `BlockingPool` to throw | As strict for jobs; one error path is untested | A pool now starts its first thread with its first job. Two new tests require that this job runs once a thread can start, and that the pool can be destroyed before. No test fails the start of the process's one `ThreadStarter` |
| `planner_test.cc` allows 200 partitions instead of 150 on 1,000 nodes | No promise | The test's subject, at least 200 MiB for each worker, is unchanged. 200 partitions still have five replicas, and new tests require three at the full size |
| It expects 1,024 ranges instead of 512, and short quantums only in the last seconds | No promise | The count is still exact. Each old comparison has a successor for the new policy, and one was added |
| `strategy_planner_test.cc` expects `dfs` at 20 and 15 MB/s instead of 40 and 25 | No promise, but weaker | The cost model was fitted again, and both strategies give the same cycles. No case fixes the choice at the old rates. The case of a slow core left with that input |
| Ten long fault scenarios ran in two parts each | Weaker, and [undone](bugs/two-fault-tests-were-weakened.md) | Each part had a new cluster and its own timeout, so `./dev test` did not cover the effect of the first half on the second |
| The upgrade tests start first, and cluster stages no longer run beside the compiler | As strict | No assertion or timeout has changed. The tests see less unplanned load |
| A deterministic test of `ComputePool`'s lost wakeup | Stricter | It is an addition |
| `test_decommission_wait_names_the_unreported_nodes_after_the_override` first waits until both workers are witnesses | As strict | That was its unstated precondition, and the assertions are the same. The file's fixture now has the wait |
| `test_progress_bar_only_on_a_terminal` reads until the bar appears, for up to 60 s instead of 1 s | As strict | It fails if the command exits without a bar. The time to the first bar is no promise |
| `block_further_copies` waited without checking the history meanwhile | As strict, and undone | The check now runs in a child process, and no longer delays the wait |

## Review by file, at 32c0166e

A third model, which wrote none of the changes, read them all. It built and ran nothing, so every verdict and race below is from reading.

### Findings

Only the race in `test_input_changes.py` is still open.

| Where | Finding | Now |
|---|---|---|
| `input_checks_test.cc`, `SlowListingOfAllFilesPrevailsOverFastPartialOnes` | **Weaker.** One slow node against nine showed that a minority is awaited while it makes progress. Five slow nodes are no minority, so no test would notice the loss of `!has_progress` in `is_minority_idle` | Fixed: `SlowListingOfOneNodeIsAwaited` has that case |
| `test_flipped_revision.py`, `test_flipped_revision_on_two_members_loses_no_commit` | **Weaker than 7a19867.** `try_get_json` hides every failure, so the new wait also repeats after a 404 or 500 for the confirmed job | Fixed: it repeats only after 503, and requires 200 |
| `schedule.py`, `syncing_attempt_count=seed // 4 % 2` | **Other timing than 7a19867** for half of the old seeds: one task may run ahead, so the search is shorter. The faults are the same, but nothing asserts that they hit it | Fixed: 0 for all seeds of the release |
| `test_restored_disks.py`, `test_open_job_waits_for_the_only_worker_after_all_seeds_restart` | **Race.** It kills the nodes without waiting until the worker is a witness. With an empty list the job completes, and the test fails. The file's fixture lacks that wait too | Fixed: both wait |
| `test_replaced_seeds.py`, `test_at_most_one_of_the_old_machine_and_its_copy_starts_if_all_seeds_start_at_once` | **Race.** Seed 2 starts before its hosts file names the copy. If it connects first, the old machine may rightly start without a relay, and `require_relay_to_name` times out | Fixed: the hosts files are written first |
| `test_input_changes.py`, `wait_for_disagreement` | **Race, only under starvation.** A round ends without a node that is idle for 2 s. If that is the one that differs, the list is frozen or the job fails | Open; the stage has its own cores |
| `etcd_store_test.cc`, `pause_member` | **Unlikely hang.** The process ID is 0 while a member is stopped, and `kill(0, SIGSTOP)` stops the shard until its timeout | Fixed: it waits for an ID above 0 |

The changes in `src/metadata` alter only timeouts and restarts, and their new state is under a mutex or on the supervisor's thread. No race was found in them.
`test_slow_member_forms_a_quorum_after_a_crash` still depends on etcd's elections, and has taken [up to 242 s](bugs/restart-of-a-member-counted-as-a-stall.md) for waits of 300 s each, before the last fix.

### Agreement about shared input (480fbbd5)

No promise is weaker. The release's manual requires that every node sees the same files under the same paths, and I1, I3 and P8 are now enforced in more cases.
Two behaviors outside the promises have changed. Nodes that lack a file beside others now fail the job, and were left out. Differing files fail it after 60 s, and did so at once.

### Files changed since 089d525

| File | What the old one caught, and the change | Verdict |
|---|---|---|
| `faults/workload.py`, `early_check.py` (patch 2) | A violation during a long wait. The same check and undecided promises run in a child; the final check is unchanged | As strict; a check no longer extends a timeout |
| `faults/history.py` (patch 2b) | It stops at a half-written line, which can only be the last | As strict |
| `faults/sandbox.py` | The same 900 s and final check. A nonzero exit now fails even with an outcome | Stricter |
| `faults/scenarios.py`, `testbed.py`, `test_cases.py` | The ten scenarios run whole, with the release's order of draws, seeds and limit | Stricter |
| `faults/machine.py`, `named_machines.py`, `harness/node_cluster.py`, `etcd_server.py` | Each node has its own session | As strict; less unplanned starvation |
| `faults/disk.py`, `test_exhausted_inodes.py`, `test_spill_reserve.py` | Logs are kept, and the two tests get the limit of 900 s | Stricter |
| `harness/ports.py`, `faults/override_fixture.py`, `cluster/recovery/release_fixture.py` | The lock files' directory | No assertion |
| `harness/api.py`, `recovery/test_backup_commands.py`, `test_correlated_losses.py` | The same expected statuses. Only 503 is repeated | As strict |
| `harness/waiting.py` | One more probe after the timeout, whose result cannot pass the wait | As strict |
| `harness/s3_mock.py` | URL encoding and `IsTruncated` as in S3. New tests cover servers without the encoding | As strict |
| `recovery/test_flipped_revision.py` | A lost commit, and a missing copy of the log. Both reads became waits | The first was weaker, and is fixed |
| `recovery/test_replaced_nodes.py`, `test_decommissioned_disks.py` | A wrongly decommissioned node. `get_node_state` waits only past `down` or an omission. `term` is restored only after an unplanned election | As strict for that; a brief `down` passes |
| `recovery/test_metadata_recovery.py`, `test_restored_seed_directories.py` | They wait for the witnesses, and for the last saved epoch | As strict; a backup before all witnesses is a stated limit |
| `recovery/test_replaced_seeds.py` | Two starts under one name. It now also sees a start after the first decision, and one without a relay | Stricter; one race |
| `recovery/test_seed_availability.py` | The setup moved into a function, with the same delay and waits | As strict |
| `recovery/test_known_metadata_issues.py`, `test_restored_disks.py` | An import, and kept logs | As strict |
| `cluster/input/listing/test_input_changes.py` | A nested mount is now a subdirectory. Differing files must stall the job with the same advice; only `expect_conflict` in the unit tests still checks the failure | As strict for the promises; exit code 2 has no process test |
| `unit/cluster/input_checks_test.cc` | One node's longer listing won, which was the bug | Was weaker for a slow minority, and is fixed |
| `unit/metadata/backup_test.cc` | It repeats after two kinds of error instead of all | Stricter |
| `unit/metadata/election_timeout_test.cc` | The old cases pass 0 for the new parameter | As strict |
| `cluster/operations/test_many_nodes.py`, `pyproject.toml`, `scripts/run_checks.py`, `cmake/modules.cmake` | The same tests and timeouts, on separate cores and in separate sessions. `cluster-large` runs what `cluster-release` now omits | As strict |
| `test_python_client.py`, `test_export_destinations.py`, `test_export_faults.py`, `test_segment_archive.py`, `export_directory_test.cc`, `questions_test.cc`, `range_recomputation_test.cc`, `etcd_store_test.cc`, `fenced_store_test.cc`, `component_table_test.cc` | Additions only | Stricter |

### Files of `tests/faults` that 7a19867 had

This table adds the changes up to 089d525 to the one above. No file or scenario was dropped, and every scenario keeps its seed.

| File | Change | Verdict |
|---|---|---|
| `checker.py` | Destroyed segments are exempt from P2, and surplus copies from P9. A scan may require three copies | Needed for three copies; otherwise stricter |
| `test_checker.py` | More altered histories | Stricter |
| `testbed.py` | Repair must reach three copies, one of them off the seeds | Stricter |
| `scenarios.py` | Those whose fault must hit the search of the small graph are paced as before. `block_second_copies` is a scenario of its own. `cut_off_partition` requires more | As strict |
| `schedule.py` | The same draws, and the same pacing again | As strict |
| `planted_bugs.py` | All seven remain, on moved code, and one is new | Stricter |
| `disk_scenarios.py`, `injection.py`, `seed_restore.py`, `oracle.py`, `recorder.py` | Extracted functions and new parameters, whose defaults keep the old steps | As strict |
| `metadata_faults.py` | A restored disk keeps its original files instead of the removed directory stamp | As strict |
| `test_cases.py`, `campaign.py` | More cases. Only the new rack scenarios are `extended` | Stricter |
| `__init__.py`, `disk_faults.py`, `summary.py`, `test_client_connections.py` | Comments, imports and counts | No assertion |
| `test_metadata_faults.py`, `test_seed_backups.py`, `test_shared_credentials.py`, `test_network_not_ready.py`, `test_node_identity.py`, `test_stale_state.py` | Moved to `recovery/`, with at most a name, import or comment changed | As strict |
| `test_decommissioned_disks.py` | The import follows the decommissioning | Needed for witnesses |
| `test_flipped_revision.py` | See above | As strict again |
| `test_known_metadata_issues.py` | Three expected failures became passing tests in other files, and one is new | Stricter |
| `test_metadata_recovery.py` | Three waits are gone, and the many deletions are in the release's file | As strict |
| `test_recovery_waits.py` | An upgrade waits for one of two workers | Needed for witnesses |
| `test_replaced_nodes.py` | A wait without a limit replaces that of 30 s | Needed for witnesses; stricter |
| `test_restore_procedure.py` | The release's scripts, and the case of one token | Stricter |
| `test_restored_disks.py` | The log's name and the reason's text | As strict; one race |
| `test_restored_seed_directories.py` | Both kinds of restore. A worker is killed after the backup, and a second run needs a decommissioning. The cases without directory IDs are in `test_recovery_waits.py` | Needed for witnesses; otherwise stricter |
| `disk.py`, `history.py`, `machine.py`, `named_machines.py`, `override_fixture.py`, `sandbox.py`, `workload.py`, `test_exhausted_inodes.py`, `test_spill_reserve.py`, `test_seed_availability.py` | Only the changes of the table above, and the lookup of new scenarios | As there |

## Two changes of the harness

A fourth model, which wrote neither change, read both with their callers, and ran only `test_process_listing.py`. **The tests are as strict as before.**
6afb335a sorts the ports of a `NodeCluster`, which gives the order that a quiet machine gave. No assertion, timeout or fault has changed. `consecutive_workers` still
destroys four workers that are adjacent by address, and `CopysetTable` keeps the copies apart only for such nodes, so the failed run had destroyed a set that nothing protects.
Seeds whose addresses lie between the workers' now occur only through `add_node`; before, they occurred by accident. 2c89aaec makes `find_cluster_processes` read each process
anew, with the same conditions on name and arguments. The old loop also skipped exited processes, zombies and denied ones. The only new skip is `FileNotFoundError`, which
psutil raises for `stat` and `cmdline` only after the process has exited, so a running node cannot escape a kill or an assertion that none remains.

## The wait of the rolled-back seed

A model that did not write 3c3cbd7a read its change of `test_seed_that_is_rolled_back_to_before_a_replacement_does_not_vote_for_the_old_machine`. **The test is as strict as before.**
The seed now keeps its log, so its etcd starts, and the old wait for `last failure` would not end. The new wait ends after the seed has granted three pre-votes, which also
shows that the old machine campaigned and reached it. The faults, the assertion and the final checks are unchanged. With the comparison of the memberships removed from
`owns_member_id`, 10 of 10 runs failed at `assert not old_seed.is_in_quorum()`, at a load average of 115. A program with that bug could pass only if two elections in a row failed.

## Silent nodes and missing directories

A sixth model, which did not write f590a1e1, read its changes of existing tests. **No test accepts a wrong answer that it refused before. Two process tests require less availability.**

| Test | Change | Verdict |
|---|---|---|
| `test_nodes_without_the_mount_do_not_affect_the_job` | The nested case has a manifest | Weaker: the release needed none. Needed, because conflicting listings stop a job. `DirectoryThatOneNodeLacksFailsTheJob` covers the old input |
| `test_synchronized_copies_are_read_once_and_compared_on_any_node` | `--dead-timeout 5`, and a wait while `submit` exits with 5 | Weaker in time: one node of three had to confirm at once. The later assertions are unchanged. The wait also ends at a wrong exit code, which only the next `submit` would show |
| `SlowListingOfAllFilesPrevailsOverFastPartialOnes` | A manifest | The same assertions, for the only jobs that may still complete |
| `DirectoryOfAMinorityFailsTheJob` | A manifest; a stall of 90 s replaces the failure | As strict: no list is stored, and the texts are the same. `SlowListingOfOneNodeIsAwaited` keeps the failure without a manifest |
| `UnreachablePathIsCoveredOnlyByItsFiles` | A manifest | The same assertions, but a dangling link is now covered only with a manifest |
| `MissingPathOrGlobIsCovered` | Asserts both cases | Stricter |
| `SlowListingOfOneNodeIsAwaited` | The text names the file instead of the node | As strict: only the slow node has that file |
| `NodeWithoutAFirstListingDoesNotConfirmAnOutdatedOne` | Both cases expect the failure, with both nodes' names | As strict for the answer. A hung node no longer keeps the job from failing |
| The fixtures `nodes` and `InputChecksTest` | Optional node options; more views, and a size for each file | No assertion. The sizes are equal on all nodes |

## Changes since 9e188aac

A model that wrote none of these changes read each changed and each new test. **No test accepts a wrong answer that it refused before. Four require less availability.**

| Test | Change | Verdict |
|---|---|---|
| `test_node_identity.py`, `test_correlated_losses.py`, `overhead_faults.py` | They wait until each node has reported | As strict: the same assertions, after a stronger precondition |
| `test_pieces_of_an_interrupted_run_do_not_stall_their_job` | No expected failure; a transient `disk_full` is allowed | Stricter, because the job must complete. It failed on a program without the fix |
| `test_export_faults.py`, three tests | They require the earlier export instead of its loss | Stricter |
| `test_export_ends_if_the_mount_hangs_in_its_commit` | No expected failure; 300 s instead of 100 s, and two more assertions | Stricter. The 100 s only detected the expected hang |
| `test_satisfied_manifest_needs_no_other_node`, `test_wait_fails_over_to_another_node` | The manifests have sizes | Weaker in time: without sizes, a job now waits for `--dead-timeout`, which is the fix of a wrong answer. `NodeLocalManifestTest` bounds that wait |
| `ResubmissionOutlivesTheNodesThatListedTheInput`, `ResubmissionAcceptsAJobWithoutChangeTokens` | An earlier status change is inconclusive instead of accepted | Weaker in availability, also by a fix. Both outcomes are asserted, and so is the refusal of a rewritten file |
| `GrowingDirectoryIsFrozenWithAllFilesOfTheFirstListings`, the fixture's `listing_ids` | Digest requests add no file and are not counted | As strict for full listings. These tests do not bound the digest requests |
| `test_query_answers.py`, `test_known_input_issues.py`, the bucket with a retention period, two `KnownIssue` cases of `InputChecksTest` | No expected failure; more cases | Stricter |
| `test_openapi.py`, the archive of a time-ordered job, `ParsesTimesThatStartWithTheYear`, `task_host_test.cc`, the cursors of `questions_test.cc` | More cases, a shared helper or a new signature | As strict or stricter |
| `export_claim.pml`, `garbage_collection.pml` | The new protocols, and five more planted bugs | Stricter: each old invariant and planted bug remains |
| `answer_backlog_test.cc`, `chunk_reader_test.cc` (b52b0c46) | 20 forced queries, and replies of 5,000 bytes | Both dropped cases are back. The backlog may hold one forced answer instead of ten, and a first pull of four replies has 20,000 bytes again |

### Races

- `test_moved_seed_without_space_for_a_copy_of_its_log_rejoins` failed in 1 of 30 runs. Soon after a start, a supervisor moves etcd's leadership off the coordinator's node, and etcd
  dropped a write of the test's setup meanwhile. The test now repeats such a write, and waits for its log line: 0 of 60 runs failed.
- `test_writes_resume_if_a_seed_moves_after_it_has_reported_a_full_quota` would have taken such a write for the full quota. It now first waits for one confirmed write. That was not observed.
- `test_list_of_accounts_with_an_unknown_key_is_refused` now repeats its request after a 503.
- `test_pieces_of_an_interrupted_run_do_not_stall_their_job` hung in 1 of 20 runs, by [a bug of the product](bugs/uncommitted-blobs-stayed.md). The test is unchanged.

### Open findings

- `FullDisksDoNotDeleteTheBlobsOfALoggedCompletion` passes without the collector's check of the logged completions, because the job never runs again in it.
  `FullDisksDoNotDeleteTheBlobsOfACompletionThatIsReportedLate` now fails without that check.
- `test_wait_exits_with_3` also accepts `not_finished` after a status was served, so it would not notice if `wait` stopped printing the last status. A stricter test would fail after a stall of 3 s.

A further model read the tests of the later fixes for zones, files in transit, slow digests, discarded runs and padded IDs. None is weaker than at 9e188aac.
`NodeOutsideTheSampleIsCompared`, which was an expected failure then, no longer requires that a much slower node is awaited.

## Changes since fdd1f862

A model that wrote none of these changes read each new and each changed test. **No test accepts a wrong answer that it refused before.**

| Test | Change | Verdict |
|---|---|---|
| `schedule.py` | The release's seeds let no task run ahead, and the seeds from 50000 let one | As strict as 7a19867: the same draws and delays, and each task waits for its syncs. Four new seeds in CI cover the other value |
| `test_new_coordinator_refuses_a_second_process_with_the_address_of_a_worker` | A unit test replaced it | It was not strict, and so could not fail, but it alone had real heartbeats. It is back as a strict expected failure, in which a hosts file fixes their order. It passes if the guard probes first heartbeats. It no longer kills coordinators |
| `test_hung_files_of_one_job_do_not_delay_the_repair_of_another` | A simulation replaced it | Stricter, because it could not fail either. But the simulation assumes that a hung read fails after 30 s, so it would not notice a fix in the nodes. Not restored: a strict process test would depend on the time that a repair takes |
| `test_export_of_a_larger_nodes_results_beside_a_job_fits_the_node_memory` | Strict, beside a search that does not end; without `verify` | Stricter for exports, with peaks of 151 to 155 of 128 MiB. The known issue's `verify` has no test |
| The ring in `test_witnesses.py` | Its last time gained `:00` | Weaker: the old fixture failed because a bound inside a minute was newly refused, and the edit hid that refusal of valid input. Undone with that refusal |
| `test_moved_seed_without_space_for_a_copy_of_its_log_rejoins` (4928f978) | It repeats a failed write of its setup, and waits for its log line | As strict: at least the same ten values are confirmed, and the line must come from the same process. The faults and the final check are unchanged |
| `test_nightly_recipe.py`, `test_closed_since_inside_an_hour_or_a_zoned_date_is_refused` | A command follows the recipe; no expected failure, and more cases | Stricter |

The new process tests with timing or memory bounds passed on two cores beside six busy loops. Three findings:

- A first draft of the expected failure for long lists of accounts peaked at 110 to 136 of 128 MiB, and so passed by chance. Beside a job it peaks at 176 MiB or more.
- Two tests of archived manifests assumed that no node was down and no election was in progress. They now wait for that. No failure was observed.
- `test_job_recomputes_its_shards_from_input_with_new_attributes` does not depend on an order of arrival: five ingests on eight nodes gave equal samples of all shards.
  Its symptom appeared in all eight runs with six to eight nodes and up to two further losses.
