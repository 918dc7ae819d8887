# The losses and wrong answers that the release recorded as limits

The manual and the journal of 7a19867 admit the cases below. A model that wrote none of the code looked for each at `1889f2e2`, and another updated this list at `bbaad26f`.
**Every verdict comes from reading.** Nothing was built or run, so the steps are untried, and a named test was seen to exist, not to pass.
[The comparison of the manuals](../promises.md) has the promises. Paths are below `src/`.

## Still present, worst first

### A job can read any other file that the node can read

- **Cause.** `register_node_state` protects a list of files, which [now includes](job-read-the-environment-file.md) the service's environment file. Errors quote 100 bytes of a row or a header, and the read-only token sees them, as it sees all results.
- **Steps.** With an operator's token, submit another file with secrets that the node's user can read.
- **Smallest fix.** A list of permitted input directories, which is a feature.
- **Expected failure.** `test_read_only_token_sees_nothing_of_another_private_file`.

### An archived job depends on its manifest alone

- **Cause.** Its record has only totals, so `JobLoader::read_manifest` fails without a copy, and nothing recomputes a manifest.
- **Since then,** [every seed has a copy](archived-job-was-lost-beside-intact-seeds.md), which narrows this case.
- **Steps.** Complete five jobs, remove all copies of the first one's manifest, and fail over. Its cycles are unavailable although its segments are intact.
- **Smallest fix.** None is small. A loader could accept the job's segments from the nodes' inventories if their digests add up to the record's.
  It would also have to rebuild the ranges, the pieces' roles and the component table's layout, which only the manifest has. This was not tried. The status reports the loss (`test_status_reports_a_destroyed_blob_that_cannot_be_recomputed`).
- **Expected failure.** `test_archived_job_outlives_every_copy_of_its_manifest`.

### A page of `members` scans the component table

- **Cause.** The table is hashed by account, so `list_members` reads it until it has found the page's last member. `KnownIssuePageOfASmallComponentScansTheTable` counts the reads.
- **Smallest fix.** A second table that is keyed by the label, which needs another shuffle in the SCC phase and a new format. It was not tried. Shorter pages would bound one request, but not the total.

### `latest` can be a repeated old night, or a job that only counts

- **Cause.** It is the complete job that was submitted last, and the cluster does not know which night a job covers.
- **Smallest fix.** None keeps the release's definition, under which `submit --count-only --wait` and then `status latest` report that job. `--series` separates experiments, and every answer through `latest` names its job.
- **Expected failure.** `test_latest_stays_the_current_night`.

## Fixed

