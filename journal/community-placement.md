# Placement by community: cluster a sample, validate it, then extend

## Problem

With `rank mod G` a search reads (G - 1) / G of its rows from other partitions. A shared-memory prototype of synchronous,
size-limited label propagation took that share from 0.91 to 0.44 on `regional-330m` (G = 11) in three rounds, from 0.875 to 0.55 on
SNAP `twitter_combined`, and only to 0.855 on `powerlaw-30m`. The product has three more constraints. A graph without communities
may lose at most 3% of the job. The result must be reproducible. And dense ranks need exactly equal vertex counts in all partitions.

Unless stated, figures are single runs of the real stages in one process, on `roundtrip generate` graphs of 560,000 accounts and 10M
transfers, with G = 8 and a mixing of 0.25. No placement cuts 0.875 of the edges, and the planted one 0.22. The machine had a load
average of 100 to 250 on 32 cores, so CPU times are high and only comparable with each other.

## Recognizing a graph without communities

A round over all edges cost 13 to 18 ns an edge, and at least two are needed to see anything. So the first rounds run on the edges
from the largest senders to the largest receivers: 1 ns of user time per edge of the graph, and 0.055 bytes.

Agreement between voting neighbors proves nothing, because the votes produce it. One link in eight is therefore held out, and
compared with a random pairing of the same links:

| Graph | Agreement / chance after round 2 | After round 3 |
|---|---|---|
| `powerlaw-10m` | 0.104 / 0.098 | 0.109 / 0.115 |
| No communities, correlation 1, reciprocity 0.3 | 0.053 / 0.053 | 0.073 / 0.080 |
| `regional-13m` | 0.201 / 0.032 | 0.538 / 0.068 |
| 2 communities | 0.060 / 0.043 | 0.097 / 0.069 |
| 8 communities, exponent 2.1 | 0.043 / 0.037 | 0.074 / 0.050 |

The threshold is a ratio of 1.08, from round 2 on.

## Label propagation alone is not enough

The directions alternate, because the sample is nearly bipartite. With one partition as the size limit, the regional graphs were
solved, but elsewhere the rounds stalled. With a limit below a community's size, its labels never merge.

| Cut edges | Limit 1/G, 12 rounds | Limit 1/(16 G), then Louvain on the labels | Limit 1/24, Louvain, Boyer-Moore votes |
|---|--:|--:|--:|
| `regional-13m`, G = 13 (planted: 0.25) | 0.265 | 0.265 | 0.271 |
| `regional-13m`, G = 8 | 0.408 | 0.394 | 0.403 |
| Mixing 0.5 (planted: 0.44) | 0.658 | 0.461 | 0.532 |
| Mean degree 4 | 0.493 | 0.328 | 0.359 |
| Exponent 2.1 | 0.578 | 0.555 | 0.635 |
| Exponent 3.5 | 0.219 | 0.219 | 0.219 |
| 20,000 communities | 0.302 | 0.287 | 0.293 |
| 2 communities, G = 32 (planted: 0.945) | not found | 0.946 | 0.946 |
| Exponent 50; mixing 0.7 | not found | not found | not found |

The first two columns ran without the early stop. The second has the best cuts, but its tight limit makes labels oscillate: two
communities at G = 32 agreed *less* often than by chance (0.0032 / 0.0038), so the early stop would have missed them. The limit is
now a constant, 1/32. After merging, the held-out links are no longer independent: a random regular graph showed a modularity of 0.07
to 0.1. That is why the decision to go on is made before the merge.

## The rounds over all edges

Merged labels take 4 bits for up to 15 communities, so a round sends 0.51 bytes an edge instead of 4. Lists of 16 votes cost 13 to
18 ns an edge, and a weighted Boyer-Moore vote 8 to 10, for the worse cuts of the last column. Carrying each vertex's lead into the
next round followed; with it, and the final limit and threshold, the cuts are 0.259 on `regional-13m`, 0.489 at a mixing of 0.5
and 0.502 at an exponent of 2.1. Two rounds
gave 0.229 on a graph of 60M edges for which three with vote lists gave 0.221.

## Packing

Largest-first packing of whole communities, as in the prototype, left 13 regions in 8 partitions at 1.23 times the mean. The packer
instead keeps the running sums of degrees and of degree products near that of the vertices, and cuts a community when it must. The
largest partition's memory was 1.00 to 1.02 times the mean on `regional-13m`, and 1.01 to 1.07 with Zipf sizes, one community of half
the graph and density ratios of 4 and 16 (G = 8 and 32). Without placement, hubs alone give 1.02. The price is the cut: 0.66 to 0.70
on those graphs at G = 8, because the largest community has to share its partitions with those of other densities.

