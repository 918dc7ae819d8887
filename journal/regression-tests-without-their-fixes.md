# Regression tests without their fixes

A regression test is evidence only if it fails without its fix, and for the bug's reason. A model checked that for the known bugs of
[7a19867](#the-bugs-of-7a19867), and earlier for those of [888d8f9](#the-bugs-of-888d8f9).

## The bugs of 7a19867

The cluster and fault tests ran with the program of 7a19867, through `ROUNDTRIP_PROGRAM`. For a case with only a unit test, or whose test needs a
newer option, one fix was disabled in the current sources. An environment variable selected it, so one build served all of them.
Most tests ran once. "Row N" is the Nth known issue in the README of 7a19867.

### Restarts and histories

| Case | Test | Without the fix |
|---|---|---|
| Row 1: a restore frees a complete job's name | `test_name_of_a_job_that_a_backup_lacks_is_refused[move_and_copy_directory]` | The second `submit` is accepted |
| Row 2: a restored open job runs again | `test_job_that_was_open_in_a_backup_waits_for_its_workers[move_and_copy_directory]` | It completes on the changed input |
| A moved blob, a restore and a decommissioning | `LateDecommissionTest.WaitsForASegmentThatRepairHasMovedToAnUnlistedNode` | If a run with an unavailable blob counts as destroyed, the node is `decommissioned`. The fixture's other two tests still pass |
| A deletion on a late page of a log | `WitnessQuorumTest.NoAnswerPrecedesTheLastPageOfALog` | If a report counts after its first page, the deleted job answers |
| A restore undoes a deletion | `test_deleted_job_is_not_read_while_the_only_witness_is_down` | The deleted job's cycles are printed |
| Row 3: two restores with one token | `test_comparison_discards_a_log_of_an_earlier_restore_with_the_same_cluster_token` | The member starts with the abandoned log |
| A replaced seed still runs, and a copy of its disk ends an outage | `test_comparison_that_needs_a_copy_of_the_old_disk_fences_the_old_machine` | The old machine joins |
| The same, and both machines start | `test_old_machine_and_its_copy_do_not_both_end_an_outage`, `test_at_most_one_of_the_old_machine_and_its_copy_starts_if_all_seeds_start_at_once` | The members start |
| A replaced seed still runs, and another is rolled back | `test_seed_that_is_rolled_back_to_before_a_replacement_does_not_vote_for_the_old_machine` | The old machine has a quorum |
| Fencing by the certificate | `Timeline.MembersOfTwoTimelinesRefuseEachOtherAtBothEnds` | With one name for all timelines, members of two timelines commit together |
| Bit 63 of a frame's length | `EtcdLog.PaddingCountsOnlyWithBit63` | If the padding always counts, the damaged log is readable |
| The limit of a frame | `EtcdLog.FrameOfTenMebibytesIsDamageAndNoTornRecord` | With 16 MiB, the damaged log is readable |
| The page size of the database | `EtcdDatabase.DamagedPageSizeOfTheFirstMetaPageIsIgnored` | If the invalid page supplies it, the applied index is 0 |

### Input that was misread

7a19867 completes each of these jobs on a wrong graph, except where the last column says otherwise.

| Case | Test | Note |
|---|---|---|
| Row 13; the target first | `test_two_columns_with_unknown_names_need_the_options`, `test_input_kind[target_first_a.parquet]` | |
| Row 12 | `test_whole_page_of_delete_markers_hides_no_part`, `test_versioned_bucket_that_denies_its_versions_needs_stated_files` | On a mock |
| Row 14 | `test_period_key_with_the_last_day_of_a_month` | It fails earlier, by refusing a bound at which a directory starts |
| Two directories of ten days | `test_bound_inside_a_calendar_period_is_refused[first_of_two]`, `[last_of_two]` | |
| Row 15 | `test_empty_file_is_refused_unless_it_is_a_marker[tx.cards-tx.wires]` | |
| An empty part without a header | `test_empty_part_beside_parts_without_a_header_is_refused` | Added |
| A gap in `N-of-M` | `test_incomplete_series_is_refused`, with `day-1-of-3.csv` | Added: 7a19867 refuses the other names too |
| `_late.csv` | `test_name_with_an_underscore_is_refused_unless_it_is_a_marker_or_is_passed` | |
| A missing day; several currencies | `test_input_kind[missing_day_a]`, `[mixed_currency_a.csv]` | |
| One remedy turns off other checks | `test_only_the_named_check_refuses[missing-value]` | Shown by letting `--skip-check control-row` act as `--ids exact` |
| Row 10 | `test_suffix_after_punctuated_ids_is_refused`, with `\eol` | |
| Two exempt IDs hide a third's conflict | `test_numbers_that_resemble_hex_forms_hide_no_conflict_of_a_third_id` | |
| Row 17 | `test_bic_does_not_hide_a_short_truncated_iban` | |
| Rows 18 and 19 | `test_padded_and_plain_binary_text_is_refused`, `test_missing_value_in_a_bytes_literal_is_no_account` | |
| Zero padding | `test_ten_numbers_with_and_without_zero_padding_are_refused` | |
| `NOTPROVIDED` | `test_marker_of_a_payment_format_is_no_account` | |

### Refusals and messages

| Case | Test | Without the fix |
|---|---|---|
| Six ordinary files | `test_input_kind`: `year_last_date`, `column_affix`, `account_beside_name`, `headerless_time`, `long_row`, `encrypted_column` | Refused, without a permitted remedy |
| Row 20 | `test_binary_numbers_that_differ_like_letter_case_are_two_accounts` | Refused |
| Row 21: XML-escaped names | `test_suffix_after_xml_escaped_names_is_refused` | The valid file is refused |
| Row 22 | `test_remedy_of_ambiguous_file_gives_its_graph` | The remedy is `--ids exact` |
| A file outside the bounds changes during the job | `test_object_of_an_excluded_day_may_change_throughout_the_job` | The job stays `stalled`, because "the input files keep changing" |
| The same before a repeated `submit` | `test_repeated_submit_ignores_excluded_directories` | Refused |
| A queued job's warning | `InputWarningsBeforeIngestTest.FilterHasRemovedNoRowYet` | Without `has_rows`, the warning appears |
| A mistyped exclusion | `test_one_unmatched_exclusion_gives_a_warning` | No warning |
| `component` of an excluded account | `test_component_says_that_an_account_is_excluded`, split off the previous test | "unknown account" |
| 409 for a conditional delete | `test_conditional_delete_is_repeated_after_a_conflict` | The export fails |
| The prefix in a directory bucket | `test_directory_bucket_lists_uploads_only_by_a_prefix_that_ends_with_a_slash`, added: the fix had no test | The export fails. A proxy imitates the bucket; no test ran on AWS |

### The stated limits

| Limit | Test that pins it |
|---|---|
| Every node that knew of a job is wiped | `test_name_is_free_if_every_node_that_knew_the_job_is_wiped` |
| Row 8: a late delete | `test_delete_that_s3_executes_after_the_end_of_the_command_removes_only_success` |
| Row 11: a subtotal; an unknown placeholder | `test_subtotal_with_the_form_of_a_transfer_is_a_transfer`, `test_unknown_placeholder_is_an_account` |
| Row 16: a cut between two rows | `test_download_that_is_cut_between_two_rows_is_a_shorter_file` |

### The other direction

The 20 cases of 7a19867's expected failures for input also ran on the new program, with `--runxfail`. They were written before the fixes. Eleven pass. Of the others:

- Three are the limits of rows 11 and 16.
- Four are row 22, and one is the edge list of row 21, whose columns are `user` and `counterparty`. **These are still refused**, by the
  [plain rules](input-plain-rules.md). Their errors name `--skip-check` or the column options.
- One is row 12, on a mock that cannot list versions.

### Not shown

- `test_override_fences_the_old_machine` fails with 7a19867 only by its timeout: the old machine does not join, but logs no refusal either. With
  one certificate name for all timelines it passes. With `is_member_machine` always true it had not ended after 100 s, again without a join.
  So no run shows the fault after an override.
- `test_wiped_seeds_wait_for_the_worker_that_reported_the_loss` fails with 7a19867 only for lack of a log message, and
  `test_name_of_a_job_that_a_backup_of_a_release_lacks_is_refused` passes. Other tests show row 1.
- `test_job_is_exact_although_every_worker_is_replaced_during_it` does not assert that the job outlasts the replacements. In one run it was
  complete after the eighth of ten. A copy on `generated-30m` with that assertion passed: the job had finished 49 of 176 ranges after the tenth.

## The bugs of 888d8f9

A model checked whether the product bugs that were first listed for 888d8f9 have tests that fail without the fix, and for the bug's reason.
Of the later finds, only [three](#later-unit-tests) were checked. Most tests ran once.

### Method

1. The cluster and fault tests ran with the program of 888d8f9, through `ROUNDTRIP_PROGRAM`.
2. The unit tests were compiled against the sources of 888d8f9, with the newer protocol fields removed from the simulated cluster.
3. Where a test needs a newer interface, the fix was disabled in the current sources, one at a time. So was each fix of the status page.
4. Where an early assertion or a wait for a new log message hid a later part, a temporary copy of the test ran without it.

Pass `-o tmp_path_retention_policy=none` to such a run: the directories of the failed tests took 29 GB.

### Tests that were missing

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

### Later unit tests

| Test | Disabled | Failure |
|---|---|---|
| `DiskIdTest.OnlyAnotherDiskEndsADecommissioning` | A reported ID of 0 keeps the stored one | The decommissioning ends at the third start |
| The same | A record that never reported is not compared | It ends at the first start |
| `ArchivedPathsTest.ConcurrentStatusesShareOneRead` | The shared read | The read count is 9 |
| `ListingTest.NamesTheRemedyForAFileOfAnotherSizeThanItsManifestEntry` | `describe_other_size` | The reason ends with "is missing" |

### Races

These bugs first showed in only some runs. By reading, each has a test that fixes the order of events. The second model did not run them again.

| File in `bugs/` | Race | Test |
|---|---|---|
| `replaced-seed-still-votes.md` | Two processes depose each other | `TwoProcessesWithOneAddressDoNotDeposeEachOtherRepeatedly` |
| `seed-is-up-without-its-member.md` | A seed is up before it has rejoined | `test_seed_is_down_until_its_member_has_rejoined`, which holds the member's port |
| `exclusion-stops-job.md` | A throttled node has the only replica | `ThrottledNodeWithTheOnlyReplicaKeepsItsCells` |
| `disk-projection-stalls-small-job.md` | A hub is extrapolated | `HubAtTheHeadOfARangeStallsNoJobThatFits` |
| `full-disks-stall-job.md` | Three of five disks are full | One case of `TwoFailureDomainsWithSpaceSuffice`. Only the failure of the whole test was recorded |

### Not shown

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
