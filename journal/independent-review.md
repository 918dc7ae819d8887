# Independent reviews of the promises

Six reviews, each by a model that wrote none of the reviewed code.

## First review

A model that wrote none of the reviewed code listed the promises, read the code for ways to break them, and recorded
histories with a recorder, checker and oracle of its own. It then wrote the fixes for findings 5 and 7 to 10, which
therefore had no second reader. The code was read at `fe955cd`, with most later changes to `src/cluster` and
`src/search` up to `fc5579a`. The last histories ran on `11b6f20`. All ten findings are fixed.

### Findings

Each was reproduced on running nodes before its fix, except as noted for 4.

| # | Promise | What happened | Fix | Regression test |
|---|---|---|---|---|
| 1 | Recovery | A coordinator cut off from the other seeds, but not from the workers, kept its workers. After 20 s its successor still counted all three as down | `d38045d`: the coordinator pings nodes that are down | `AnnouncesItsEpochToNodesThatSendNoHeartbeat` |
| 2 | P1, P2 | After the metadata was given up, epochs and so blob IDs repeated. A resumed job was complete and passed `verify`, but `cycles` did not return the true set. The operator steps also omitted the file `term` | `d38045d`: the cluster ID is part of the attempt ID. `2bce305`: the steps | `ResumesAnImportedJobWithoutReusingBlobIds` |
| 3 | No leak | A job ran before its record was durable. One failed `submit` left 135 files that nothing would collect | `d38045d` | `WritesNoBlobForASubmissionThatIsNotDurable` |
| 4 | P2 | Two neighbors were `decommissioned` while an ingest attempt still wrote both copies to them. The early state was observed; the loss was not provoked | `d38045d` | `ReportsANodeDrainedOnlyAfterTheAttemptsThatWriteToIt` |
| 5 | P5 | A cut-off node answered lookups from a deleted job after its name was reused | `fc5579a`: a lease; see below | `ReusesANameOnlyAfterEveryLeaseIsRevokedOrHasEnded`, `test_node_that_missed_a_deletion_...` |
| 6 | Recovery | One node with an unusable spill directory stalled every job: it got a worker in each retry | `5c9daf7`: such a node is excluded | `SurvivesNodesWhoseWorkersAlwaysFail` |
| 7 | P1 | With `--header` and the header `0,1`, the transfer `0,1` was dropped as a repeated header, and its cycle with it | `c0abb16` | `KeepsATransferThatEqualsAHeaderWithoutEndpointNames` |
| 8 | Whole input | A glob skipped a dangling symbolic link in a directory position, and the job completed | `c0abb16` | `RefusesAGlobThatPassesThroughADanglingLink` |
| 9 | P4 | Pieces ignored their partition's nodes at random. In 7 of 8 cluster shapes, the replicas of one partition also held both copies of some segments: 103 of 406 on 8 nodes with G = 4 | `955dba5`; now 0 in all 8 shapes | `StoresEachPieceOnTheNodesOfItsPartition` |
| 10 | No leak | Files of corrupt copies outlived their job on a node that had no other copy of it | `b921ca0` | `test_deletion_removes_the_files_of_corrupt_copies` |

The reproductions of 1, 2, 3, 5, 6 and 9 were repeated after the fixes. The cluster tests of 5 and 10 and the unit test
of 9 were seen to fail without their fixes.

#### The lease of finding 5

A node that is cut off cannot know that a name has been reused.

| Option | Cost |
|---|---|
| Ask the coordinator at every lookup | One etcd write per batch of lookups, and a stall in every election |
| Reuse a name only after every node has acknowledged | One dead machine blocks `delete` for good |
| A 4 s lease, renewed in the background (chosen) | `delete` took 5.1 s with a node cut off. A node without a coordinator fails lookups after 4 s, even if it holds a replica. Relies on clock rates |

The first two were not built.

#### The cause of finding 9

