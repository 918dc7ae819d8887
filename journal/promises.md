# The manual's promises, compared with the release

A model that wrote none of the code compared `README.md`, `CHANGELOG.md` and `docs/` at `1889f2e2` with the manual of the release 7a19867. Another updated the comparison at `bbaad26f`.
**All of this comes from reading** the manuals, the commits and the entries in `bugs/`. Nothing was built or run. [The limits that the release recorded](bugs/records-of-the-release.md) have their own entry, which reads the code.

A promise that became weaker is a bug, and so is a limit that was added after a failing run. Three changes were decided, and are no bugs:

- The cluster waits visibly if most witnesses are lost at once. With fewer than three, a restart needs all.
- Many accounts that occur with and without zero padding are refused.
- An overwrite's removal of `_SUCCESS` may take effect after the command has ended.

Paths are below `docs/`. Speeds and mechanisms are left out. The ranks are those of the first comparison: 6, 15 and 18 are [restored](#restored), and 22 and 23 are new.

## Weaker than the release, worst first

### Wrong answers and losses

| Rank | Promise | The release | Today | After a failing run? |
|--:|---|---|---|---|
| 1 | P8, I1 | input.md: "A job either reads all of its input or fails" | That sentence is gone. guarantees.md: "An outdated view looks like a current one unless a node reports another, so the job reads it in the cases below", of which there are four. The release behaved no better, but required that all nodes see the same files. A manifest guards against an outdated file of the same name only if the sizes are stated and differ | Yes: [silence](bugs/silence-counted-as-agreement.md) |
| 2 | P9, P6 | guarantees.md: "Restoring older metadata on all seeds destroys no complete job". Two known issues named the exceptions | internals/witnesses.md has them as limits. One is new: "If most seeds are rolled back while another keeps running but has lagged since that backup, no report is awaited". Another is wider than the case without a possible fix: "The same holds while such nodes are down". A third: "A witness that is rolled back together with the seeds ... may complete a quorum without an entry". In each, a name may answer with another result | The second was a known issue |
| 3 | F11 | metadata.md: after a majority stops, "Writes resume when **every** seed is back. A minority of the disks may be old, empty or damaged" | A majority now restarts alone. [Its entry](majority-restart.md) says that one rolled-back seed is then not covered "together with a rolled-back witness, or together with a replaced seed's old machine". The release lost no write in those cases, because it waited. It is a known issue without a test | No |
| 4 | F11, O9 | metadata.md: two cases are not covered | internals/metadata.md adds: "The override is used while the seeds that it leaves out still form a quorum. Both parts of the cluster then continue" | It is the rest of a known issue |
| 5 | O8 | cluster.md: an unknown job "is rebuilt ... An unfinished one becomes `cancelled`, and can be resumed" | recovery.md: "A newer job that is unfinished may be lost, and its blobs may then keep their disk space". internals/cluster.md keeps the earlier sentence for a job that has a manifest | Yes: [the audit](audit-0.2.md) |
| 7 | I12 | input.md: "The job fails with exit code 2 and names the first bad row" | input.md: the rows of a Parquet row group outside the time bounds "count as filtered, and are not checked". No kept row is affected | No |

### Stops

| Rank | Promise | The release | Today | After a failing run? |
|--:|---|---|---|---|
| 8 | F2 | guarantees.md: after a majority has stopped, "all seeds must return" | known-issues.md: "If the workers stop one after another before the seeds, only the last two remain witnesses, and the cluster needs both to start". An orderly shutdown of any cluster and one dead worker then need an operator. The decision covers only clusters with fewer than three workers | Yes |
| 9 | P4, P5 | guarantees.md: "With one machine down, no lookup through another fails". Partial results stay readable while a majority of the seeds runs | guarantees.md: "unless all seeds have restarted and wait for a witness", and "While a seed is down, it answers no request unless a third of them is up". The decision lets jobs wait; these also stop reads, and the second comes from the restart of a majority. With an external etcd, every election needs the witnesses (internals/witnesses.md), although operations.md says that "the cluster needs only one" seed | The first: [reads during the wait](witnesses.md) |
| 10 | F3 | guarantees.md: if no node can take a copy, "the job is `stalled` until there is space" | internals/metadata.md: "Other programs can still fill the disk. So can seeds that share one", as those of every local cluster do. `submit` may fail with `disk_full`, only 512 KiB of small jobs are queued, and the checkpoints may "total at most 4 GiB" | Yes: [full seed disks](bugs/full-seed-disks-stopped-the-cluster.md) |
| 11 | F7 | guarantees.md: within 180 s, "uncommitted segments must disappear ... No job may have failed, and no node may have exited by itself" | known-issues.md: "A node may abort if even a small allocation is refused" | Yes |
| 12 | F2, I3 | cluster.md: a node that lacks the input is left out | guarantees.md: the job stalls if "Fewer than eight can list it, and more have I/O errors or hung mounts, or are down", and "waits without a timeout in three cases". Any node without a nested mount, or with another modification time, fails it. known-issues.md: "A job on a growing directory may never start", and "One slow node can stall a job on a growing directory". The conditions of progress name none of these | Yes: [silence](bugs/silence-counted-as-agreement.md) |
| 13 | F5 | guarantees.md: a blob is recomputed "if the input files are unchanged"; restore them "with their modification times" | The advice remains, but known-issues.md has "Restored input is refused as changed" | Yes |
| 14 | P5, F2 | No bound but 4 s of cached names | known-issues.md: "Lookups fail on an overloaded machine", "A failover can take minutes while the quorum needs slow disks", "A coordinator that is always over 1 s late detects no silent node" | Yes |
| 16 | O4, C4 | operations.md: "`submit` returns to the same job, while its input files are unchanged" | It also exits with 5 while most nodes are down, or if no node that listed the input remains and it cannot compare the files. It fails while a blob is unreachable (internals/recomputation.md). Two identical files in a node-local manifest stall the queue | Yes |
| 17 | O16 | CHANGELOG.md: a node exits within about 20 s of SIGTERM, even if a mount hangs | The bound is `--drain-timeout`, 25 s. A node with many blobs uses all of it, because [the other copies are read](bugs/drain-left-the-last-intact-copy.md). So may one beside a slow disk | No |
| 22 | I3, I4 | input.md: `--manifest` does not wait for every node | If a node-local entry has no size, the job waits for each node for `--dead-timeout`, and for any file in transit without a timeout. A repeated `submit` exits with 5 meanwhile, and for as long as a running node cannot list. This replaced a wrong answer | Yes: [outdated copies](bugs/outdated-node-local-copy.md) |

### Memory, refusals and exit codes

| Rank | Promise | The release | Today | After a failing run? |
|--:|---|---|---|---|
| 19 | M3, B5 | Three cases exceed `--node-memory` | known-issues.md has five more: many tasks, a small seed after resharding, large queries of hundreds of workers, a long list of accounts, and long pages of `members`. openapi.yaml caps `ranges` at "65,536 divided by its partitions", and a job with over 1,024 partitions needs more memory | Yes |
| 20 | I2, I7, I10, I11 | input.md accepted a directory with a hidden file, two columns of unknown names, binary IDs of any widths, tables with a missing day and mixed currencies | The table of CHANGELOG.md refuses these and more, and a time bound inside an hour is now refused. Each replaced a wrong answer, and most have a `--skip-check`. False refusals remain in known-issues.md: "Short codes can be taken for Base64", and a zone's name without an offset | Yes |
| 21 | C4, E5 | No exception | known-issues.md: `latest` "can be an unintended job", and an export to an S3 prefix with a control character exits with 2 | Yes |
| 23 | H7, M5 | Slow clients are disconnected only under memory pressure | http-api.md: also one that accepts nothing of a page above 2 MiB for 25 s while another page waits. Such a page needs HTTP/1.1. known-issues.md: `accounts?top=` can fail for a client that closes its sending direction | Yes: [large pages](bugs/unread-large-pages-blocked-other-pages.md) |

The manual no longer states these, although the code still has them: the log event `delete_requested`, and the protection of the AWS configuration. It also omits the 32 s after which a hung copy is replaced.

Of the 49 known issues, 13 have no expected failure. In two more, the test shows only a part.

## Restored

| Rank | Promise | What is fixed |
|--:|---|---|
| 1, in part | P8 | [Every node's view is compared, also across a failover](bugs/only-eight-nodes-were-compared.md). [A short outage](bugs/short-outage-hid-a-node-local-copy.md) or [a disk fault](bugs/outdated-node-local-copy.md) no longer hides a current copy |
| 6 | S4 | [`ROUNDTRIP_TOKEN` also applies beside a data directory](bugs/token-variable-ignored-with-data-directory.md) |
| 10, in part | F3 | [A restore checks the seeds' free space](bugs/restore-filled-the-seed-disks.md) |
| 11, in part | F7 | [Uncommitted blobs no longer stall their job](bugs/uncommitted-blobs-stayed.md), and [a refused allocation fails none](bugs/refused-allocation-failed-the-job.md) |
| 14, in part | P5 | [A decommissioned node delays no lookup](bugs/retired-node-delayed-requests.md) |
| 15 | O7, O9, O12 | [An override applies once](bugs/undeletable-override-repeated.md), [the scrubber continues after a restart](bugs/damaged-copy-counted-as-healthy.md), and [`/health` fails on a node that is down](bugs/health-check-passed-on-a-down-node.md) |
| 16, in part | O4 | [A reordered list of excluded accounts is accepted, and identical shared files fail their job](bugs/ordinary-input-was-refused.md) instead of stalling the queue |
| 18 | M2 | [The advice covers the measured skew](bugs/advised-memory-ignored-the-shard-sizes.md). It remains an estimate |
| 19, in part | M3 | [Thousands of partitions](bugs/many-partitions-exceeded-the-memory.md), [a populated S3 prefix](bugs/export-limits-and-trusted-s3-replies.md), [pages of cycles with long IDs](bugs/pages-of-long-ids-exceeded-the-memory.md), [a hung S3 server](bugs/interrupted-export-to-hung-s3-blocks-jobs.md) and [`accounts --top`](bugs/top-accounts-kept-memory-and-slots.md) |
| 20, in part | I2, I11 | [Ordinary input that was refused](bugs/ordinary-input-was-refused.md). [A time with minutes is an instant again](bugs/bound-inside-an-hour-or-a-minute.md) |
| 21, in part | E4, R4, C5, H5 | [Exports on a slow link and with Object Lock](bugs/export-limits-and-trusted-s3-replies.md), [an ID with spaces](bugs/padded-id-was-unknown.md), [`wait --timeout`](bugs/wait-timeout-in-an-outage.md) and [the missing `job_id`](bugs/answers-lacked-the-job-id.md) |
| | P3, F1, F7 | Only the wording had changed. P3 names the phase and the committed cycles again, the failure model names resets, delays and disk faults, and internals/fault-tests.md names all that the harness demands |

## Limits that the manual has dropped but the code has kept

The release's manual named about twenty inputs that are misread in silence, such as a later header of two names, sets of parts that complete each other, and a single monthly directory.
[Most remain](bugs/records-of-the-release.md). input.md says "A job does not guess", and names only truncated or missing files, subtotals and unknown placeholders. internals/input-checks.md implies four more. So the manual promises too much.

It states three other limits again: the sizes in a manifest, the doubled timeout of a disk that keeps pausing, and the missing `_SUCCESS` after an interrupted overwrite on S3.

## What the release had narrowed

| Promise | Narrowing | Still narrowed? |
|---|---|---|
| P6, H6, E5 | HTTP needs `if_version` and `claim` | Yes: guarantees.md. A token change [now has one too](bugs/delayed-revocation-hit-a-later-token.md) |
| P7 | A confirmed change may follow the command's end | Yes, and decided. P7 names only the removal of `_SUCCESS`, although any one confirmed rename or upload can follow |
| P8, I3 | A repeated `submit` excuses lost node-local files, and may compare only sizes and times | Yes: input.md and internals/ingest.md |
| P9 | A name may answer with another result | Less: only within the limits of the witnesses (rank 2) |
| P9 | Each restore needs a new token | No. Only disks that were abandoned before the upgrade remain, in CHANGELOG.md |
| P9 | Whole data directories must not be rolled back | Yes: recovery.md, although one copy of each result is now on a worker |
| F2 | Jobs wait for nodes after a restore, and 30 s after all seeds restart | Replaced by the decided wait for the witnesses |
| F2, I3, I4 | Unchecked input stalls, and `--expect-files` needs every node | Yes, and further (ranks 12 and 22) |
| F4 | A disk that keeps pausing counts as slow | Yes: guarantees.md |
| F4, F11, O6 | Damage on two seeds, an unproven replacement, two processes with one address, hung files | Yes: all four are known issues |
| F11 | A replaced seed may not be fenced | No, apart from ranks 3 and 4 |
| I1, I6, I9, I11 | Ten wrong answers and three false refusals | Partly. None is a known issue now. Subtotals and cut downloads are limits without a possible fix, and a transfer like a trailer [fails the job](bugs/transfer-like-a-trailer.md) unless `--skip-check` is passed. The others have new rules in CHANGELOG.md, which were not traced in the code |
| I3 | Deleted input prevents recomputation | Yes, for the graph. A segment no longer needs the input |
| I6, I11, I12 | Columns in two forms, bounds inside a period and doubtful rows fail | Yes. The checks can now be skipped one at a time |
| E2, E5, O4 | Overwriting needs space for both exports, and `If-Match` | Yes: export.md |
| E3 | A hung commit waits | Less: only if the command's mount hangs too |
| R5, H5 | Resharding ends a `members` cursor | Yes: http-api.md |
| R6 | `verify --files` refuses a pipe and an empty file | Yes: results.md |
| R8 | Exit code 5 for an ambiguous ID | Yes: results.md |
| R9 | An oversized job stalls later | Yes: cli.md |
| C5 | A token change ends a `wait` | Yes: operations.md |
| M1 | 76 bytes per account | Partly: 46 if one component is large |
| M2, M3, M6 | At most 4,000,000 files; lists and exports can exceed the memory | Yes, and further (rank 19) |
| M4 | One worker may take a heavy start, and a large k may never end | Yes: two known issues |

## Today's promises

A mark refers to a rank above.

| ID | Promise | Source | Compared with the release |
|---|---|---|---|
| B1 to B3 | Every cycle up to length k and every SCC, on many machines; 400 machines ran the full size. Neither strategy has Johnson's blocked sets | README.md, scaling.md, internals/strategies.md | The run on 1,000 machines is no longer cited |
| B4, B5, M4 | Heavy starts are sliced, messages spill, and a hub must fit one node | internals/search.md, partition.md | Equal; 19 |
| P1 | A complete job has exactly the cycles, once each in canonical rotation, and the exact SCCs | guarantees.md | Equal |
| P2 | A committed segment has three copies, or two if no third machine can take one, and is never lost or altered | guarantees.md | Stronger |
| P3 | Progress never goes backward, and a confirmed job never becomes unknown | guarantees.md | Equal |
| P4 | Without a replica the job stalls; partial results are readable, flagged and listed | guarantees.md | 9 |
| P5 | Every node gives the same component; one machine that is down fails no lookup | guarantees.md | 9, 14 |
| P6 | A command takes effect at most once, and a deleted job never returns | guarantees.md | 2 |
| P7 | `_SUCCESS` stands only beside a whole export, and an ended export changes nothing | guarantees.md | Decided |
| P8 | A job answers for one version of its input | guarantees.md | 1 |
| P9 | A restore destroys no complete job | guarantees.md | Stronger, but 2 |
| F1, F2 | The promises hold under crashes, pauses and partitions. Jobs progress with most seeds, most witnesses, two machines for copies, and each blob | guarantees.md | Decided; 8, 9, 12. A majority may now restart alone |
| F3, F4 | Full disks stall a job at worst. A failing disk is down after 2 or 17 s, and its copies are restored | guarantees.md | 10 |
| F5, F6 | Two machines or one domain of three may be destroyed. Destroyed blobs are recomputed, also segments. SIGTERM drains a node | guarantees.md | Stronger; 13 |
| F7 to F10 | Jobs and copies recover within 180 s. A fault costs only that node's tasks, a minute without progress is a stall, and cut links are relayed | internals/fault-tests.md, cluster.md, network.md | 11 |
| F11, F12 | A minority of the seeds may fail in any way, a replaced seed is fenced, and a changed byte is corrected | internals/metadata.md | Stronger, but 3, 4 |
| R1 to R9 | The forms of results, exact partial reads, `--reachable-only`, `verify`, and the estimate's stall. Reads are checked against the committed digests | results.md, cli.md | Stronger |
| I1 to I5, I14 | Ambiguous input fails with exit code 2. Unfinished deliveries and table formats are refused, changes fail the job, and node-local input states its files | input.md | 1, 12, 20, 22 |
| I6 to I13, I15, I16 | IDs are exact, two spellings or banks fail, filters are exact, read = kept + filtered + rejected, and a verdict does not depend on byte ranges | input.md, internals/input-checks.md | Decided; 7, 20 |
| C1 to C9 | The exit codes, idempotent `submit`, `wait`, `run`, local clusters, and copied directories | cli.md | 16, 21 |
| H1 to H8 | The API's schemas, versions, checkable streams, queues and status page | http-api.md, openapi.yaml | 23 |
| E1 to E7 | The export's files, overwriting and interruptions. A partial result never replaces `_SUCCESS` | export.md, internals/export.md | Stronger; 21 |
| O1 to O7 | Installation, the nightly recipe, retention, replacing machines, and monitoring | operations.md | 16 |
| O8 to O16 | Lost metadata is rebuilt, the override and `cluster restore` work, released formats open, copies are scrubbed, and a decommissioned node's blobs have two other copies | recovery.md, internals/cluster.md, formats.md | 5, 17 |
| S1 to S6 | Mutual TLS, tokens and their roles, and no job reads a node's credentials or state | internals/network.md, operations.md, input.md | Stronger: the commands check the server's name |
| M1 to M3, M5 to M7 | 16 edges, 2^32 accounts, IDs of 1,024 bytes, 4,000,000 files, and the sizes of requests. A node stays within `--node-memory` | README.md, cli.md, input.md, operations.md | 19, 23; a line may now have 64 MiB |
| New | A time-ordered job lists exactly the cycles that meet its rule, with the same transfers in every run | time-ordered.md | |
| New | Questions give the same answer with and without the index, and a cursor is valid on every node | results.md | |
| New | A higher priority suspends a job, which keeps its commits. `latest:SERIES` stays in its series | cli.md | |
| New | A revoked token is refused after 2 s, unless a restore brings it back. Reads and changes are logged, unsynced. `verify --export` checks the hashes | audit.md, recovery.md | |
| New | The Python client raises an error for a partial or interrupted result | python.md | |
