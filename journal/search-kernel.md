# One search kernel

## The problem

In c945caa, `src/search` had 77 files and 6,328 lines: four ways to build a layer, four prefilters and five wire forms.
Its profile was flat. A shared-memory prototype did the same search, without output, in a sixth of the CPU time of the
reference program.

## The design

| Decision | Reason |
|---|---|
| A layer is the answers of the partitions, still bit-packed, with unary row ends | 98% of the edges are tested once and dropped. The source of an edge is found by counting bits, and only if the edge survives |
| The same row reader for local and remote partitions; local fields have 32 bits | One source, and nothing to pack for local rows |
| Rows are cut into strips of 16 neighbors, prefetched in bursts of 128 | No branch depends on a row's length |
| Padded rows in logarithmic blocks of keys, built when a partition is loaded | Saves the cache miss of an offset. The stored pieces keep format 1, and any vertex order stays valid |
| The ranking groups vertices of similar in-degree and out-degree | Only then are the rows of a block alike in both directions |
| Consecutive light start vertices share steps 1 to 3 | 15M of the 16M start vertices have a few edges per layer, and cost only overhead |
| A slice is a class per position, applied by the same steps | Replaces the separate pass for heavy start vertices |
| Fingerprints and the scan of meeting vertices are removed | Each was a second path. The price is more bytes with many partitions, and slower heaviest starts |

## What each change gained

`powerlaw-300m`, 8 partitions of which one is local, 62 MB per worker, in one process without sockets. CPU seconds on an
otherwise idle 4-core machine, single runs, scaled from a sample of the ranges.

| Ranks | c945caa | Kernel |
|---|--:|--:|
| 0 to 3 | 38.2 | 66.8, before the sort-merge join below |
| 3 to 64 | 21.2 | 19.3 |
| 64 to 4,096 | 19.2 | 13.9 |
| 4,096 to 65,536 | 34.8 | 24.5 |
| 65,536 to 1M | 78.3 | 45.0 |
| The rest | 65.7 | 31 |

Both sent 42.5 GB of queries and answers. In the next table, the two figures of a row ran side by side; different rows
had different load.

| Change | Ranks | Without | With | Kept |
|---|---|--:|--:|---|
| Light start vertices share a search | above 1M | 86 | 58 | yes |
| Sort-merge join of edges and entries, instead of a hash table | 1 | 25.8 | 20.0; c945caa 16.1 | yes |
| Bursts of 128 strips, instead of 32 (64: 49) | 65,536 to 1M | 56 | 45 | yes |
| Non-temporal prefetches | the same | 45 | 51 | no |
| Prefetches interleaved with the reading | the same | 45 | 51 | no |
| Masked loads that touch no line beyond the row | the same | 45 | 68 | no |
| A Bloom filter with the last fetch | | 26.9 GB | 16.6 GB, and 8% more CPU time | yes |

## What failed, and wrong guesses

- **The first complete kernel gained nothing** on the cluster: 505 core-seconds, and 112 s instead of 38 for the three
  heaviest start vertices. The prototype's estimate leaves out what dominates them: a worker has 62 MB, so their rows
  are read once per slice, and every block resolves and stores its own accounts, at about 130 ns each.
- **Sections of equal size with two levels of offsets.** 1.34M rows kept an offset, and locating rows was 35% of the
  listing. With logarithmic blocks and grouped degrees, 129,000 do, which have 5% of the neighbors.
- **That the prototype's time was the floor.** It takes 56 s on the same machine. With 32 threads, a random row of two
  cache lines alone costs 11.7 ns. Above that, each remote row is sorted by partition, encoded as a key, packed, copied
  through a socket and unpacked, which the prototype does not do.
- **Slices sized by repeated work alone.** If one hub pays 4M accounts, its 12 slices left 20 of 32 threads idle. A
  start vertex whose sides meet on much of the graph now gets a like share of the workers. That gained nothing on 32 nodes
  (3.3 s against 3.1 s for c945caa), because a slice must still last half a quantum, which is 0.25 s when a job begins.
- **Slices of a sixteenth of a quantum** for such a start vertex; three runs, not kept. The busiest node fell from 2.4 to 1.5
  times the mean, but the search still took 3.4 s, with 63 CPU seconds instead of 37 and 5.7 GB instead of 2.0. `hub-50m`
  went from 1.40 to 1.25 times the search time of c945caa. Every slice repeats the expansion, so slices must share it.

[roofline.md](roofline.md) has the figures on a cluster, and what to try next.

## Reversed slices

**The problem.** A profile by rank showed that 80% of the time for the hub of `hub-50m` went into reading the same rows
again. Each of its 329 slices read all rows of the outermost layers and kept a three-hundredth of the edges.