With SSE4.2, protobuf's inline code hashes map keys with CRC32, and the prebuilt library that parses a message does not.
So `find` on a parsed map missed at random. The unit test passed its request without serializing it. The first guess was
hedged writes and repair on an overloaded machine; a run with no hedge in any log refuted it. The message of `955dba5`
also blames the status's counts of heavy accounts. That was inferred and not confirmed: the test of those counts passes
on the earlier program too. The build has since dropped SSE4.2, which removes the mismatch itself.

### Promises and how each was checked

| Promise | Check | Commit |
|---|---|---|
| P1: exact cycles, rotation and components | 361 random jobs against a separate enumeration: eight graph families, k from 1 to 16, `--min-length`, both strategies, G from 1 to 8, mixed and 1,023-byte IDs, quoted line ends, gzip | 263 on `bfe7596`, 98 on `b921ca0` |
| The same, on nodes of 256 MiB | Four graphs of up to 184 million cycles, k from 5 to 12, both strategies: digests equal those of a single-machine program | `b921ca0` |
| P1 under faults; exit code 0 means the whole result | Histories | `11b6f20` |
| P2: two synced copies, never lost or altered | Code: fsync, rename, directory sync, commit and garbage rules. Histories: exact reads after wiped disks. Copies on disk are counted only by `tests/faults` | `fe955cd`, `11b6f20` |
| P3: progress never goes backward | Histories, also across `cancel` and `resume`. Code: every answer waits for a write that confirms the epoch | `11b6f20` |
| P4: visible stall, exact partial results, resumption | All replicas of one partition cut off, in each strategy: the status named it and its nodes, `cycles` was exact with exit code 3 through all six other nodes, `export` wrote no `_SUCCESS`, and the job resumed | `11b6f20` |
| P5: the same component from every node | Histories, with names reused for other graphs | `11b6f20` |
| One commit per task; splits, fencing, unknown outcomes | Code | `fe955cd` |
| A returning etcd member loses no write | Code; histories with wiped seeds and kills of all nodes | `11b6f20` |
| `submit` is idempotent and refuses other options; `latest`; `cancel`, `resume`, `delete` | Histories | `11b6f20` |
| `_SUCCESS` only with a whole result; the manifest lists the ranges; CSV, Parquet and segment archives are exact | Histories | `11b6f20` |
| `cycles --account`, `members`, `largest-components` and `verify` agree with the graph | Histories | `11b6f20` |
| Nothing remains of a deleted job | The disks after each history | `11b6f20` |
| A job reads all of its input or fails | Code; runs with concatenated gzip members, dates out of range, links and headers | `bfe7596` |
| Jobs are rebuilt after the metadata is given up; a decommissioned address can be reused | One run each | `fc5579a` |

### Histories

Seven nodes run in the network namespaces of `tests/faults`. Eleven clients use the command line, through single nodes
and with failover. A twelfth submits, cancels, resumes and deletes jobs, and reuses two names for three graphs. The faults
last up to 14 s: kills, pauses, wiped disks, a kill of all nodes, and cuts of one node, one direction, one link, three
nodes, or between the seeds. A reply must be exactly the answer, for the ranges that it lists, of a job that could have had
its name during the request. The scripts are not in the repository.

| Commit | Histories | Jobs | Requests | Replies compared | Partial ones | Violations |
|---|--:|--:|--:|--:|--:|--:|
| `bfe7596` | 1 | 14 | 2,280 | 1,603 | 31 | 4, all finding 5 |
| With the fix of finding 5 | 3 | 22 | 2,732 | 1,934 | 32 | 0 |
| `b921ca0` | 3 | 34 | 7,904 | 5,892 | 121 | 0 |
| `11b6f20` | 3 | 34 | 10,839 | 8,192 | 184 | 0 |

Twice `export` exited with an error although the nodes had finished it, `_SUCCESS` included. Both exports were exact, and
`docs/cli.md` now names the case. The first attempt at the P4 check timed out: slow syncs had caused extra copies, so the
cut took two seeds with it. It was repeated with shorter syncs and a partition on at most one seed.

