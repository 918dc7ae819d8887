# Job history: a snapshot for the running job, one record for a finished one

## Problem

Every task commit was a key in etcd for as long as its job existed. With 82,000 attempts a coordinator kill left the cluster
without status for 15 s. With synthetic records of 14 nights it took 53 s and 3 GB. Every node also resent every blob ID.

## Options

| Option | Verdict |
|---|---|
| Fewer, larger keys, all read at failover | Not built. Replay and inventories alone cost 10 to 25 µs per task on the busy machine |
| Compact each range when it finishes | Not built. A hub's range has most of the tasks and finishes late |
| The running job's older commits in its manifest blob | Not built. Two lost disks would then lose the list of all committed segments, and a partial result would be unreadable while they are down |
| A snapshot of the ledger, with the older commits in etcd under a prefix that is read later | Chosen. One night is 15 MB |
| Archive every job when it completes | Not built. The job that clients read most would depend on one blob. The latest stays in etcd, and an archived manifest gets five copies |
| Nodes list every blob except those of archived jobs | Not built. After a loss of the metadata no job is archived, so all IDs of a year would arrive at once. The coordinator names the groups that it needs instead |

Both cases share one state, "not loaded", and one loader. The garbage collector must skip such a job, because its committed
blobs look uncommitted. The Spin model has that state (2.07M states), and catches a collector that ignores it.

Repair has no second implementation for archived jobs. A digest of the copies tells when to load one, and the ordinary repair runs.

## Measurements

One 32-core machine at a load average of 55 to 150, with the coordinator compiled at -O1. Times vary twofold between runs.

Six real nodes of 8 threads on tmpfs, one job of 65,536 tasks with a segment each, and the coordinator killed near the end:

| | Status answers after | Slowest later status | Commits per second |
|---|---|---|---|
| a57970d, one run | 5.1 s | 0.6 s | 5,200 |
| Snapshot | 1.0 s | 1.2 s | 3,500, under a profiler |
| Also several commits per key | 0.9 s | 3.7 s | 3,100, beside other tests |
| Also new groups listed 250 IDs at a time; run directly before a57970d | 0.8 s | 1.2 s | 8,100 |

With one key per commit, etcd was the limit: the coordinator had completed the job in memory while 3,000 to 4,000 commits were
queued. With shared keys that backlog was gone. Only the first and last rates are comparable.

`failover_benchmark`, CPU seconds of two runs:

| Tasks | Archived jobs | Keys and MB read first | To the first status | Until loaded | Heap, MB |
|--:|--:|---|---|---|--:|
| 20,000 | 0 | 807, 2.2 | 0.28, 0.40 | 0.5, 0.5 | 38 |
| 100,000 | 0 | 807, 2.2 | 0.50, 0.52 | 1.5, 2.7 | 124 |
| 300,000 | 0 | 807, 2.2 | 0.53, 0.67 | 7.2, 8.0 | 348 |
| 100,000 | 365 | 1,172, 2.3 | 0.50, 0.91 | 2.1, 3.9 | 127 |

365 real jobs of 20 tasks on six nodes: the coordinator's process grew from 56 to 76 MB and its etcd member from 34 to 73 MB,
before etcd's first compaction. After a kill, status answered in 0.7 s, an archived job was read in a further 0.4 s, and the
audits had restored all copies of the dead node after 18 s.

## What failed

- A hash index beside the catalog's tree gave 2.8 and 4.9 s against 2.9 and 5.3 s until loaded, and was removed.
- Listing a group in one heartbeat put all of its IDs ahead of the clients' requests: the 3.7 s above.
- The loader first took a job's ranges when the load began. An imported job that committed its partition phase meanwhile got an
  empty ledger, and could complete without cycles. A review by another model found this.

## Left

- Cancelled and failed jobs are compacted but never archived, because a resumption changes them.
- Loading, and each scan by repair, still visit all of a job's blobs on the coordinator's thread.
- The fault campaign's jobs have too few tasks to be compacted; the simulation and one test on real nodes cover that.
- Each node keeps an index entry for each of its own blobs.
