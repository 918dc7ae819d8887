# SCC: refine a topological order, in place of trimming, elimination and coloring

## Problem

After the core ([scc-method](scc-method.md)), the rest was trimmed, shrunk by vertex elimination and colored. Elimination
needs low degrees, and coloring takes as many rounds as the graph is deep. A graph that is both deep and of degree 5 to 10,
such as a chain of dense components or a band, defeated both.

A prototype on emulated workers sorted the edges by an approximate topological order, and took 1.7 CPU seconds on a chain of
10,000 components of 100 vertices, and 3.1 on a band of 1M vertices. It had tried and rejected undirected BFS clusters, which
eight hubs defeat, and longest-path depth or preorder as the order, which did not converge.

Unless stated, figures are CPU seconds of the whole phase, with shuffled IDs, worker threads in one process and the real
exchange, but no sockets. They are single runs. The 32-core machine had a load average of 100 to 280, so only runs made
side by side are compared, and equal runs differed by up to 1.4 times.

## What changed from the prototype

It kept each vertex's state at a fixed owner, and a hash table with about 50 bytes for every endpoint of a worker's edges. In a
random order that is one entry per edge, against a budget of 10 bytes.

- **A vertex is its position.** Each iteration renumbers the graph twice, so state is in flat arrays, a subtraction tells
  whether a neighbor is local, and later iterations read little remotely. The phase's minimum memory did not change.
- **No divided rows.** Contracting half of a large component sends a quarter of its edges to one vertex. The prototype divided
  such a row among workers, which every step had to know. Now the in-edges stay where they are, behind one member per worker
  whose only out-edge leads to the representative.
- **Cuts at every position**, not only between workers, and one root per worker, because Tarjan's algorithm finds the other cycles.

## Wrong guess: elimination must stay

Alone, the prototype took 31 s on `chains-20m`, so the plan was to replace only coloring.

| Graph, workers | Trim, eliminate, refine | Trim, refine | Refine alone |
|---|--:|--:|--:|
| Chain of components, 1M vertices, 6 | 3.5 | 2.1 | 1.6 |
| Band, 1M, 6 | 3.2 | 3.2 | 3.1 |
| Band with 8 hubs, 1M, 6 | 8.1 | 7.4 | 6.9 |
| Randomly oriented grid, 1M, 6 | 1.5 | 1.4 | 1.4 |
| 8 separate communities, 1M, 6 | 3.4 | 2.3 | 3.3 |
| Path with a long edge from every vertex, 1M, 6 | 6.5 | 9.1 | 8.1 |
| Random acyclic graph, 2M, 16 | 5.0 | | 5.3 |
| `chains-20m`, 32 | 21.2 | 26.9 | 22.1 |

The last column was run later, and also drops the edges from the core to vertices that cannot reach it: as hubs, the proxies had
cost `chains-20m` three more iterations. Elimination wins clearly on one shape, and trimming needs the out-edges, which cost two
transpositions. Both went, with the second traversal from the core. That also made [checkpoints](scc-recovery.md) simple, because
eliminated vertices needed a history of their rows.

## Single changes

| Change | Graph | Before | After |
|---|---|--:|--:|
| Prefetch rows in the sample sort | `chains-20m` | 24.6 | 22.4 |
| Merge the senders' runs, so that a range is sorted; and finish the eighth of the links with the highest priority first. Measured together | `chains-20m`; band, 2M | 17.6; 3.6 | 13.4; 3.2 |
| Share a bitmap of the vertices reached backward | `powerlaw-300m`, 32 workers | 14.6, 1,289 MiB | 14.8, 708 MiB |
| Prefetch its bits two rows ahead | The same | 14.8 | 11.9 |

Two thirds of the search's time were cache misses in that bitmap, although it has only 2 MB. Replacing a branch-free compaction
by a bit mask, on the guess that dependent stores were the cause, gained nothing. The bitmap grows with the whole graph, so a
job on hundreds of machines does not use it. On `powerlaw-30m` the core now leaves 37 edges instead of 7,810.

## Whole jobs

All at k = 2 on local nodes of 1 thread and 512 MiB. On 6 nodes, the chain of components takes 4.7 CPU seconds and the band 3.0;
ten times the size takes 41.1 and 30.2. On 32 nodes, alternating with the previous release, with equal component digests:

| Graph | Version | Seconds in the phase, before | After | GB before | After |
|---|---|---|---|--:|--:|
| `powerlaw-300m` | Before ranges were sorted | 2.2, 1.8, 2.3 | 2.5, 2.1, 1.9 | 1.57 | 0.97 |
| | Final | 2.1, 1.5, 1.3 | 1.6, 1.5, 1.4 | 1.57 | 0.97 |
| `chains-20m` | Before ranges were sorted | 5.0, 5.1, 4.2 | 8.3, 8.6, 7.5 | 2.72 | 2.61 |
| | Final | 4.7, 3.7, 3.5 | 6.1, 4.9, 5.0 | 2.72 | 2.40 |

The load average was about 200 to 360, so these times mostly count rounds. No idle machine was measured.

## Left on the table

- Pointer jumping takes two rounds a jump, and most of the rounds on `chains-20m`: 138,000 packets against 80,000 with elimination.
  Where a round is expensive, as on an oversubscribed machine, that graph takes less CPU time but more wall time than before.
- The search around one long ring passes through its workers one after the other.
- Deep graphs with hubs take 10 to 20 iterations.

## Whole jobs on deep graphs

Whole jobs with `--max-length 2`, on `cluster start --nodes 6 --threads 1 --node-memory 512MiB` on a busy 32-core AMD EPYC, one run each:

| Graph | Vertices, edges | CPU seconds | With shuffled IDs | Ten times the size, shuffled |
|---|---|--:|--:|--:|
| Chain of components of 100 vertices | 1M, 5M | 5.0 | 4.7 | 41.1 |
| Acyclic band: edges to 10 of the next 99 vertices | 1M, 10M | 3.6 | 3.0 | 30.2 |