### The checker of `tests/faults`

Five checks could pass without checking, and were tightened in `950873a`: a missing figure, a job whose ranks were never
read, an account that the oracle lacks, an accepted `corrupt` error, and a failover scenario that passed despite finding 1.

Six changes were made to that harness after failures. Five are as strict or stricter. The sixth relaxed which nodes a
stalled status must name; since `11b6f20` it does so only after an election, when surplus copies cannot be known.

### Not verified

- Power loss on real disks, separate machines, and jobs at full scale. The histories ran on tmpfs, with 6,000 accounts.
- The use of etcd, Arrow and fsync was read against the model's knowledge of their documentation, Abseil's and protobuf's
  headers, and the runs above. `manual-review.md` has the later check against the manuals themselves.
- An external etcd, five seeds, a full etcd quota, S3, Parquet input and `--node-local` were read but not run.
- `src/net`, the segment and component encodings and most of `src/partition` were checked only through results.
- A paused node that resumes an export after a later `--overwrite` of the same directory.

One limit is by design: if both copies of a checkpoint are lost, the job stalls visibly and must be submitted again,
although the data could be recomputed. (It is now: see `recomputation.md`.)

## Second review

Another model, which wrote no fix either. It read the changes to `src` from `ac74320` to `8ad0550`, the search's changes
up to `d87523a`, the five fixes that had no second reader, and every change to the fault tests. Of the refactorings after
`8ad0550` it read only parts; the last history covers them. It found no wrong answer and no loss of committed data.

### Findings

| # | Promise | What happened | Evidence | State |
|---|---|---|---|---|
| A1 | A job completes | The completion check discarded its pings' answers after 1 s, counted from before two passes over all segments. A large job would have stayed `running` for ever | Reading, and the passes alone on a map of the same shape: 0.5 s at 100,000 segments, 2.7 s at 300,000. Not reproduced on real nodes | Fixed in `6e11875`: `CompletesAlthoughPingsTakeSeconds` |
| A2 | Tests stay as strict | Since `eae28f3` two of a partition's three nodes must return, not one. The test was relaxed to one fixed pair | The diff | `6e11875` tests all six orders, and the stall in between |
| A3 | Progress without an operator | Ingest was planned while one node was paused, and ran out of memory after its return. The job failed, although it fits all nodes | Five nodes of 256 MiB, 5.6 million accounts; repeated after the fix | Fixed in `6e11875`: `RetriesAnAttemptThatLackedMemoryWhileANodeWasDown` |
| A4 | None; cost | etcd visits every remaining key for each page, and the comparison of members read four pages a second from each supervisor | One page took 43 ms of CPU time at 100,000 keys, and 125 ms at 300,000 | Paced in `e56138e`: `PausesBetweenThePagesOfAPass` |
| A5 | `--node-memory` bounds a node | Eight HTTP streams of cycles beside a running job took a node of 256 MiB to 348 MiB (306 at `ac74320`). A node that only took part in a `verify` reached 260 MiB | One run each | Fixed in `335d2b7`; measured in the third review |
| A6 | The same | The search of `powerlaw-30m` alone took three nodes of 256 MiB to 259 MiB at `d87523a`; 252 at `8ad0550`, 249 at `ac74320` | Two runs, two and one | Fixed in `42dff3d`, found independently: at most 250 MiB in three runs |

The five earlier fixes are correct as far as reading shows. The cause of finding 9 could return: `eae28f3` searches a parsed
protobuf map again, which is safe only while the build has `-mno-sse4.2`. Apart from A2, the changes to the fault tests are
moves, additions or stricter.

### Promises and how each was checked

