# Where the search runs

## Problem

On `powerlaw-300m` at k = 6 a meet-in-the-middle search reads 1.9e9 rows and 1.9e10 last-hop edges to find 4.3e8
half paths (counters of the shared-memory reference). The last hop decides both CPU time and bytes on the wire, and a
byte costs about 9 ns of CPU on a one-core VM.

## Options

The last row was built first, and the filter was added to it later (below). The figures in this table are estimates
from those counters.

| Design | Wire bytes, G = 8 | Other costs |
|---|---|---|
| Shuffle: row owners send (start, vertex) to the vertex's owner | about 2.8 B x 1.9e10 = 53 GB, plus frontiers | A scatter per edge. The cell moves in lockstep, so one slow node slows G nodes and one dead node aborts G workers. Unblocking needs k more rounds |
| Edges also stored by far endpoint; broadcast the frontier | 1.9e9 x G x 2.5 B = 38 GB, growing with G | Twice the memory, and G times the row reads |
| Bloom filter of the smaller side sent to every owner | Saves about 35% of the larger side at G = 8; loses from G = 16 | The full job needs G above 120 |
| **Fetch rows to the worker that has the task** | 3 B x 1.9e10 x 7/8 = 50 GB, plus 6 GB of requests | A heavy start must fit one worker: see `heavy-starts.md` |

Fetching costs about the same bytes as the shuffle, and they do not grow with G. The server only copies. What decided
it is failure handling: queries are stateless, so a dead or slow replica costs one retry rather than a cell's attempt,
and `join` needs no termination detection at all. `dfs` keeps the cell and the travelling paths.

Measured in one process (`powerlaw-300m`, G = 8, 56 MiB per worker): 47 GB of rows and 5 GB of requests for ordinary
starts; 10 GB for the three heaviest; 2.8 GB for account IDs.

## Layers instead of minimum depths

Minimum-depth barriers merge a vertex across depths. Slices restrict the vertex at one position, and a vertex outside
the slice at depth 1 may still be needed at depth 2, so the two do not combine. Merging only within a depth makes
every node exact for its position and needs no second propagation over non-tree edges. A vertex's row may be read once
per depth, which matters only in graphs small enough for it not to matter.

**Wrong guess:** extend the side with fewer *edges*, as the reference does. Merged frontiers saturate in a dense
graph, so the same side stayed smaller and was extended to f = 1, b = 15; a unit test on 24 vertices at k = 16 ran for
over ten minutes. Extending the side with fewer *walks* fixed most of it. The rest was walks that repeat vertices: the
complete graph on 7 vertices at k = 16 took 13.4 s. Expanding the simple half paths when they are under half of the
walks brought that to 7 ms.

## Serving rows

Serving is the largest item in the profile: 33% to 48% of the search. A row costs two dependent misses (offset, then
neighbors) and about three cache lines. A plain loop of independent prefetched reads takes 6 to 13 ns per access on
this virtual machine, depending on its neighbors, so the floor is about 30 ns per row.

| Attempt (random keys, `powerlaw-30m`, three runs side by side) | ns per row |
|---|---|
| Chunks of 128 keys, one tight prefetch loop per kind of miss (kept) | 66, 66, 88 |
| The same with a 16-lane SIMD compare instead of the binary search | 58, 67, 95 |
| ... with chunks of 32; of 512 | 57, 70, 79; 55, 63, 82 |
| ... with plain loads instead of prefetches | 86, 93, 95 |
| ... with the whole heap in huge pages | 54, 55, 73 |

Only the plain loads differ by more than the noise. A ring-buffer pipeline that interleaved the three stages had the
same share of the profile as the chunks (33% against 32%). Sorting the keys did not make random reads faster in a
micro-benchmark (5.6 against 5.5 ns). The SIMD compare was dropped.

A second series on one partition of `powerlaw-300m`, with the caches flushed between queries, machine saturated:

