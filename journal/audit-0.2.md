# Audit of the promises of version 0.2

**Problem.** The project's fault tests share their authors' assumptions. A model that wrote none of the code therefore listed the promises of
the brief and the manual, recorded clients under load and faults, and checked each record against an oracle of its own. It then wrote one
fix, that of the find below.

**Result.** No run lost committed data or gave a wrong answer. One of 52 runs found a stall, which is fixed. The 12 runs on the final
program have no violation.

## Method

The recorder and the checker extend the independent ones that were written for the previous release. They are not in the repository, and share
no code with the product or with `tests/faults`, except that they call the Python client.

A run starts 6 to 9 real nodes of one thread and 256 MiB in a private network namespace, with their disks in memory. About 20 clients use HTTP,
the command line and the Python client through all nodes. Four of them submit, cancel, resume and delete jobs, one repeats old requests, and the
others read. Each request is recorded with its start, its end and its reply. The run ends with a kill of all nodes, a read of every job and a scan
of the disks.

The oracle lists every cycle of ten graphs, which have up to 700,000 edges and 3.7 million cycles. For the two with times, it tries every choice
of transfers. A partial result is compared with the true cycles of exactly its listed ranges.

| Profile | Faults |
|---|---|
| processes | Kills of one, two or all nodes, SIGTERM, pauses of up to 31 s, power loss, cuts, the outage of a partition, crash and pause points |
| network | Process faults that overlap with cuts, resets and packet loss. One client rewrites the input of its job |
| losses, zones | Two disks, a zone of three nodes, or all three holders of a segment are destroyed at once. Three holders get SIGTERM and lose their disks |
| seeds | A seed is rolled back or wiped. Two seeds restart without the third. A lagging and a rolled-back seed run without the only current one |
| restores | `cluster restore`, also on emptied seeds; snapshots of the seeds' metadata or whole directories; the loss of all metadata. Jobs run meanwhile |
| upgrade | The release 7a19867 runs first. One seed returns from the upgrade empty or rolled back, and later faults use the release's snapshots |
| mixed, overlap | Restores among recomputations, drains and decommissionings, or among cuts and resets |
| searches, hubs | Process faults in two-phase and time-ordered searches, and during the sorted listing of a hub with 794,000 cycles |
| flips | One flipped bit in a third of a node's blobs, and in its `job-log` and `metadata-position` |

A fault that destroys a disk starts only when `under_replicated_blob_count` is 0. It does not wait until no job runs, as the manual asks.

## Promises

P1 to P9 are those of [the guarantees](../docs/guarantees.md). P1 to P5 are also the brief's five promises.

| Promise | Check |
|---|---|
| P1: exact cycles in canonical rotation, and exact components, for each strategy, length and `--through-accounts` | Counts, digests and hashes of all rows of every status, stream, export and `verify` equal the oracle's |
| P2: three copies; a segment is never lost or altered | A listed segment stays listed with its size and checksum, and reads return the same bytes. At the end it has three equal files in three domains, one of them off the seeds. The copies at the instant of a commit are not checked |
| P3: progress never goes backward | No reply has fewer ranges, an earlier phase or fewer jobs than one that ended before its request |
| P4: an outage stalls visibly; partial results are flagged and exact | The status names the partition and its nodes. Flags, exit codes and rows match the listed ranges |
| P5: equal lookups on every node | Each equals the oracle's. None fails through a healthy node while one other is down |
| P6: a command takes effect at most once; a deleted job never returns | Each name has one writer and so a sequential specification. Replayed requests change nothing |
| P7: `_SUCCESS` stands only beside a whole export | The directory is read after each export, with its SHA-256 hashes. Interrupted commands and S3 are not checked |
| P8: one version of the input | The answer is that of one version, and a repeated `submit` confirms no outdated one |
| P9: a restore destroys no complete job | Names, IDs and segments return, deleted jobs stay deleted, and replies meanwhile have correct values. No command is in flight during a restore |
| Two machines or a zone may be destroyed; SIGTERM drains | Complete jobs verify while those nodes are absent, and nothing is recomputed. A drained node exits with 0 within 30 s |
| A destroyed blob is recomputed | Within 180 s, with the same cycles. The earlier segments stay listed as superseded |
| A majority of the seeds restarts with the witnesses; old and empty seeds rejoin | Two seeds serve within 90 s, and P3 holds throughout |
| Jobs end without an operator | Within 180 s after the faults, all jobs are complete and all blobs have their copies. No node exits by itself |
| One job runs at a time, by priority; `latest` and `latest:SERIES` | Each list of jobs, and the job ID of each reply. The priority is checked only between faults |
| Time-ordered cycles and their witnesses | Each witness has input rows, meets the rule, ends as late as possible and is equal in all replies. `--closed-since` selects exactly. Currencies and calendar times are not checked |
| Questions, with and without the index | Rows, order, totals and cursors of `--account`, `--accounts-file` and `accounts` equal the oracle's |
| The Python client fails over, and returns no short table | The same checks. It raises `UnavailableError` only after its timeout, or for a broken `stream_cycles` |
| A new token works at once, and a revoked one nowhere | Three nodes are asked before and after each revocation |
| Exit codes, HTTP statuses, row counts and end lines | Every reply |