| Promise | Check |
|---|---|
| P1 | Histories. 120 random graphs with hubs against the reference program: k from 2 to 12, both strategies, G from 1 to 5, about 16 MiB a worker (`8ad0550`, `6fa0e26`) |
| The same, in the shapes of a large job | 18 million ranked vertices, so four bytes each, on 19 nodes; node-local input on 106 nodes, with the coordinator and a worker killed; G = 400; 50,423 segments with a failover. One to three runs each, and all with the reference's digest |
| P2 | Histories: listed segments stay listed and byte-identical, and have two files on the disks, or one after a wipe |
| P3 | Histories: phase, ranges, committed cycles and bytes, also across `cancel`, `resume` and the upgrade |
| P4 | Histories: every partial status, stream, `verify` and export has the count and digest of exactly its ranges. With all nodes of a partition cut off, the job stalled and named them |
| P5 | Histories: every lookup against the reference's components, with one name reused for three graphs |
| Destroyed blobs are recomputed, with equal ranks | Histories, with a further fault in the recomputation. Also with text IDs, and on nodes with less memory than at first |
| Data of `ac74320` still opens | Histories: a complete job, and cancelled ones with open slices, in a `dfs` search and before the search |
| The plain-text parser equals the full one | 500 random files with irregular rows, delimiters, line ends and filters, against `ac74320`: equal counts, digests, warnings and errors |
| `_SUCCESS` and exit code 0 mean the whole result | Histories, for CSV and Parquet. An export's node, or one of its writers, was paused until after an `--overwrite` by another job, and changed nothing on resuming |
| Nothing remains of a deleted job; no node exits or exceeds its memory | After each history; but see A5 and A6 |
| The rule for starting etcd members; the grid's termination; 32-bit limits at 2.1 billion accounts | Reading. The histories also wipe seeds, kill all nodes, and have 18 workers |

### Histories

Nine nodes with TLS, two threads and 512 MiB, each in its own network namespace, on tmpfs. Eight clients use the HTTP API
and the command line. The graphs are `powerlaw-1m`, `powerlaw-10m` and one whose hub has 300,000 out-edges, with up to 111
million cycles, so blobs have several parts and starts are sliced. Faults last up to 6 s: kills of one, two or all nodes,
pauses, wiped disks, and cuts of one or two nodes, one link or one direction. The oracle is the reference program's search
in the product's rank order. The checker reported each of seven alterations of a correct history. The scripts are not in the
repository.

| Commit | Jobs | Faults | Requests | Answers checked | Partial and not empty | Violations |
|---|--:|--:|--:|--:|--:|--:|
| `8ad0550`, two histories | 24 | 63 | 18,406 | 16,715 | 1,147 | 0 |
| `751fb3b` | 10 | 15 | 8,648 | 7,869 | 628 | 0 |
| `86ff328` | 7 | 5 | 7,253 | 6,677 | 533 | 0 |
| `d87523a` | 11 | 20 | 9,901 | 8,858 | 713 | 0 |

### Not verified

- Separate machines, real disks, power loss, and any job of the full size.
- Under faults: S3, Parquet input, five seeds, an external etcd, full disks, rolled-back disks and clock jumps.
- The contents of `members` and `largest-components`. `cycles --account` was compared for 20 accounts, without faults.

## Third review

A further model, which wrote no product code, repeated the check after the last fixes, on `040b869`. It read every change to
`src` from `8ad0550` to that commit. Since `d87523a`, `tests/faults` has changed only in two source paths of a planted bug.
No finding is open.

| # | Promise | What happened | State |
|---|---|---|---|
| C1 | P1 | Since `d875349`, the transfer `A,B` below the header `a,b` was ignored as a repeated header. A triangle gave no cycle, no warning and exit code 0; `ac74320` finds it | Fixed in `a462f67`; the reproduction now gives the cycle |
| C2 | `under_replicated_blob_count` of 0 means all copies | On four nodes, a job of under a second had three copies at the first 0 in 40 of 40 runs. With a further job queued, it had two in 12 of 40. P2 held | Since `fe90057` the manual also requires that no job runs. Since `9e7e91d` an outdated 0 is reported as 1 during a job too |
| A5 | `--node-memory` bounds a node | Eight streams of cycles and a `verify` beside `powerlaw-30m`, on nodes of 256 MiB | Fixed: peaks of 239, 241 and 244 MiB at `335d2b7`, and 245 at `040b869`. The fix's author measured up to 258 (`result-reads.md`), so the limit is still an estimate |