| Attempt (runs side by side) | ns per row | Before |
|---|---|---|
| Keys sorted | 77, 80, 82 | 85, 90, 92 |
| Heap in huge pages (the 2 MB offset arrays were not) | 64, 72, 79 | 85, 90, 92 |
| Prefetch every line of rows up to 1 KB | 86, 101, 109 | 51, 51, 63 |
| Copy in 32-byte steps instead of a fixed 64 bytes (one run) | 118 | 69 |

The cost follows the number of lines touched, so prefetching more is worse. Sorting gains no more than it costs.
A piece's arrays of 1 MiB or more now go in huge pages; that change by itself was not timed in a whole job.

## A filter with the last fetch

On one-core VMs a byte turned out to cost 12 to 15 ns, so the 77 GB of the first version cost as much as the search
itself. In a search's last round the other side is complete, and the worker can send a Bloom filter of it (2 to 14
bits per vertex, two probes in one word). Each search picks the size that minimizes its bytes, or none.

| Queries and answers for rows | Without | With |
|---|---|---|
| `powerlaw-10m`, G = 8 | 1.81 GB, 12.9 CPU s | 1.37 GB, 14.7 CPU s |
| `powerlaw-10m`, G = 16 | about 1.94 GB (scaled from G = 8) | 1.63 GB |

That is 4 ns of CPU per byte saved: a gain on separate machines, and a small loss over loopback. It is always on,
because separate machines are the product. With it, the whole search of `powerlaw-300m` moves 53.7 GB of queries and
answers at G = 8 and 80 MiB per worker.

## Fewer messages

A query and its answer cost about 0.5 ms of CPU on the VMs. Four of a batch's five rounds are small, and each attempt
began with a small batch and grew it 8 times per step; with 0.1 to 0.5 s time slices many attempts never reached full
size, and their slow rate made them split the rest of the range still finer. Now a child task carries the batch size,
several last rounds share one set of inner rounds, and a block fills its whole budget before its accounts are fetched.
Together: 49,796 queries fell to 32,900 on `powerlaw-10m` at G = 16. `separate-machines.md` has the effect on time.

## Vector kernels

The starts after the first 3,000 cause most rows and close only 4.6M cycles. Their profile was half serving and half
the worker's own loops, all scalar. Timing on a shared machine varied by 1.6 times between runs, until I pinned the
builds under comparison **to the same core at the same time**: they then see the same neighbors, and two repetitions
agree on every ratio within 3%. Starts 100,000 to 115,000 of `powerlaw-300m`, one process, G = 8, 70 MiB, AVX-512:

| Step, each on top of the one before | CPU seconds | Of which remote serving | Rounds |
|---|--:|--:|--:|
| Scalar | 3.12, 3.38 | 1.89, 2.05 | 470 |
| One vector loop finds a row's prefix, tests the filter and packs the answer; flat vector matching | 2.03, 2.14 | 1.21, 1.27 | 470 |
| Bare vertices instead of nodes; the layered graph only for searches that meet | 1.95, 2.01 | 1.20, 1.24 | 400 |
| Prefetch 512 bytes along an answer instead of 16 rows ahead | 1.92, 1.98 | 1.19, 1.23 | 400 |
| Chunks for every round (below) | 1.92, 1.96 | 1.18, 1.21 | 264 |
| Dropped: decode a run's rows first, so that every gather has 16 useful lanes | 1.87, 1.93 | 1.15, 1.18 | 264 |

- **Wrong guess: a software pipeline.** The first vector version prefetched 16 rows ahead inside the copy loop, and
  serving was 5% faster than scalar. In a micro-benchmark over 2 GB, a random access took 15 to 18 ns in a tight loop
  and 80 ns with 60 instructions between the prefetches; over 256 MB the difference was small. Page walks overlap only
  within the reorder window. With the prefetches back in a loop of their own, the same kernel gained a third.