**Not checked:** the brief's scale, three hours, skew and memory bounds; full, slow or hung disks; unsynced writes and clock jumps; five seeds, an
external etcd and other seeds; a replaced seed whose old machine still runs; restoring blobs from a backup; the input's formats and checks, node-local
input and S3; TLS, the audit log, the status page, metrics, queue limits and the package. `unavailable` is allowed during a fault and for 12 s
after it, which is most of a run, so availability is checked only where the table says so.

## The checker can fail

Each of 58 alterations changes one event of a real history, and the checker reports each under the expected promise. Examples are a dropped cycle,
a hub's listing out of order, a witness with another transfer, a segment with two copies, and a job that is absent after a restore. One alteration
was first reported under another promise, because it made two jobs run, and was corrected.

As a control, the release 7a19867 ran the drain of three holders. The checker reported unreadable committed results, which is the bug that
this version fixes.

## Runs

All ran on one shared 32-core machine, at a load average of 150 to 1,000 from other work. The faults of a run lasted 40 to 300 s, and 120 s on the final
program. That differs from the frozen one by a fix that releases prefetched chunks. Two further runs on the frozen program were stopped for it, and not checked.

| | Before the code freeze | Frozen program | Final program |
|---|--:|--:|--:|
| Runs | 21 | 19 | 12 |
| Requests | 177,079 | 97,961 | 42,018 |
| Complete jobs | 1,471 | 845 | 440 |
| Time-ordered jobs | 342 | 229 | 110 |
| Suspended jobs | 73 | 52 | 30 |
| Faults | 384 | 240 | 151 |
| Losses of two or three disks at once | 26 | 19 | 11 |
| Drains of three holders | 9 | 8 | 3 |
| Superseded segments | 11,520 | 11,432 | 4,002 |
| Restores | 20 | 17 | 7 |
| Upgrades | 2 | 2 | 1 |
| Restarts of two seeds without the third | 11 | 10 | 6 |
| Rolled-back nodes and replaced seeds | 19 | 14 | 6 |
| Faults that began in a two-phase search | 23 | 14 | 11 |
| Faults that began in a time-ordered search | 26 | 22 | 17 |
| Checked answers to questions | 12,960 | 6,385 | 2,658 |
| Answers whose header named the index | 753 | 460 | 94 |
| Sorted listings of over 65,536 cycles during a fault | 474 | 221 | 110 |
| Python calls that succeeded after a failover | 269 | 149 | 71 |
| Partial results not compared, because no client had read their job's ranks | 111 | 89 | 68 |
| Runs with a violation | 1 | 0 | 0 |

The runs on the final program are short, so several kinds of fault occurred only once in them, and a decommissioning not at all.

## Finds

**A suspended job kept the nodes' memory after a failover**, so an urgent job crawled or stalled until the nodes restarted. One run of the
profile `processes` missed its 180 s. The [bug's entry](bugs/suspended-job-keeps-memory-after-a-failover.md) has the cause and the fix. A script with
a crash point reproduces it on real nodes.

The checker also reported four things that are no violations, and was corrected. It then checked the same histories again.

| Report | Why it is none |
|---|---|
| `segment_bytes` fell after a recomputation | A recomputed range has other segments, and their size is no promise. It is still checked for all other jobs |
| `cycles --account --reachable-only` gave an empty partial result for an unknown account | [The manual](../docs/results.md#partial-results) says so for an unreachable component table |
| The list of excluded accounts of an unfinished job stayed on the disks after a restore had lost that job | Nobody had deleted the job, and [the absence of a record deletes no blob](../docs/internals/cluster.md#deletion-of-blobs). The space stays in use, and `delete` does not know the job |
| A refusal for `--count-only` was taken for one about `--time-ordered` | The checker matched the job's options in the message |

## The audit after the later fixes

These results are for the code of d7c91431, on one machine of 32 cores.

| Check | Result |
|---|---|
| A model that wrote none of the code recorded clients on 5 to 9 nodes under crashes, pauses, cuts, clock jumps, disk faults, wipes, drains and restores | No violation in 11 runs with 70,513 events, 693 complete jobs and 126 faults. The checker reported both replies that were planted in a record |
| The campaign's seeds 0 to 299, in one run | 300 passed |
| `powerlaw-300m` on 32 nodes, from the package | Exact |

The checker was corrected once, because `wait --timeout` may exit with 3. One job lost every copy of its excluded accounts, and was submitted again as the manual says.
The record has few stalled statuses and few requests during restores. It has no time-ordered job, external etcd, upgrade, bit flip or drain beside many archived jobs.