The second review's recorder read cycles only through the command line, which downloads blobs, so it never reached the
preemption of streams. It now has seven more clients and two more checks:

| Promise | Added check |
|---|---|
| P1 and P4, for streams that the server formats | Cycles, components and ranks over HTTP, mostly from one node, by clients that pause; also with `account` and `limit` |
| P5 | All pages of `members`, each through a random node; `largest-components` |
| `latest` is the newest complete job | Against the statuses, with the lease of 4 s |
| `submit` is idempotent and refuses other options | After each random job |
| The third copy | On the disks at the first `under_replicated_blob_count` of 0, after each random job |

| Commit | Seed | Jobs | Faults | Requests | Answers checked | Partial and not empty | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| `335d2b7` | 101 | 12 | 22 | 8,585 | 7,716 | 684 | 0 |
| `040b869` | 202 | 15 | 29 | 9,531 | 8,330 | 544 | 0 |
| `040b869` | 303 | 16 | 33 | 9,478 | 8,427 | 698 | 0 |

Each history ran once, and the checker reported each of 11 alterations of the first. Without faults, 60 random graphs with
hubs at `335d2b7` and 40 at `040b869` equalled the reference program. So did, at both commits, a graph of 17.6 million ranked
vertices, which take four bytes each.

Forwarding through the grid above 512 workers (`60797e1`) and the longer silence timeout of a large cluster (`903db42`) were
read, but not run at that size. The second review's limits still apply, except those on `members`, `largest-components`
and `cycles --account`.

## Review of `count_copies_at_commit`

A model that did not write `d1f7e85` checked its replacement of the scenario. The old scenario delayed each fsync by 1 s.
The replacement blocks the rename of segments on all disks but one.

**The test was wrong, not the product.** Under load, the old scenario detected `commit_with_one_copy` in 27 of 32 runs. With
the write hedge delay of that program raised from 1 s to 30 s, it did in 32 of 32. So hedged writes hid the missing copy.

**The replacement alone was not as strict.** It stops each worker at its first segment, so it never observes a later commit.
The scenario now runs the old steps unchanged on the first job, and blocks the segments of a second job. The table counts the
runs that reported a violation of P2.

| Planted bug | Old | Replacement | Both |
|---|--:|--:|--:|
| `commit_with_one_copy` | 33 of 38 | 6 of 6 | 44 of 44 |
| The writer returns at the first reply and lists both holders | 4 of 6 | 6 of 6 | 12 of 12 |
| The same, from a node's second segment on | 5 of 6 | 0 of 6 | 12 of 12 |
| The writer counts an overdue holder as a copy | 0 of 6 | 6 of 6 | 12 of 12 |
| A holder replies before it writes | 6 of 6 | 6 of 6 | 12 of 12 |
| A holder omits the directory sync | 0 of 6 | 0 of 6 | Not run |

A scan of the disks sees a renamed file whether or not its directory is synced, so the last bug is left to the unit tests of
`LocalStore`.

**Timing.** The correct program passed 44 of 44 runs, with 24 to 40 cases at once on 32 cores and a load average of up to 397.
A run took at most 60 s. In 18 runs of `commit_with_one_copy`, a status counted the commit at most 0.17 s after a scan first
found a segment, and the second copy appeared at least 4.75 s after that scan. A miss therefore needs a commit that stalls
for over 4 s while 20 statuses are answered. If the coordinator excludes the storing node as slow, the exclusion lasts 30 s,
against a timeout of 180 s; that case was read, not run.

