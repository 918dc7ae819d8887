# Heavy start vertices

## Problem

Three start vertices of `powerlaw-300m` have 91% of its cycles. Each has about 70M last-hop edges on both sides, and a
worker has 56 to 80 MiB. One start of `hub-50m` has over 99% of the cycles. Such a start has to be divided for memory,
for balance and for commits.

All times are CPU seconds of slices in one process, collector and writer included, G = 8, on a shared virtual machine
whose speed varied by up to 3 times with its load. Compare only figures of one table row, or of runs marked side by side. Counts of slices and bytes are exact.

## Which position to split

Splitting by first and last hop multiplies the stored half paths, because each part of one side is paired with every
part of the other. Splitting by meeting vertex stores each half path once and sends each last-hop edge once, because
the partitions apply the class. Its price is that every slice repeats the inner layers. On paper, any mix of the three
needs at least (state / memory) x (outermost layer) row reads, so the meeting vertex is split first.

## First design: a node for every candidate match

| Step | `hub-50m`, 64 MiB | Three heaviest of `powerlaw-300m`, 56 MiB |
|---|---|---|
| Classes as bit masks; top-down last hop; split by 4 on overflow | 214 s, 309 tasks, 7.1 GB | |
| Classes as key intervals, any count; split by 2 | 255 s, 261 tasks, 6.9 GB | |
| Bottom-up last hop where the layer is dense | 109 s, 228 tasks | 339 s, 4,753 tasks |
| Divide oversized nodes locally; isolate a dominant meeting vertex | | 275 s, 549 tasks, 10.2 GB |
| Filters probed in prefetched chunks; exact bitmap where no larger | | 216 to 244 s |

- **Intervals** alone gained nothing measurable. They stayed because bottom-up has a minimum slice count that is not a
  power of two.
- **Top-down** reads 12M rows in each slice of `hub-50m` to keep about 1% of their edges. **Bottom-up** reads the
  opposite rows of the slice's own meeting vertices, and streams the layer past a filter of those. It needs the
  slice's share of all edges to fit in memory, so it does not apply to the full job; there, memory per worker is
  larger and the slices are few.
- **Oversized nodes.** A node with more walks than a block chunk first caused its meeting vertex to be deferred as
  slices. One such node was adjacent to thousands of meeting vertices: 4,380 tasks and 217 s for one start. Dividing
  the node's predecessor list in place costs nothing.
- **A dominant meeting vertex** took 11 successive halvings to isolate, each a full failed run. A sample of 64 matches
  finds it in one.
- **Wrong guess:** that a 4 MB filter stays in the third-level cache. A probe took 39 ns, 35% of the profile.
- **Wrong guess:** 50 ns per top-down row read. With that, the planner chose 49 top-down slices at 80 MiB (116 s and
  94 s for the first two starts) over about 130 bottom-up ones (all slices of the graph: 215 s against 322 s). The
  constant is now 120.

## Second design: scans and rounds

The first design left 130 to 180 slices a start, each of which fetched the layers again (11 to 14 MB) and read its
opposite rows unfiltered: 9.5 GB for the three starts. The profile was flat, with about 45% in the blocking pass. Exact
counts from a separate program show what is needed:

| Start | Edges into the deep side's outermost layer | The start's own long row | Last edges | ... that meet |
|---|--:|--:|--:|--:|
| `powerlaw-300m`, rank 0 | 3.8M | 1.0M | 86M | 58M |
| rank 1 | 2.6M | 1.0M | 64M | 42M |
| rank 2 | 0.5M | 4.0M | 81M | 36M |
| `hub-50m`, rank 0 | 6.1M | 3.9M | 61M | 58M |

So the floor for the three is 135M edges of 3 bytes, 0.4 GB. At an assumed 1 ns for each of 1.5e9 scanned edges and 5 ns
for each of three sorts per edge that meets, it is about 3.5 s. On top comes a fixed cost per slice, and a slice should
last well under a second, so a start needs 40 to 60 of them whatever the memory.

| Option | Estimate | Outcome |
|---|---|---|
| Cache a start's layers per node | With 32 nodes it equals 32 slices; with 400, no node runs two | Not built |
| Ship the layers with the task | Megabytes in etcd, or a new kind of blob in the commit protocol | Not built |
| Bottom-up with a bitmap sent to every partition | 4 MB x G a slice, more than the rows it saves | Not built |
| Find an outermost node's parents from its opposite row | The sources include the hubs, whose rows would be read in every round | Not built |
| **Slices by residue, so that one partition gets the bitmaps and intersects both sides** | 4 MB a slice, and only edges that meet come back | Kept |
| **Bare edges for the outermost layers, and nodes for one round at a time** | Memory no longer sets the slice count; a round rescans those edges | Kept |

