# Stages without waits

## The problem

On 400 machines of 2 cores, 191 s passed before the first search task, in about 25 stages that each waited for their slowest machine.
The cores were 40 to 60% idle, and a stage with almost no data took 1 s (`separate-machines.md`).

Reading the scheduler gave two causes.

- **Taking tasks from a slow node could not work.** A node has eight tasks per stage and starts four at once. When a node of twice its speed has
  finished all eight, the slow one has just started its last four, so its queue is empty.
- **The coordinator's packets bound the small stages.** 3,200 commands and replies with their acknowledgments cost it about 0.8 s, by calculation.

## How it was measured

`regional-330m` at k = 2, from the first stage to the last loaded partition, on an idle 32-core virtual machine. "Emulated" is 14 nodes of 2 threads and
3 GiB at G = 4, with a round trip of 2 ms. "Unequal" halves the speed of three of those nodes, which leaves 25 of 28 cores' capacity. The runs alternated, and the
accounts, edges and components of each were checked. The emulation charges no CPU time for packets, so their counts are given separately.

## Distributing by speed, and grouping

| Emulated and unequal, seconds | Runs | Median |
|---|---|--:|
| 81018a6, 8 tasks per slot | 10.42, 10.62, 9.67 | 10.42 |
| Balanced and grouped, 8 per slot | 9.11, 9.02, 8.75 | 9.02 |
| 4 per slot as on large clusters, neither | 10.88, 10.40, 9.54 | 10.40 |
| 4 per slot, balanced | 9.44, 9.26, 8.66 | 9.26 |
| 4 per slot, balanced and grouped | 9.41, 9.10, 9.05 | 9.10 |
| 16 per slot, balanced and grouped | 10.20, 10.60, 10.05 | 10.20 |
| 4 per slot, balanced and grouped, with equal cores | 7.46, 7.66, 7.31 | 7.46 |

The equal cores' time scaled by the lost capacity is 8.4 s, so balancing removes about 60% of the avoidable loss. The SCC phase gained most, from 1.5 to 1.05 s.

**Sixteen tasks per slot lost.** They were the original plan. A shuffle among T tasks has T squared chunks, and a chunk costs about 2.5 microseconds at both ends together
(`regional-13m` with 32 and 512 tasks: 6.3 and 31.2 CPU seconds). At 16 per slot a chunk of the full size would hold 240 edges. A measured speed gives the
same proportions with 4.

The speed is the work per second of a held compute slot. The time until a node has finished would not do, because in a shuffle all nodes wait for the slowest source
and finish together. CPU time would miss stolen time and the tunnel.

Grouping gains nothing measurable in the emulation, whose coordinator pays nothing for a packet. On 32 nodes it took a round on the sample from
5,200 to 7,000 packets to 3,200 to 3,400, of which 2,976 are the pull, its reply and one acknowledgment per pair of nodes. It also ends the taking of tasks whose state
is larger than their input: the second `merge` sent 17 MB instead of 59.

A group answers once, so one task that waits for a lost chunk holds back the others. If those still counted as running, a small cluster would have no node for
the recomputation. The whole group is therefore suspended.

Filling a reply up to 1 MiB instead of 256 KiB, together with grouping, took all stages on 32 nodes from 608,000 packets to 546,000. Of these, 213,000 are acknowledgments.

## On 131 machines

One job of 1b286fd, which has those changes, and one of 7a19867 ran on the same slow draw (`separate-machines.md`). Equal jobs differed by 20%. The table has the
seconds of a stage, and for how many of them the median and the busiest machine's cores were busy.

| Stage | 7a19867 | Median, busiest | 1b286fd | Median, busiest |
|---|--:|---|--:|---|
| `ingest.number` | 3.3 | 1.7, 2.8 | 3.3 | 1.6, 2.9 |
| `ingest.build` | 5.2 | 3.5, 4.6 | 5.2 | 3.3, 4.6 |
| SCC | 7.8 | 2.2, 5.3 | 6.2 | 2.1, 4.0 |
| `accept` | 1.7 | 0.8, 1.4 | 1.2 | 0.7, 1.0 |
| Three `extend` | 4.5 | 1.8, 3.3 | 3.1 | 1.2, 2.6 |
| `send` | 2.7 | 1.8, 2.5 | 3.3 | 1.8, 2.7 |
| `partition.build`, with two copies and with three | 9.9 | 3.1, 8.8 | 8.0 | 3.9, 7.4 |

**A share in proportion to the speed was not enough.** The slow machines are slow through stolen time, up to 4.3 of the 8 s of `build`, and much of their work cannot
move: they serve the chunks of their own files, and receive the copies of other nodes' pieces. In `build` the median machine had finished after 5 s, while two stayed
95% busy to the end. The balancer now gives every node fixed work of 0.85 of its even share in a stage that reads chunks, and 0.25 otherwise, so a node of half the
speed gets almost no task there. Slow nodes also take no tasks from others. Those two shares are estimates from the bytes.

**The third copies were uneven.** With two hosts per partition, the first host of the next partition took all of them: 270 MB on every second node, and nothing on the
others. From 24 nodes on they now alternate between the neighbors on both sides. That doubles the number of holder sets of pieces, which can be computed again.

The balancer's first version never moved a task twice. A node that had received one as the other holder of its blob was therefore never relieved, and the simulator showed
nodes with 8 and 29 tasks.

The first grouped `ingest.verify` sent all lists of files at once, and took a node of 256 MiB to 268 MiB. Tasks with long arguments are no longer grouped.

## Two hops for small stages