## Fourth review

A further model, which wrote no product code, read every change to `src` from `040b869` to `83f164f` and repeated the check
on `83f164f`, with a new recorder and checker. It found no violation of P1 to P5.

### Method

Four to eight nodes of one, two or four threads run on loopback, as one failure domain or several. Thirteen clients use the
HTTP API and the command line. Jobs use both strategies and have up to 50 million edges. The oracle is the reference program's
search in the product's rank order. The scripts are not in the repository.

Faults hit every phase: kills, pauses and wiped disks of the coordinator or a worker; four coordinator kills in a row; an
immediate restart; a kill or pause of the starting successor; a kill while another seed starts; a rejected peer port; kills of
all nodes, or of all replicas of a partition; and 12 busy processes per core.

| Promise | Check |
|---|---|
| P1, P4 | Every status, stream and `verify` has the counts and digest of exactly its ranges. Without a partition's replicas the job stalls and names them |
| P2 | A listed segment stays listed and has two files, wiped disks included. After each job, its files are identical and have the listed checksum |
| P3 | Ranges, phase, committed cycles, bytes and epoch never fall below an earlier reply. An epoch has one coordinator |
| P5 | Every lookup is correct, and none fails while only one other node is down |
| `under_replicated_blob_count` | At each 0, the disks of the nodes reported as `up` have two copies, or three with several failure domains. Often one or two disks are then wiped at once |

| Commit | Histories | Jobs | Faults | Requests | Answers checked | Partial and not empty | Zeros compared with disks | Violations |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `fedd681` | 3 | 25 | 99 | 31,823 | 29,864 | 3,422 | 2,350 | 0 |
| A draft of `15b6779` | 1 | 10 | 46 | 15,842 | 14,271 | 1,805 | 946 | 0 |
| `15b6779` | 2 | 16 | 67 | 26,071 | 22,975 | 3,085 | 1,882 | 0 |
| `83f164f` | 3 | 12 | 62 | 23,659 | 22,317 | 2,281 | 2,436 | 0 |

Each history ran once. The checker reported each of 14 alterations of the first history and of one on `83f164f`. One
alteration had to be corrected: it marked a status as complete whose ranges had all finished, which is a valid reply.
Without faults, 71 random graphs on the draft and 5 on `83f164f` equalled the reference program, in four jobs each, with k up to 12.

A successor started 0.50 to 1.47 s after 22 kills of the coordinator. No election followed 12 periods of CPU load or 13
rejections of a live coordinator's peer port.

### Observations

None breaks a promise, and none was changed.

| # | What happened | Evidence |
|---|---|---|
| D1 | After SIGTERM, a coordinator often elects itself once more before it resigns, which uses one epoch | Logs |
| D2 | After an unknown outcome or a failed takeover, a candidate that has lost the coordinator takes over after one request without a heartbeat, not two. Fencing keeps that safe | Reading |
| D3 | After an election, the error for an unreachable segment can name its original holders instead of the paused node that has the repaired copy | One reply; the copy's location was inferred |

### Not verified

- Separate machines, power loss, network partitions, TLS and more than 20 workers. One history ran on a disk, the others on tmpfs.
- `export`, `cancel`, `resume`, `members` and the reuse of job names.
- The hedge budget of `83f164f` and the routes that forwarding selects were read, and checked only through results.

## Fifth review

A model that wrote none of the fixes after release 0.1.0 looked for delayed actors and for warnings that hide a wrong
answer. It submitted 49 text variants of one graph of 60 accounts and about 30 directories, Parquet files and exclusion
lists, and delayed requests with a proxy and with SIGSTOP. It then wrote the fixes, which had no
second reader.

### Findings