### What each change gained

The three heaviest starts, 70 MiB a worker. Bytes are those of rows and scans; account IDs add 1.57 GB in every row.

| Change | Slices | Queries | Bytes | CPU seconds |
|---|--:|--:|--:|---|
| Before (parent of a015291) | 440 | 48,700 | 9.47 GB | 54.2, 57.4, 57.2 |
| Scans and rounds (a015291), side by side with the row above | 140 | 6,300 | 2.57 GB | 30.3, 31.8, 32.5 |
| Long rows as gaps, larger fetches, and a lower cost per match in the planner (45bcb2a) | 113 | 2,300 | 1.69 GB | 29.1, against 30.2 for its parent |
| Shorter slices, in counts that scan consecutive rows (1f8d480), side by side with the first two rows | 192 | 3,800 | 2.52 GB | 28.7, 30.6, 29.8 |
| The same with scans disabled: rounds alone | 116 | 36,000 | 4.30 GB | 57.5 |

The last two rows also contain changes to the collector. The fourth spends 0.8 GB to shorten the longest slice from
0.41 s to 0.32 s, because on hundreds of one-core machines a slice lasts several times as long and is the critical path.
The blocking pass is now about 36% of the profile, or 10 s.

- **The scan's inner loop.** Testing and storing row by row cost 7 to 8 s for rank 1, about 12 ns an edge, nearly all
  on the load from the bitmap. Rows average 18 edges, so every mispredicted row end stopped the misses from overlapping.
  Decoding 2,048 edges at once, prefetching, testing without a branch, and giving each side's bitmap the cache for a
  chunk brought the scans of ranks 3 and 4 from 6.1 s to 2.7 s. **Wrong guess:** that the data-dependent store address
  serialized the loads; collecting a bit mask first gained nothing.
- **Long rows as gaps.** The row of 4M neighbors takes 2.6 MB instead of 12 MB. This matters most at large G, where every
  slice fetches it from the same two or three replicas.
- **Consecutive rows.** At G = 1, slice counts that share factors with the piece count took the scan's three functions
  from 18.6% to 13.6% of the profile.
- **Wrong guess: that the cheapest plan is the best.** At G = 28 and 160 MiB it was 52 top-down slices of up to 2.1 s.
  The first design had the same fault, which left 283 machines waiting about 5 s for one. The planner now charges for a
  slice's duration, and stops at the count where the repeated work would exceed the divided work.
- **Wrong guess: that a slice's fixed cost ends when its layers are fetched.** With a time slice of 0.1 s, 168 planned
  slices became 305, each sending the bitmaps again. The first scan now counts as part of it.
- **Small workers.** With scans allowed only if the bitmaps took a quarter of the state, 20 MiB workers fell back to
  top-down, and rank 1 took 630,000 queries, against 250,000 in the first design. It now takes 42,000.

### Other graphs and shapes

Single runs. "Before" is the parent of a015291, or ac74320 where marked, which also has the slower collector and server.

| Case | Before: slices, bytes, CPU seconds | After |
|---|---|---|
| `hub-50m`, 160 MiB | 48, 1.44 GB, 27.2 | 40, 1.08 GB, 19.3 |
| `hub-50m`, 70 MiB (ac74320) | 100, 2.69 GB | 80, **6.59 GB** |
| `explosive-300m`, three starts, 70 MiB (ac74320) | 440, 13.3 GB, 124.6 | 227, 5.15 GB, 66.4 |
| `powerlaw-300m`, rank 1, G = 16, 20 MiB (ac74320) | 509, 7.63 GB | 129, 4.96 GB |
| `powerlaw-300m`, three starts, G = 1, 512 MiB (ac74320) | 122, none, 45.0 | 162, none, 28.8 |

## Left

- If the edges into an outermost layer do not fit beside the inner layers, every round fetches them again. That is the
  loss on `hub-50m` at 70 MiB; at 100 MiB they fit. Its layers have no hubs, so opposite rows would find the parents in
  about a quarter of the bytes.
- The planner assumes that last edges spread over the whole graph. With the vertex count padded tenfold, as in a graph of
  separate communities, it planned too few slices: up to 6.7 s each at a time slice of 2 s.
- A scan's query and answer, up to 11 MB at 70 MiB, count only toward the serving node's general allowance for messages.
