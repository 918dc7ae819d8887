# Ranking: in-degree times out-degree stays

## Problem

Edges scanned on the search's last hop dominate the job's wire bytes, and they depend on the vertex order. A
better order would cost one or two more passes over the edges, which a gain of 5% would pay for.

## Options

Counters of a single-machine bidirectional search at k = 6, which extends its cheaper side first. They are
deterministic. Each cell is last-hop edges, then rows read.

| Order (descending) | `powerlaw-10m` | `powerlaw-30m` | `hub-50m` |
|---|--:|--:|--:|
| **in x out** | 6.100e8, 6.26e7 | 1.871e9, 1.893e8 | 6.767e8, 1.436e8 |
| Re-ranked once by the degrees toward higher ranks | 6.075e8, 6.23e7 | 1.863e9, 1.886e8 | 6.733e8, 1.432e8 |
| The same, three times, damped by half | 6.071e8, 6.23e7 | 1.862e9, 1.885e8 | 6.729e8, 1.432e8 |
| (in + 8) x (out + 8) | 6.126e8, 6.27e7 | 1.879e9, 1.897e8 | 6.693e8, 1.417e8 |
| Two-hop counts, forward times backward | 6.616e8, 6.59e7 | | |
| The same with the square roots of the neighbors' degrees | 6.155e8, 6.31e7 | 1.891e9, 1.910e8 | 8.247e8, 1.601e8 |
| in x out x (in + out)^0.5 | 6.125e8, 6.27e7 | | |
| Two-hop counts through higher ranks only, mixed with in x out | 6.081e8, 6.25e7 | | |

## Decision

No order gains more than 1.1% on any graph, or 0.5% on all, so the plain product stays. Two-hop counts were
expected to win, as a first step toward the eigenvector product, and lose by up to 22%.

The likely reason: a path among the ranks above the start branches by (sum of in x out over those ranks) /
edges. Removing the largest products first minimizes that sum at every rank. These graphs are random given their
degrees, so a graph with real communities could differ.

## Range plan

`search_plan.cc` uses the same branching factor. On `powerlaw-30m` with 1,024 ranges, sampled ranges 96 to 960
scanned between 2.6e6 and 0.9e6 last-hop edges and read 1.5e5 to 2.4e5 rows. The first two ranges, one vertex
each, scanned 1.3e7 and 1.0e7. That is even enough for a search that splits tasks at run time.

Its cycle estimate is 20 times too high on `powerlaw-300m`. The model assumes that a hub's neighbors are drawn
by degree, whereas that graph's largest hub has uniformly drawn neighbors. An estimate that can guard the disks
has to come from the search's own progress.