| Finding | Evidence | Fix |
|---|---|---|
| An IBAN with and without spaces, and `'7`, `="7"` or `{UUID}` beside the bare ID, were two accounts | 109 to 117 accounts, no warning | They are spellings of one ID |
| `--ids normalized` read `1.009` as 1009 but `1.000` as 1 | By reading; the manual said so | `1.000` needs `--decimal-separator` |
| Case-sensitive IDs needed `--ids exact`, which made `\N` an account and a total a transfer | 62 or 63 accounts, with a warning | `--ids distinct`. `exact` stays literal, because it is the upgrade step for IDs such as `NA` |
| A row whose memo in column 1 started with `# ` or `% ` was dropped | 132 of 149 edges, no warning | A bad row |
| Account numbers that are unique only within `from_bank` merged | 10 accounts, no warning | Refused if the first 4,096 lines have one number at two banks |
| The header `0,1` of pandas was a transfer | 62 accounts, a documented caveat | Refused unless small integer IDs follow |
| An exclusion list with quotes or a second column excluded nothing | A warning | Refused |
| `component` combined the batches of two jobs | Component sizes 3 and 4 for one account | It compares `Roundtrip-Job-Id` and starts again |
| `submit --wait` reported a later job of its name | Exit code 0 with the other job's counts | Exit code 4 |
| A `members` cursor continued in another job | A page of the new job | The cursor holds the job's ID |
| A delayed `resume` undid a later `cancel` of the still cancelled job | The job was `queued` | Such a cancellation advances the version |
| Each long poll took a thread | 1,000 polls took a node from 54 to 93 MiB; one run | 64 slots, and the others wait in the queue: 65 MiB |
| The manual lacked table formats, partition directories and S3 certificates | | Added |

Over TLS, Python's line loop raised in 12 of 12 streams cut by SIGKILL or SIGTERM, and `cycles` exited with 5. A delete,
cancel, resume or submit that a paused node executed after its repetition, a contrary command and the coordinator's death
changed nothing, with `if_version` or with a closed connection. No refusal lacked a remedy in its message, but not every
remedy was run.

### Left as it is

- A UUID with and without hyphens, and `+49` and `49`, stay two accounts: merging them would rewrite hashes and signed numbers.
- A subtotal with an unknown label in the middle of a file, or the row `#1001,1002`, is a transfer and gives a warning. It has
  the form of a transfer from an account such as `CASH`.
- The check for two banks does not cover Parquet. `day.csv.part` is read like any file.

### Not verified

The export's commit was read, but not run. S3 over HTTPS, resharding, etcd 3.5, the status page and the search were not examined.

## Sixth review

A model that wrote none of the code read the changes from `a57970d` to `70b3376` against P1 to P9 and the failure model of
[guarantees.md](../docs/guarantees.md), and against the rule that an upgraded job keeps its ranks and finished ranges. It did not
read the new tasks of ingest, the enumeration of blocks in `src/results`, or most of the planners; only the runs below cover those.
It wrote the fixes for findings 3 and 5, which therefore had no second reader.

### Findings

| # | Finding | How it was found | Fix |
|---|---|---|---|
| 1 | A `dfs` search never ended. A batch of several start vertices overflowed and was divided, which counted as progress. The quantum then ended, and the parts were merged into one child that equalled its parent | Random searches: 2 of the first 98. In the first, one task was repeated over 3,000 times | `5de257e` |
| 2 | P1: an imported job that committed its partition phase while it was being loaded got an empty ledger, and could complete without cycles | Reading | `52777cd` |
| 3 | Nodes load pieces before the commit, and identify them by the run's ID. A successor could inherit that run and commit other blobs, which the nodes then could not restore from memory. If the hosts had changed it could even plan another G, against P1 | Reading. Two unit tests failed; no wrong answer was produced | `3c1c56e` |
| 4 | A job of version 0.1.0 with a destroyed piece stalled, and blamed its input. The recomputed ranks differed, also with `a57970d`; the checksums rejected them | The upgrade runs below. The author had found it too | `54b2954` |
| 5 | `DeliversEachRecordOnceWhileALinkIsCutAndHealed` now drops packets instead of delaying them, and so no longer forces a late duplicate | Reading | `packet_sequencer_test.cc` |

