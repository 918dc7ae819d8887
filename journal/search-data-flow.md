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

## Not tried yet: fingerprints

Of 16.7M starts, those after the first 3,000 cause 46 GB of rows and close only 4.6M cycles. For their last fetch the
server could send a sorted, delta-coded set of fingerprints (about 7 bits per edge), and send whole vertices only for
the fingerprints that the worker finds on its other side. That is about 11 bits per edge instead of 24, for a second
read of each row. Plain 16-bit fingerprints do not pay: with 300 to 3,000 vertices on the other side, 5% to 40% of
the rows would need a second fetch. Unlike the filter, fingerprints would also help at the full job's G.
