# From ranks to loaded partitions: each edge once, and loading during the sync

## Problem

`regional-3b` on 12 machines of 8 cores spent 83 s and 117 GB in the partition phase, and 42 s in loading, with the cores 70% idle. On 32
local nodes, `powerlaw-300m` waited 1.8 s for the one disk and then loaded for 1.3 s.

Unless stated, figures are single runs on a 32-core virtual machine at a load average of 20 to 110. Its wall times say little, and its system
time is mostly the host backing a page at the first touch.

## Floors

Bytes per edge for `regional-330m` at G = 6 with two replicas, calculated, before the twelfth that stays on its node:

| Step | Before | Now | Floor | Why the floor is not reached |
|---|--:|--:|--:|---|
| Source to its shard | 2.2 | 2.2 | 0.7 | Needs each block sorted by source |
| Three rounds of labels | 1.5 | 1.5 | 1.2 | The same sort would remove repeated sources |
| Rank in reply | 3.1 | 3.1 | 2.5 | The same |
| In-edge to its piece | 2.8 | 2.8 | 2.4 | A group has the width of its largest distance |
| Out-edge to its piece | 3.6 | 1.0 | 0.8 | The same; only cut edges travel |
| Accounts and degrees | 0.6 | 0.6 | 0.3 | Varints |
| Each further replica | 5.9 | 3.9 | 3.3 | As for the edges |

## Storing a local edge once

| Measured | Before | After |
|---|--:|--:|
| `regional-330m`, 12 nodes, G = 6: bytes of the phase | 6.49 GB | 5.18 GB |
| Its pieces, two copies; then with the lower cut of `community-placement.md` | 3.85 GB | 2.74 GB; 2.56 GB |
| `powerlaw-300m`, pieces at G = 8 before and at G = 1 after | 3.51 GB | 1.87 GB |
| Loading one partition on one thread, user time per edge | 5.5 to 6.2 ns | 12 ns at G = 1; 15 ns at G = 11 |

The measured 16 bytes an edge exceed the calculated 14.3. The likely cause is tasks that an idle node takes, which read their shard's state remotely or write
two remote copies. On separate machines, stages that should send nothing sent 0.1 to 0.3 bytes an edge each.

The loader transposes with a stable radix sort in two steps, so no row is sorted. Its temporary 4 bytes an edge fit the part of the forward
table that is not yet written. At G = 1, decoding takes 2.5 ns, counting 1.5, and each step about 4; merging the cut edges adds 6.

| Tried | Result |
|---|---|
| Prefetching each bucket's next line | Nothing |
| Intervals of 2^18 instead of 2^19 edges, a sequential pass over their output first, and prefetched input | First step 4.8 to 4.0 ns, within the noise |
| 512 or 1,024 buckets instead of 2,048 | Nothing |
| Guess: a load of a write position waits for earlier stores | Wrong. In a microbenchmark, computing 256 positions before their stores took 1.7 ns against 1.2 |

Not built:

- **Every edge once, also without communities.** It would halve the disk's bytes at G = 8. But each of four replicas would scatter both
  directions, an estimated 74 ns an edge against 24, and every partition would depend on every piece.
- **Sorted requests.** An estimated 1.7 bytes less for 16 ns more, because every round of labels would need the permutation too.
- **A copy of all ranks on every node.** 2.1 instead of 3.2 bytes on 12 machines, but more beyond 18, and memory in proportion to the graph.

## Loading while the pieces sync

A holder answers once it can serve the piece, and syncs afterwards. The nodes load meanwhile, and the commit waits for two synced copies as
before. On 32 local nodes, the time from the commit to the last loaded partition fell from 1.1 to 1.3 s to 0.4 to 0.8 s.

- **The first version gained nothing.** `sync_file_range` blocks while the device's queue is full, so the appends still ran at the disk's
  speed. Such blobs now start no write-back.
- **A fault scenario failed.** The nodes had dropped the finished run to free its chunks, so a coordinator that took over during the sync
  repeated the phase. They now drop the chunks and keep the outcomes.

Committing before the sync, and keeping the shards until it ends, would let the search start up to about a second earlier when 32 nodes share one
disk. It was not built: the inventories would have to list copies that a crash loses, the first segments would wait for the same disk, and
machines with their own disks gain nothing.

## The local target is missed

`powerlaw-300m` on 32 nodes at G = 8, from the first stage to the last loaded partition, in alternating runs at a load average of 150:

| | Seconds | User, core-seconds | System, core-seconds | The rounds that find no communities, s |
|---|---|---|---|---|
| a57970d | 5.2, 5.5, 5.7 | 35, 33, 35 | 37, 44, 39 | 0.12, 0.23, 0.19 |
| Now | 4.5, 4.7, 4.6 | 33, 33, 32 | 40, 37, 43 | 0.10, 0.19, 0.12 |

The aim was 1.2 s. User time alone takes 1.0 s of 32 cores, and syncing the 3.5 GB takes 2.1 s at 1.7 GB/s. In one profile, 39% of the CPU time
cleared fresh pages, about half of them for the page cache. Runs on two nodes of 16 threads gave no usable time at that load.

## On separate machines

One run of `regional-3b` on 12 machines of 8 cores, at G = 4 and with the other changes of that day to the transport and the fault detectors:
the phase took 37 s and 58 GB, and loading 18 s and 18 GB. Loading fetched for 6 to 8 s with the cores 30% busy, and then transposed for 5 to 8 s,
much of it in first touches of pages. Two changes followed, neither measured there. The planner charges 7 instead of 3 ns of CPU time per loaded
byte. And if memory allows, the pages of the transposition are touched during the fetch.

## Smaller changes

| Change | Gain |
|---|---|
| XXH3 compiled for AVX2, chosen at run time | 26 instead of 10 GB/s on blocks of 4 KiB. Checksums were 2.6 of 79 core-seconds |
| One cache line instead of three per scattered pair, and in-edges sent piece by piece | Not separable from the noise: `send` took 7.3 to 8.1 core-seconds before and 8.3 after |
| The second copy of a shard rotates over four nodes, and that of a piece over its partition's hosts; two readers per thread load | Not measured. One pair of virtual machines carried 60 to 190 of a machine's 350 MB/s |

## Memory

A graph that fits only once gets one replica per partition, and if possible fewer partitions than nodes, so that a spare node can take one
over. `regional-330m` on 14 nodes of 400 MiB, a tenth of the working memory of 3400 MiB, completed at k = 3 with the expected cycle count and a peak
of 372 MiB.

Every phase takes all nodes to be as small as the smallest, so one small node could fail a job. Leaving small nodes out from the start would
waste their cores on jobs that fit. They are left out only after a lack of memory, and only if that raises the count times the smallest size.