No other fault test or planted bug became less strict. `start_slow_search` now blocks segments until its delay is set, which removes
a race. The rewritten `damage_saved_outputs` applies both kinds of damage instead of a random one. `lost_chunks_skipped` has to
disable one more safeguard, and still expects P1.

Wrong guesses:

- An archived job's lookups fail with `corrupt` if one copy of its manifest is damaged. With four of five damaged none failed. With one
  node paused, the first lookup took 2.3 s.
- `BlobSync` counts nodes, not machines. Two counted copies share a machine only after a third, on another machine, was synced and went down.
- Saved task outputs of an older program are adopted. Their checksum covers the executable's size and time.

Reading found no handler that takes a mutex held around `run_pending_jobs`, no repeatable method that is not idempotent, and no path on
which garbage collection sees a job that is not loaded.

### Runs

The *stress build* filled every new byte of an `Array` with 0xA5, compacted after 4 commits instead of 512, archived all but the newest
complete job, and unloaded an archived job after 1 s. The schedules' 43 ranges are far below the usual limit for compaction.

| Run | Program | Result |
|---|---|---|
| Schedules 1000 to 1059, 30 per strategy | `70b3376` | 60 passed. The reviewer's time limit for the whole campaign ended the last five within their first 40 s, so those ran again |
| All scenarios | `3c1c56e` | 41 passed |
| Schedules 2000 to 2039 | Stress builds of `d249f0f`, with the fix of finding 1, and of `6e1e5f0` | 40 passed |
| 6M edges with communities on 7 nodes of 160 MiB; kills and pauses of up to three nodes, half of the jobs hit at the start of a stage or of a sync | Stress build of `6e1e5f0` | 143 jobs had the digests of version 0.1.0, and their progress never fell |
| Random searches against brute force: seven graph shapes, k up to 16, 6 KB to 16 MiB, strided tasks, reversed slices | The same | None of 5,225 was wrong, and in none did a child equal its parent. At most 167 of them were abandoned after 600 attempts |
| Data directories of `a57970d` and of `c945caa`, 2M edges. Each had six complete jobs, one killed in the search, three cancelled in it, two more that then lost every copy of a piece, and one cancelled in each of SCC and partition | `70b3376` | All 28 opened and ended exact with their finished ranges. Ranks and segments, compared for all but the killed jobs, were kept. Six were read again as archived jobs |

Remaining gaps: no schedule sets the crash points of `history_write`, `compaction` or `archive`, which only the simulated coordinator's
tests interrupt. `tests/cluster/releases` has no data directory of `a57970d`.

### The kernel, read alone

The reviewer read `src/search/kernel.cc` before any other file of `src/search`, and wrote this summary later.

Each cycle is found from its lowest vertex, by growing layers of edges forward and backward until their depths add up to k. Vertices
that both sides reach are meeting vertices, and Bloom filters keep only the edges that lead to one. A cycle is a head and a tail that
meet, and cutting it after min(f, L - 1) edges makes that pair unique. Nothing that is kept depends on a path, so repeated vertices are
dropped only when the pairs are expanded. Light start vertices share their layers, and a heavy one is divided by hash classes per
position, where the outermost layers may be read backward from the meeting vertices.

Unclear from that file alone:

- "Entry" is used in the proof before anything defines it, and step 4 has no code there apart from `cut_cycle`.
- The proof does not mention `has_only_short_cycles`, which empties later layers and so is an exception to "Found".
- `slice.depths` and `search.depths` differ only for a reversed slice, and `depths[side] == 0` means "no slice"; neither is said.
- `candidates_`, `side_edge_count` and the filters' seeds are unexplained, and `== slice.is_reversed ? ... :` hides which side goes first.
- `select_edges` returns a load, of which 0 means no cycle and above 1 an overflow.