- The earlier SIMD compare gained nothing, most likely because it was measured in that noise and left the filter scalar.
- Prefetching a third line of rows with more than 16 neighbors was kept (2.6 against 3.6 s, unpinned, so uncertain).
  Up to four or eight lines, and prefetching the filter, changed nothing (pinned: 3.19, 3.22, 3.27, 3.29 s).
- Building nodes lazily gained only 5% in time, but a row of the last round now takes 16 bytes instead of 48.
- A third probe in the filter saved 1% of the bytes.

Serving is now about 45 ns a row, of which two thirds wait for the offset and the row.

## Fuller rounds

On 283 machines a packet cost about 150 us of a core and a byte about 5 ns, so a round costs 0.6 ms times G whatever it
carries. A batch used to be sized so that its largest inner round fitted, which left its first rounds nearly empty, and an
overflow ended it. Now each round's searches are divided into chunks for the next, depth first, with memory shares that
fall roughly with the square root of a round's size. A chunk that overflows is retried from the first search that lost
its rows.

| Starts, G, memory | Rounds before | Chunks | Batch size from the previous batch's bytes | Larger early shares; no round for a small remainder |
|---|--:|--:|--:|--:|
| 100,000 to 130,000, G = 8, 70 MiB | 784 | 522 | 510 | 486 |
| The same, G = 128, 512 MiB, 4-byte vertices | 127 | 72 | 66 (3 s time slice) | 60 (3 s) |
| 1M to 2M, G = 28, 170 MiB | | | 1,035 | 798 |
| 3M to 16M, G = 8, 70 MiB | | 9,471 | 3,369 | 2,954 |

## Fingerprints

With 4-byte vertices and many partitions the filter is useless, and a byte cost 11 to 12 ns on 80 one-core machines. An
outermost layer is only compared with the other side, so it needs about log2(other side) + 7 bits per edge. It now comes
as the low bits of its neighbors. The edges that match, about 1.3%, are read again by row and index. Those requests join
the next fetch, which removes the objection in the table below; only the end of a batch or a full queue costs a round.

Figures are from one process that counts the remote queries and answers. The **sample** is a fraction of every range of
starts from 3,000 on of `powerlaw-300m`. Larger graphs are emulated by padding the vertex count, which widens vertices and
keys but keeps the search. Every run had the cycle count and digest of the old code.

| A sixteenth of the starts | Before: queries, answers, MB | After (6fa0e26) | Change |
|---|---|---|--:|
| G = 8, 70 MiB, 16.7M vertices | 770, 1,419 | 676, 1,372 | -6% |
| G = 20, 512 MiB, padded to 167M | 978, 2,531 | 568, 2,276 | -19% |
| G = 250, 512 MiB, padded to 2.12e9 | 437, 4,223 | 402, 2,746 | -32% |

The commit also packs keys as bit fields and sizes chunks by their encoded bytes. Neither was measured alone; by arithmetic
the keys account for about 1 point at G = 8 and 2 at G = 250. Pinned to one core, CPU time rose by 11% at G = 8 and by 14% at
G = 250, which is 13 and 1.8 ns per byte saved. **At G = 8 that is no gain in time.** With the next section's change, a
pinned run at G = 160 took 26% more CPU time, or 3.7 ns per byte saved, and one at G = 1 took the same (4.50 and 4.51 s).

The scenario `nightly` on a quiet machine, two runs each: the search moved 55.6 and 55.0 GB before, and 52.3 and 52.1 GB
after. **The target of 45 GB is missed.** The jobs took 28.5 and 25.9 s, against 27.7 and 27.3 s.

The format was chosen by a cost model over the logged sizes of the sample's searches. It prices both outermost layers,
their filters and the exact reads, in MB:

| Bit counts | G = 8 | G = 20 | G = 250 |
|---|--:|--:|--:|
| Whole vertices | 1,748 | 2,825 | 3,694 |
| Whole bytes, per search | 1,678 | 2,319 | 2,587 |
| **Even, one for 1,000 consecutive searches** | 1,648 | 2,240 | 2,412 |
| Any, per search | 1,640 | 2,221 | 2,391 |

