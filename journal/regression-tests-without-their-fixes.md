# Regression tests without their fixes

A model checked whether the product bugs that were first listed for 888d8f9 have tests that fail without the fix, and for the bug's reason.
Of the later finds, only [three](#later-unit-tests) were checked. Most tests ran once.

## Method

1. The cluster and fault tests ran with the program of 888d8f9, through `ROUNDTRIP_PROGRAM`.
2. The unit tests were compiled against the sources of 888d8f9, with the newer protocol fields removed from the simulated cluster.
3. Where a test needs a newer interface, the fix was disabled in the current sources, one at a time. So was each fix of the status page.
4. Where an early assertion or a wait for a new log message hid a later part, a temporary copy of the test ran without it.

Pass `-o tmp_path_retention_policy=none` to such a run: the directories of the failed tests took 29 GB.

## Tests that were missing

Each fails with 888d8f9 and passes now.

| File in `bugs/` | Part | Test |
|---|---|---|
| `clusters-with-shared-credentials-interfere.md` | A ping to a reused address; a restored external etcd | `test_shared_credentials.py` |
| `columns-in-different-forms-lost-cycles.md` | Two binary types of Parquet | `test_binary_ids.py` |
| `export-outlives-its-command.md` | SIGINT; exit code 5 on S3 | `test_paused_node_keeps_the_earlier_export_after_the_command_has_ended`, except its timeout on a path, which 888d8f9 passes |
| `job-reads-node-credentials.md` | A line of the CA key | `test_no_line_of_the_ca_key_is_quoted_as_a_bad_row` |
| `node-does-not-start-on-one-bad-file.md` | The exit code for a held lock | `test_locked_directory.py` |
| `node-exceeds-its-memory.md` | Queued exclusion lists; result snapshots; categorical IDs | `test_request_memory.py`, `test_categorical_ids_fit_the_node_memory` |
| `node-exceeds-its-memory.md` | The peak of rank streams beside a job | `test_table_streams_beside_a_job_fit_the_node_memory` |
| `restore-leaves-no-coordinator.md` | A file copy of running seeds | `test_override_elects_a_coordinator_after_a_restore_of_databases_far_ahead_of_their_logs` |
| `useless-coordinator-keeps-its-term.md` | A blocked log on a real node | `test_blocked_log.py` |

The tests of `restore-reruns-complete-job.md`, `job-reads-node-credentials.md` and `s3-bucket-name-selects-server.md` failed only for lack of
a new message. They now assert the fault first.

A second model read those three changes: each keeps every earlier assertion and timeout. It also saw `test_job_with_many_input_paths_is_archived`
fail with 888d8f9 because the job stays loaded, and the new `WorkerHostTest` hang without the abort of the attempt.

Two unit tests fail with one part of a fix disabled in the current sources.

| File in `bugs/` | Test | Disabled | Failure |
|---|---|---|---|
| `account-cycles-unreadable-in-outage.md` | `ReachableOnlySearchesForAnAccountOnTheNodesThatAnswerAProbe` | The probe in `write_account_blocks` | The search fails on the fourth unreachable node |
| `node-exceeds-its-memory.md` | `ExportBesideAJobReleasesTheFreeHeapOfEarlierReaders` | The heap trim in `ReaderMemory::acquire_share` | The freed buffers stay resident |

## Later unit tests

| Test | Disabled | Failure |
|---|---|---|
| `DiskIdTest.OnlyAnotherDiskEndsADecommissioning` | A reported ID of 0 keeps the stored one | The decommissioning ends at the third start |
| The same | A record that never reported is not compared | It ends at the first start |
| `ArchivedPathsTest.ConcurrentStatusesShareOneRead` | The shared read | The read count is 9 |
| `ListingTest.NamesTheRemedyForAFileOfAnotherSizeThanItsManifestEntry` | `describe_other_size` | The reason ends with "is missing" |

## Races

These bugs first showed in only some runs. By reading, each has a test that fixes the order of events. The second model did not run them again.

| File in `bugs/` | Race | Test |
|---|---|---|
| `replaced-seed-still-votes.md` | Two processes depose each other | `TwoProcessesWithOneAddressDoNotDeposeEachOtherRepeatedly` |
| `seed-is-up-without-its-member.md` | A seed is up before it has rejoined | `test_seed_is_down_until_its_member_has_rejoined`, which holds the member's port |
| `exclusion-stops-job.md` | A throttled node has the only replica | `ThrottledNodeWithTheOnlyReplicaKeepsItsCells` |
| `disk-projection-stalls-small-job.md` | A hub is extrapolated | `HubAtTheHeadOfARangeStallsNoJobThatFits` |
| `full-disks-stall-job.md` | Three of five disks are full | One case of `TwoFailureDomainsWithSpaceSuffice`. Only the failure of the whole test was recorded |

## Not shown

Every other listed part has a test that failed for its reason.

| File in `bugs/` | Gap |
|---|---|
| `restore-leaves-no-coordinator.md` | Members that skip entries are shown. No test reaches the later stage, in which they apply entries again and disagree |
| `node-exceeds-its-memory.md` | The peak with cycle streams, a `verify` and an export has a test, but 888d8f9 passes it too; only a unit test shows that an export releases the free heap. With the results of a larger node, both versions exceed the limit, and that test is expected to fail |
| `stale-record-stores-both-copies-on-one-node.md`, `replaced-seed-still-votes.md` | Only the unit tests show the fault. Those on real nodes fail for lack of a log message |
| `valid-exports-fail.md` | For two users, only the permissions of a table's directory are shown |

These named tests pass with 888d8f9. Other tests show their bugs.

| File in `bugs/` | Test |
|---|---|
| `job-without-manifest.md` | `test_manifest_of_several_parts_rebuilds_its_job` |
| `node-does-not-start-on-one-bad-file.md` | `CopyWhoseTrailerCannotBeReadAtTheStartIsReplaceable` |
| `read-error-drops-last-copy.md` | `ReadsFromCopiesThatHaveReadErrorsInDifferentChunks` |
| `search-with-small-answer-does-not-end.md` | `test_second_link_of_each_hub_does_not_multiply_the_work[dfs]` |
