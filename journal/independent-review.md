# Independent review of the promises

A model that wrote none of the reviewed code listed the promises, read the code for ways to break them, and recorded
histories with a recorder, checker and oracle of its own. It then wrote the fixes for findings 5 and 7 to 10, which
therefore had no second reader. The code was read at `fe955cd`, with most later changes to `src/cluster` and
`src/search` up to `fc5579a`. The last histories ran on `11b6f20`. All ten findings are fixed.

## Findings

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

### The lease of finding 5

A node that is cut off cannot know that a name has been reused.

| Option | Cost |
|---|---|
| Ask the coordinator at every lookup | One etcd write per batch of lookups, and a stall in every election |
| Reuse a name only after every node has acknowledged | One dead machine blocks `delete` for good |
| A 4 s lease, renewed in the background (chosen) | `delete` took 5.1 s with a node cut off. A node without a coordinator fails lookups after 4 s, even if it holds a replica. Relies on clock rates |

The first two were not built.

### The cause of finding 9

With SSE4.2, protobuf's inline code hashes map keys with CRC32, and the prebuilt library that parses a message does not.
So `find` on a parsed map missed at random. The unit test passed its request without serializing it. The first guess was
hedged writes and repair on an overloaded machine; a run with no hedge in any log refuted it. The message of `955dba5`
also blames the status's counts of heavy accounts. That was inferred and not confirmed: the test of those counts passes
on the earlier program too. The build has since dropped SSE4.2, which removes the mismatch itself.

## Promises and how each was checked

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

## Histories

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

## The checker of `tests/faults`

Five checks could pass without checking, and were tightened in `950873a`: a missing figure, a job whose ranks were never
read, an account that the oracle lacks, an accepted `corrupt` error, and a failover scenario that passed despite finding 1.

Six changes were made to that harness after failures. Five are as strict or stricter. The sixth relaxed which nodes a
stalled status must name; since `11b6f20` it does so only after an election, when surplus copies cannot be known.

## Not verified

- Power loss on real disks, separate machines, and jobs at full scale. The histories ran on tmpfs, with 6,000 accounts.
- The use of etcd, Arrow and fsync was read against the model's knowledge of their documentation, Abseil's and protobuf's
  headers, and the runs above. `manual-review.md` has the later check against the manuals themselves.
- An external etcd, five seeds, a full etcd quota, S3, Parquet input and `--node-local` were read but not run.
- `src/net`, the segment and component encodings and most of `src/partition` were checked only through results.
- A paused node that resumes an export after a later `--overwrite` of the same directory.

One limit is by design: if both copies of a checkpoint are lost, the job stalls visibly and must be submitted again,
although the data could be recomputed.