- **Wrong guess:** that each search needs a bit count of its own. One per query and a flag per key lose under 1%.
- The side that is fetched first cannot be extended after it came as fingerprints, so the worker must predict that it will
  not be. Requiring 0.7, 1 or 1.3 times the other side's walks changed the bytes by at most 0.5%; it is 1.
- Where many edges meet, reading them again costs more than fingerprints save. The worker measures that share as it goes,
  so only an attempt's first chunks can choose wrongly.
- **Wrong guess: that another rank order would scan less.** On `powerlaw-30m` at G = 160, in x out moves 6,185 MB, the
  harmonic mean of the degrees 6,768, and the best of three other formulas 6,141. See also `rank-order.md`.

## A reserve that follows the batch

At G = 160 and 250 MiB, half of the light starts took 1,962 rounds, whose fixed cost is about two thirds of that of their
bytes. Only 827 were last rounds, and those found 42 MB free: 64 MiB were set aside for completing the largest light start,
which most ranges do not have. The reserve now follows the largest search that the batch expects or has seen.

| Step (9a24d2d), each on top of the one before | Rounds | Last rounds |
|---|--:|--:|
| Fixed reserve | 1,962 | 827 |
| Reserve by expectation | 1,451 | 547 |
| Larger shares for the roots and the last three rounds (kept) | 1,359 | 543 |
| Instead, a larger share for the last round only | 1,404 | 459 |

A worker's peak resident size went from 133 to 193 of 250 MiB, and stayed at 69 of 70 MiB at G = 8. Nodes of 256 MiB then
peaked at up to 259 MiB, against 252 before both changes, until 42dff3d lowered their shares.

With both changes, the whole search of `powerlaw-300m` at G = 8 (one run each, side by side, unpinned) went from 44.9 to
42.5 GB of queries and answers, from 174,000 to 140,000 queries, and from 468 to 506 CPU seconds. A cluster moves about
10 GB more, of which about 6 GB load partitions and copy segments.

Not built: a pipeline in which every fetch serves all depths. I estimate a third of the rounds in a long attempt, but
filling it takes six, and a time slice at G = 160 has only about eight.

## What would cut the bytes further

These figures predate the fingerprints. All but the first three starts moved 42 GB at G = 8. In a sample of 397,000 searches, the side fetched last has 3.4 times
the edges of the other, and the bytes are: that side with its filters 46%, the other side 25%, inner layers 12%, keys 12%,
row lengths 4%. Most edges belong to searches whose smaller side has 500 to 30,000.

| Option | Bytes | Why it is not in |
|---|---|---|
| Out-rows on the even partitions and in-rows on the odd ones, so that a filter goes to G/2 of them | **Measured** in one process: 1,394 to 1,189 MB at G = 8, 1,740 to 1,494 at 16, 2,020 to 1,798 at 32; CPU time 6% to 27% higher, unpinned | The scan of heavy starts (`heavy-starts.md`) needs both rows of a vertex on one node, and saves more. The partition phase would move 1 GB more |
| Fingerprints in the last fetch only, with matching rows fetched again | Estimated from the sample: 3% to 5% fewer for 3-byte vertices; 17% for 4-byte ones at G = 250 | The extra round costs about as much in packets at that G. The design above replaced it |
| Row lengths in 4 bits | Estimated: 1% to 2% fewer | About 2 ns a row, which is what the bytes cost |
| Keys sorted and delta-coded per search and partition | Estimated: 4% fewer at G = 8, none at G = 250 | It does not persist at large G |
| Sorted, delta-coded sets per search and partition, without row lengths | Estimated: a quarter fewer | Sorting and coding would add about half to the CPU time, which is what the bytes cost on the VMs, and far more than on a real network |
| A cache of hot rows on every node | | A row is fetched 57 times on average, so at most twice per node, and hubs rank too low to be fetched often |
