# SCC: contract a core first, then eliminate and color

The core is still found this way. Trimming, elimination and coloring were [replaced](scc-order-refinement.md).

## Problem

Trimming removes under 0.1% of the edges of `powerlaw-300m`, so the phase is pure overhead there and has to be
cheap. A byte on the wire costs 9 ns on the target machines, and a round 2 ms or more. The same code must also
finish chains of millions of vertices without gathering them.

Ingest leaves only in-edges. A textbook forward-backward search needs out-edges too: by calculation 7 bytes per
edge to transpose, then 3 for each traversal.

All figures below come from worker threads in one process with the real exchange layer, but no sockets and no
replication. The 32-core machine had a load average of 50 to 150, so CPU seconds vary by up to 1.5 times and
wall times mean little. Bytes and packets repeat closely. Every run's component count matched an independent
program, and for the named workloads so did the digest.

## The core without a transposition

A strongly connected set need not be maximal to be contracted. So the forward traversal runs on three sampled
in-edges per vertex, only those are transposed, and both traversals may stop whenever they like.

| Graph, 32 workers | Edges left after the core | Wire bytes | CPU seconds |
|---|--:|--:|--:|
| `powerlaw-30m` | 7,810 | 1.3e8 | 1.1 |
| `hub-50m` | 492,887 | 3.0e8 | 2.6 |
| `powerlaw-300m` | 78,603 | 1.37e9 (4.5 per edge) | 8.7 to 17.8, typically 11 |
| `chains-20m` | 16,078,489 | 1.9e9 | 18 to 24 |

With 170 MB a worker instead of 400, `powerlaw-300m` spills 85 MB in all and takes no more CPU time.

Rejected on paper: pulling with a replicated bitmap of reached vertices. It is the usual direction-optimizing
step, but every worker would hold and receive a bit per vertex of the whole graph, 262 MB on the full job.

## Wrong guesses: a ring of communities

Test graph: 100 random communities of 300,000 edges, joined into a ring by paths of 13 edges; 16 workers, so 16
hubs.

| Version | Wire bytes | CPU seconds |
|---|--:|--:|
| Stop after 40 sparse rounds in total | 1.25e10 | 49 |
| Rounds earn credit by their labels | 2.6e9 | 8.2 |
| ... and a traversal from the proxies over all residual edges | 6.0e8 | 3.9 |

The first version stopped before the hubs' regions met, and coloring then had to go round the ring. The second
showed another mistake: the one edge that enters a community ends at a vertex of high in-degree and is almost
never sampled, so a community without a hub of its own stays outside the core (27M of 30M edges). Coloring costs
about ten times the bytes of a single-source traversal, hence the extra step.

## Deep graphs

Options considered:

- Contracting edges that lie on 2-cycles, or balls around random centers: handles two-way structures, but not
  one-way rings of some width or acyclic ladders, and merges rows without a bound known in advance.
- Vertex elimination with shortcuts: handles every graph of small treewidth, and its growth can be counted
  exactly before a step. Chosen; neither contraction was built.

Gathering disabled, 16 workers. Packets per pair of workers is close to the number of rounds and reductions.
Except for `band` and the two-way grid, these were measured before the credit rule above.

| Graph | Elimination steps | Colorings given up | Packets per pair | CPU seconds |
|---|--:|--:|--:|--:|
| Ring, 4M vertices | 32 | 0 | 340 | 5.8 |
| Two-way chain, 4M | 32 | 0 | 354 | 5.3 |
| Two-way ladder, 2 x 2M | 49 | 0 | 520 | 14 |
| Chain of 100,000 10-cliques | 67 | 1 | 1,204 | 11 |
| `band`: one-way ring, 8 x 250,000 | 149 | 3 | 5,627 | 30 |
| Two-way grid, 1,000 x 1,000 | 6 | 2 | 2,173 | 13 |
| Acyclic grid, 1,000 x 1,000 | 58 | 2 | 1,586 | 15 |
| Random acyclic graph, 30M edges | 2 | 0 | 208 | 7.0 |
| 200 separate communities, 30M edges | 0 | 0 | 138 | 8.9 |

The credit rule cost `band` rounds (3,075 packets per pair before) and saved the grid one coloring (33 CPU
seconds before).

## Left on the table

- On `chains-20m` elimination shrinks the edges by a third per step at first, then by only 14%. The likely cause is that
  a surviving vertex collects an edge from each of the 32 proxies. Redirecting them to its own worker's proxy
  should cut the 15 steps to about 9.
- Skipping the rebuild after a trim that removes under 1/16 of the edges took `chains-20m` from 2.2e9 to 1.9e9
  bytes. That is in.
- With 1,000 workers, `powerlaw-30m` sends 8 packets per pair of workers and takes 120 CPU seconds, against 1.1
  with 32. Thread wake-ups lead a profile at 500 workers: a small graph should not use many.

## Do the tests see the subtle parts?

Four planted bugs each failed the unit tests: keeping unexpanded vertices in the core (8 tests), trusting hubs
that do not reach each other (13), finishing the core from traversals that had not converged (1), and
eliminating adjacent vertices of equal priority (12).

## Sorted sets, and half the memory

`regional-3b` sent 4.0 bytes per edge in this phase on 32 machines and 4.3 on 12, and did not fit 14 machines of 3400 MiB. The
shared bitmap of reached vertices also grew with the whole graph, so the largest jobs went without it.

| Part | Before, bytes per edge | Now | Floor | Change |
|---|--:|--:|--:|---|
| Labels of both traversals | 2.2 | 1.0 | 0.7 | Sorted, distinct and packed as differences. They name no pivot once all pivots reach each other |
| The sample | 1.2 | 0.6 | 0.55 | Its targets ascend |
| Second copy of the table | 0.35 | 0.35 | 0.3 | |
| Second copy of the component IDs | 0.2 | 0 | 0 | Runs |

The parts are calculated. Measured totals: 2.0 and 2.1 on those machines, where the phase went from 11.1 and 14.1 s to 8.2 s in
single runs (the transport changed too), and 3.2 to 1.75 for `powerlaw-300m` on 32 local nodes. **The local time hardly changed:** 0.92 and 0.94 s
against 0.75 and 0.89 on a loaded machine, where the aim was 0.4. Its user time is 25 ns an edge, or 0.24 s: 5 to load, 5
for the sample, 11 to traverse and 4 for the table. The rest is the kernel, and waits at the rounds' ends.
On two nodes of 16 threads it takes 0.7 to 1.3 s, against 1.2 for c945caa.

Not built: a filter of the vertices that are still unreached, once they are few. It would save an estimated 0.05 s locally, and nothing
at the full size.

The minimum memory had assumed that every edge reaches the order refinement, which holds it twice. Now only the edges
outside the core must fit twice, and that is checked after the core. For `regional-3b` on 14 machines the minimum falls from 3.39 to 2.2 GB,
of 3.26. `regional-330m` passed the phase on 14 local nodes with a tenth of that work memory (394 MiB), at a peak RSS of 330 MiB.
The whole job at k = 3 completed there too, at 364 MiB.

`chains-20m` was slower than in c945caa, but mostly not in this phase. In two alternating runs on 32 nodes the phase took 1.86 and 2.35 s
against 1.68 and 2.06, with 27 CPU seconds against 29; the partition phase took 0.8 s against 0.3.