| Case | Fix | Test |
|---|---|---|
| The command line checked no host name | [A certificate must be a node's or name the host](command-line-checked-no-host-name.md) | `test_command_checks_the_certificate` |
| Named columns turned off the check for one account number at two banks | [`two-banks`](named-columns-turned-off-the-bank-check.md) | `AccountIdentityTest.ComparesBanksUnlessTheSelectedColumnsIncludeThem` |
| A day of 25 hours was read as one of 24 | [The period reaches to the next directory](day-of-25-hours.md) | `TimeSelectionTest.PeriodWithAClockChangeReachesToTheNextDirectory` |
| `--max-rejected-rows` skipped a transfer that looks like a trailer | [The row is ambiguous](transfer-like-a-trailer.md) | `TextEvidenceTest.NeverSkipsARowOfPossibleAccountsThatStatesTheRowCount` |
| An outdated node-local copy satisfied a manifest without sizes | [The job awaits the other nodes](outdated-node-local-copy.md), but only for `--dead-timeout`, and [also after a short outage](short-outage-hid-a-node-local-copy.md) | `NodeLocalManifestTest` |
| An archived job was lost with the three to five holders of its manifest | [Every seed has a copy](archived-job-was-lost-beside-intact-seeds.md); the loss of all copies is listed above | `test_archived_jobs_outlive_the_manifests_on_all_nodes_but_one_seed` |
| A repeated `submit` trusted a clock once no change token remained | [It exits with 5](resubmission-trusted-a-clock.md) | `InputChecksTest.ResubmissionOutlivesTheNodesThatListedTheInput` |
| A seed that the override left out returned with its log | The override forks a [timeline](../timelines.md), and a log past the fork is discarded | `Timeline.ComparisonLeavesOutAnAbandonedLogOfAnyTerm` and `AbandonedDiskTest.IsDiscardedAfterARollbackOfAllMembers`. No test with processes was found for a seed that was left out |
| An upgrade after an override did not wait for the workers | That flag is deleted. The first start needs reports from most workers, whose logs are migrated. One of three is still not awaited, by the rule of the witnesses | `MissedWritesTest.MetadataOfAnEarlierReleaseWaitsForItsRecordedWorkers`, `test_upgrade_waits_for_one_of_two_workers` |
| The project's own clients took a cut stream for a whole one | The command line and the page require the end line, and Python the last batch | `ApiClientTest.AStreamWithoutItsEndLineIsIncompleteWhateverItsFraming` |
| A copy with a bad sector counted as healthy after a restart and during a decommissioning | [Verification, and a stored scrub position](damaged-copy-counted-as-healthy.md). [A drain verifies too](drain-left-the-last-intact-copy.md) | `CopyVerifierTest`, `DamagedCopyDrainTest`, `UnreadableCopyTest.ScrubberVerifiesAnUnreadableCopyFirstAfterARestart` |
| Two seed disks failed before the first had caught up | [The witnesses are asked](two-seed-disks-lost-a-job-silently.md) | `test_rolled_back_lagging_and_wiped_seeds_report_the_loss` |
| Containers on one host counted as machines | [Their boot ID unites them](containers-counted-as-machines.md) | `ContainerHostsTest` |
| An interrupted overwrite left neither export | [An undo log](interrupted-overwrite-leaves-neither-export.md); on S3, one export's parts always remain. A missing `_SUCCESS` on S3 or after SIGKILL is a known issue | `InterruptedOverwriteTest`, `test_s3_overwrite_that_cannot_publish_keeps_the_earlier_parts` |
| An archive that was later cut between two blocks verified | [Markers](archive-cut-between-blocks-verified.md); earlier archives have no fix | `test_archive_that_is_cut_between_two_blocks_is_refused` |
| Gathering 2^32 edges overflowed the SCC phase's offsets | [A cap](scc-gather-overflowed-its-offsets.md) | `SccMemoryPlanTest.AHugeBudgetKeepsEveryCapacityWithin32BitOffsets` |

## Present, with no possible fix

### Input with the names and bytes of a valid one

Refusing any of these would refuse its valid twin. The limits in `docs/input.md` name only the trailer, as a subtotal.

| Fault | Valid twin | Guard | Test of the twin |
|---|---|---|---|
| A later header `an,von` among many named accounts, which reverses the rows below it | The transfer `ann,bob` | One header per file, or Parquet | None found |
| A label on one endpoint, such as `C17` for `17`, if under a third of the accounts have both forms; a suffix of letters or digits | Customers who pay merchants; subaccounts | None | `AcceptsALabelThatMarksAKindOfAccount`, `AcceptsASuffixThatMarksAKindOfAccount` |
| A single monthly directory `dt=2026-01-01` is kept or dropped whole by one bound. With both bounds, `missing-date` now refuses it if they select another weekday | A single day | `--time-column` | `test_single_date_directory_is_a_day` |
| Windows at `hour=09`, `15` and `21` that pass midnight | Three daily batches | `--time-column` | `test_batches_of_a_date_end_at_midnight` |
| `--skip-lines` drops a first transfer with atypical IDs | A header or a header record | Omit the option | `skipped_header_of_words` in `test_text_rows.py` |
| Two sets that lack each other's parts, and leftover parts of a whole set | One set with each part's origin in its name; a second delivery | `--manifest` | `test_names_of_a_complete_delivery_are_read` |
| A cut part that was recompressed or renamed | A whole part | `--manifest` with sizes | `test_checksums_of_compressed_bytes_fit_a_shorter_part_too` |
| A download with a suffix like a hash or a date | A rotated or hashed file | `--manifest` with sizes | `TellsAHashSuffixFromATemporaryName` |
| `H,ACME,PAYMENTS` among names, and the commented row `#1234,...` | A transfer of the type H; a reference | Export without them | None found |
| The header `0,1` above IDs below 100 | The edge from 0 to 1 | `--header` | None found |
| A time that is truncated to minutes, beside a bound with seconds | [A time whose zero seconds are omitted](bound-inside-an-hour-or-a-minute.md) | Bounds at whole minutes | `TransferValuesTest.ATimeWithMinutesIsAnInstant` |
| A trailer with ordinary IDs | A transfer | Export without it | None found |
| A last ID that is cut to a usual size | A shorter ID | `--manifest` with sizes | None found |

The threshold of a third is a choice: a lower one would trade wrong answers for refusals.

### Others

| Case | Why no fix is possible |
|---|---|
| A wrong clock decides between two results after a restore. `test_first_job_keeps_its_name_if_its_clock_was_ahead` reproduces it, as an expected failure | The two histories share no counter. Let the metadata have Y with the time 1, and let X return with the time 2. Either X ran first under a fast clock, or Y ran first, an older backup was restored for X, and then the newer one. The disks are equal, but the first job differs. The epochs do not order them either: they recur after a restore, and start again after a total loss |
| A seed is restored with its memory | The process continues as after a pause, so no check at a start runs, and its peers count its earlier votes. The manual says to restart it first |
| A member of an external etcd returns with an old disk | The nodes neither start it nor see its log. With three witnesses, each election now brings back completions and deletions; an open job's commits can still be lost |
| Two bytes of one entry are damaged on every member | No copy of the value remains in a database. `plan_entry_repair` deletes it (`DeletesAnEntryThatNoMemberCanRestore`), and the job continues from a manifest that is up to a minute old. The answer stays exact (`OpenJobWithALostEntryEndsExact`), but progress goes backward. Only an etcd log that still has the write could prevent that |
| A bit flips in the key of a deletion, on the members that share a snapshot | etcd stores that key once, without a checksum. The entry reappears. A job's record has the checksums of its entries, and the nodes' logs repeat a job's deletion |
| A job from before record version 7 keeps a lost job's name after a second loss | Its record does not list the earlier jobs of its name, so it equals one that reused the name after a deletion (`is_superseded`) |
| A repeated `submit` confirms a replaced S3 object of a job that stored no ETags | Only the size and the second of the modification were stored. 7a19867 already stores ETags, so this needs an older job |
| Behind a proxy, a cut stream looks whole to another HTTP client | The proxy ends the body properly, and CSV has no end. `end_line=true` and `Roundtrip-Row-Count` guard against it |
