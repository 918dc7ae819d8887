# Heavy start vertices

## Problem

Three start vertices of `powerlaw-300m` have 91% of its cycles. Each has about 70M last-hop edges on both sides, and a
worker has 56 to 80 MiB. One start of `hub-50m` has over 99% of the cycles. Such a start has to be divided for memory,
for balance and for commits.

All times are CPU seconds of slices in one process, G = 8, on a shared virtual machine whose speed varied by up to
2 times between runs. Counts of slices and bytes are exact.

## Which position to split

Splitting by first and last hop multiplies the stored half paths, because each part of one side is paired with every
part of the other. Splitting by meeting vertex stores each half path once and sends each last-hop edge once, because
the partitions apply the class. Its price is that every slice repeats the inner layers. On paper, any mix of the three
needs at least (state / memory) x (outermost layer) row reads, so the meeting vertex is split first.

## Steps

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

## Left

The profile of slices is now flat: serving rows 20%, copying nodes 6%, filters 9%, clearing fresh pages 6%. A start's
slices still stream its outermost layers 130 to 180 times. The next step would be to let a cell's workers share one
pass and exchange the matches, which divides that by G but needs group scheduling for `join`.