**Wrong guess:** that a second hop would save under 1%, by pricing the packets on a median machine. On the 131 machines the ten small stages still took 0.16 to 0.57 s each and
3.7 s together, with the cores 77% idle. Each took 2.9 packets per pair of nodes, and the slowest machines pay several times as much for a packet.

Groups of about sqrt(N) nodes now divide the sources, and each relay sends every member one message. The chunks land in the prefetcher, so a relay's failure needs no
handling: after a timeout the tasks pull what is missing. Slow nodes only receive.

The gain in time has not been measured. By calculation a node of 131 sends about 22 messages per stage instead of 130.

## Prefetching in idle time

Balancing removes the lasting differences between machines, but not the random ones: some node is last in every stage. Pushing each chunk when its task ends
would spend the CPU time of that very node on the tunnel. So only nodes that have finished their tasks exchange chunks, and only with one another.
Their lists of producers are final by then, so a prefetch is the same request that the next stage would send, and no more packets are needed.

The next stage is not planned yet, so the present plan names the channels and where their readers will probably run. A wrong guess wastes only idle time.

A prefetched reply must not outlive its coordinator. A successor may accept the chunks of a rewritten file from the same node, under the same
stage ID (`BUG_PREFETCH_OF_OTHER_COORDINATOR`). Each scheduler therefore has a scope of its own.

On 32 nodes of a very busy machine, the bytes of `accept` fell from 779 to 365 MB, and those of `ingest.build` from 3,313 to 2,638 MB. The stages before them sent the difference.
Its gain in time has not been measured by itself.

## A second run on 131 machines

Three jobs of 1ce307a, which has the fixed work and prefetching but neither the two hops nor the alternating third copies, ran before one of 7a19867. All were exact. Seconds:

| Program, G | Ingest | SCC | `request` to `send` | Its small stages | `partition.build` | Sum of the phases |
|---|--:|--:|--:|--:|--:|--:|
| 7a19867, 63 | 12.6 | 3.5 | 12.1 | 3.2 | 3.6 | 32.0 |
| 1ce307a, 32 | 11.2 | 5.9 | 9.2 | 2.7 | 8.0 | 34.7 |
| 1ce307a, 131 | 9.6 | 4.4 | 7.7 | 2.0 | 5.2 | 27.3 |
| 1ce307a, 32 | 11.9 | 4.9 | 8.8 | 2.3 | 6.5 | 32.6 |

**The target of 1.8 times is missed: in sum nothing was gained.** The stages from `request` to `send` are 1.3 to 1.6 times as fast, and `partition.build` and the SCC phase lost as much.

- `partition.build` now writes three copies, and waits for its slowest holder. In the first job one machine with almost no task of its own stayed 90% busy to the end,
  3 s longer than nearly all others. Only placing fewer copies on slow machines can help.
- In the SCC phase the busiest machines lost 2.3 to 2.9 s to stolen time in the first job, and at most 1.3 s in the job of 7a19867. Whether the uneven shards also cost time is not known.
- The third job's ingest sent 85 GB instead of 67 to 71. Probably an exclusion ended after `read`, which shifts the homes of all tasks, so that the prefetched chunks went unused.

## CPU time

| Change | Before | After |
|---|--:|--:|
| Loading, ns per edge on one thread: counting the local edges four at a time | 1.54 | 0.61 |
| Removing the cut edges from a batch before scattering it | 3.14 | 1.74 |
| Merging the cut edges into short rows with a bitonic network | 5.18 | 3.78 |
| All of loading | 14.6 | 10.6 |
| Loading eight addresses before storing through any, ns per edge of `communities-131`: counting links; votes; rows of `send`; the transposition's scatter | 3.5; 12.4; 4.8; 9.1 | 2.8; 11.5; 3.3; 7.0 |
| Votes in 32 bits: the three `extend` stages on 32 nodes, seconds | 0.40, 0.43, 0.43 | 0.41, 0.40, 0.38 |

A shard of that graph has 115,000 vertices, and one of the full size 650,000, so the votes should gain more there.

**On 32 local nodes nothing changed:** 7.88, 5.39 and 5.75 s before and 5.67, 5.54 and 5.49 s after on `powerlaw-300m`; 6.30, 6.58 and 6.12 s before and 6.12, 6.32
and 6.04 s after on `regional-330m`. With all cores busy, loading takes 35 ns an edge instead of 10.6, so it is bound by the shared cache and memory. The
commit also waits 1.3 s for the one disk, about as long as loading takes.

| ns per edge, `regional-330m` on those 32 nodes | `request` | `accept` | `filter` | Sample | `extend` | `place`, `rank` | `translate` | `send` | `build` | Loading 2.9 replicas |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| User and system time | 16 | 13 | 5 | 11 | 27 | 3 | 8 | 39 | 43 | 103 |

## Tried or considered, and not built

| Idea | Why not |
|---|---|
| Loading all pieces of a partition in step, so that the table is written sequentially | Measured on a busy machine: storing took 4.0 to 6.5 ns an edge against 3.6 to 5.1, and merging 4.7 to 7.5 against 5.5 to 7.3 |
| Loading addresses before storing through them (`store-bypass.md`) when scattering links and selecting cut edges | Measured: 3.4 against 3.4 ns an edge, and 3.3 against 3.4 |
| Searching before the pieces are synced | A machine with its own disk syncs while it loads. On one shared disk the first segments would wait instead. The inventories would have to list copies that a crash loses |
| Clustering during the SCC phase | It needs the links, which exist only after the edges between components are known |
| Freeing chunks that have been read | A lost node's recomputation reads every shuffled channel again. Only a shard's own state could go, about 5 of 17 bytes per edge |