## Lowering the cut

The search sends about 170 bytes per edge of the graph if every row is remote, and the whole partition phase 16 to 20. So a hundredth of
the edges cut is worth about 2 bytes, more than any remaining change of an encoding. Single runs of whole jobs, whose shard counts differ
from those above:

| Change | Graph | G | Cut before | After |
|---|---|--:|--:|--:|
| Partitions may be 11% larger, so that communities stay whole | `regional-330m` | 6 | 0.357 | 0.260 |
| Weakly tied labels join only up to half a partition | 131 communities, 100M transfers | 131 | 0.515 | 0.251 |
| Rounds on all edges until under 3% of the edges' ends change | Mean degree 4; 9 rounds | 8 | 0.314 | 0.247 |
| The same | Mixing 0.5; 6 rounds | 8 | 0.487 | 0.446 |
| The limits on degrees and products widen with the slack | Exponent 2.1 | 8 | 0.465 | 0.333 |
| The last three together | Zipf sizes, density ratio 4, 60M transfers | 8 | 0.651 | 0.635 |

**Slack.** Ranks still need equal vertex counts, but the ranking already fills short partitions with the vertices of the lowest degrees.
Moving a twelfth of the vertices that way costs about 0.03; cutting regions at random cost 0.13.

**The partition count** is chosen after the communities' sizes are known. A stage packs them for each candidate and predicts the cut: 0.616
for a measured 0.614, and 0.533 for 0.515. The planner had also demanded three replicas of every partition, or room for two partitions on a
node, and so took G = 16 for the 11 regions on 32 nodes of 512 MiB. It now takes 11: the partition phase and `join` with `--count-only` sent
5.6 + 34.6 GB. With the later changes to the search, and stored output, they sent 5.7 + 28.1.

**The Louvain method joined 43 pairs of the 131 communities.** Two of 131 equal communities gain modularity from a tie of 0.8% of their
degree, which a few wrongly labelled vertices supply. A fixed resolution parameter would also keep the labels of one large community apart.
The rule now compares a tie with the label's edges to itself, which is independent of the scale.

**Wrong first rule for the rounds:** to end one round after the changes fell below 3%. Easy graphs change 13 to 15% in the second round and
1% in the third, so all of them paid for a fourth. Now the third and every later round sends nothing, and a short stage sends its labels if
another round follows.

**Clustering did not pay on `chains-20m`.** Its paths agree more often than by chance, but the cut fell only from 0.750 to 0.742, and the phase
took 1.9 s instead of 0.6. Graphs with fewer than 2.5 edges per vertex are no longer clustered.

With Zipf sizes on 32 nodes at G = 8, the busiest node had 1.12 times the mean search CPU time with `join` and 1.39 with `dfs`; on 8 nodes at
G = 4, 1.07 and 1.11.

A layout records the label count and the slack, and one without them is recomputed by the first rules. Tests pin the checksums of both.

## Not built

- Unequal vertex counts per partition. They would keep more of such graphs together, but need gaps in the ranks or a second owner function.
- Communities without hubs. Their labels freeze in clusters too small for a bounded sample of label pairs; that needs several levels
  of distributed coarsening.

## The cut edges of the final method

| Graph | G | Cut edges without placement | With it |
|---|--:|--:|--:|
| 8 equal communities, `--mixing 0.25` | 8 | 0.875 | 0.220 |
| The same with `--mixing 0.5` | 8 | 0.875 | 0.446 |
| The same with `--exponent 2.1` | 8 | 0.875 | 0.333 |
| 1,000 equal communities | 8 | 0.875 | 0.250 |
| 131 equal communities, 100 million transfers | 131 | 0.992 | 0.251 |
| `--communities 30 --community-skew 1 --largest-community 0.5 --density-ratio 4`, 60 million transfers | 8 | 0.875 | 0.635 |
| `regional-330m`, with 11 regions | 6 | 0.833 | 0.260 |

The other graphs are from `roundtrip generate`, with 18 transfers per account and, unless stated, 10 million transfers.

Its thresholds are the named constants of `src/partition/stage_sequence.cc` and `community_packing.cc`.