| Option | Estimate for that hub | Chosen |
|---|--:|---|
| Spill the outermost layers once, by class | 24 s: slices are still needed to occupy the cores, and each reads everything | no |
| Keep only vertex sets, and find every edge in reverse rows | 55 ns and 25 bytes per inner edge, against 30 ns from a stored layer | no |
| Read the reverse rows of a slice's own meeting vertices, against a bitmap of the last inner layer | 10 s: all slices together read the graph once | yes |

A reversed slice has the meeting vertices of one partition and runs there, so its outermost edges cross no link. It
replaced the compaction of sparse layers. It pays only if a start vertex covers much of the graph, and needs a bitmap
of all vertices, so the planner compares it with ordinary slices and never requires it.

CPU seconds in one process, 8 partitions, single runs on a busy machine. The second figure includes the new pairing
(`output-path.md`), which landed at the same time; the reading alone is from the profile.

| Start vertex | Worker's memory | All steps | Reading and selecting rows | Row bytes |
|---|--:|---|---|---|
| Rank 1 of `powerlaw-300m` | 62 MB | 21.0 to 18.1 | 10.5 to 4.4 | 1.01 to 0.27 GB |
| The hub of `hub-50m` | 62, then 180 MB | 111 to 30 | | 6.7 to 1.05 GB |
| A hub that pays 4M accounts | 62, then 180 MB | 41 to 9.4 | | 2.4 to 1.05 GB |

Two nodes of 256 MiB, the replicas of one partition, peaked at 286 to 319 MiB. Two guesses were wrong. Counting two bitmaps
per worker hid it, at 238 MiB, but only by dividing the inner layers more often: 445 became 574 core-seconds, and the segments
grew from 2.8 to 3.5 GB. A bound on unsent answers changed nothing. Idle nodes had stolen that partition's slices, and each of
their queries carried a bitmap of 2 MB. A stolen slice now filters the rows itself, and the bound covers its larger answers.

That fix had a fault, which one timed run of three showed: 90 s and 380 GB. A hub's unfiltered row halves the batch down to one
row, which carries the bitmap, and the batch never grew again. A unit test reproduces that; batches now double after a success.
The jobs had taken 27.0, 95.2 and 24.0 s. Afterwards, on a slower machine, they took 29.0, 27.9 and 28.6 s.

## Light start vertices, again

CPU seconds for the ranks from 4,096 on. The two figures of a row ran side by side in one process, unless stated.

| Change | Without | With | Kept |
|---|--:|--:|---|
| One word per block of short rows, and the offsets of the others in a loop of their own | 50, 46 | 43, 42 | yes |
| The same with the offsets read in the listing loop | 53 | 60 | no |
| Padding by neighbors per row instead of by share | | no change | yes, it is simpler |
| A third filter pass before sources are looked up, and tests that only write bits | 22.5 | 16.6, not side by side | yes |
| Answers of 1 MB instead of 256 KB; 32 nodes, the whole search | 330 | 299 | yes |
| Prefetching a layer across its runs instead of within each answer; 128 partitions | 34 | 20 | yes |
| The size of shared searches from a local sample instead of probing rounds | | no change at 8 partitions | yes |

The last change is for large clusters, where a round costs three packets per partition whatever its size, and a task began
with 12 to 18 small ones. Shared searches are now also smaller with communities, whose sides meet by chance far more often.

Seven ways to prefetch rows ran in one job on 32 nodes, each on a seventh of the queries. Relative time of the reader:

| Bursts of 128 | 64 | 32 | Interleaved | First line in a burst, second interleaved | Both ways | Into the second-level cache |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0.95 | 0.92 | 0.99 | 0.97 | 0.99 | 1.48 |

**Wrong guesses.** That interleaving would hide the misses: it does in a microbenchmark on 250 MB (11 ns a row instead of
16), loses on 2 GB (24 instead of 19), and changes nothing with 32 busy cores. That loads waited for the addresses of
earlier stores: a microbenchmark showed no such stall. That the rows with offsets were rare: they have 5% of the neighbors,
but a quarter of the reads.

**Considered and calculated, not built.** Sharing two-hop neighborhoods among start vertices saves a factor of only 1.6,
because the rank order has already removed most repetition. Partitioning rows by target sends no edge, but reads each row G
times. Sorted fingerprints would take 11 bits an edge instead of 20, but need a second round with state at the replica.

## A hub with one link

In a two-way tree every hub searched the whole tree through its parent, so the time grew as hubs times edges: 7 CPU seconds
for 100,000 vertices and 70 for 400,000. A cycle of three or more edges leaves and enters its start vertex through
different neighbors. So if layer 2 of both sides has the same single source, no further row is read. The search phase on 6
nodes then took 0.32 and 1.13 s. Hubs with two links
each still cost hubs times edges.
