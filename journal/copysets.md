# Copysets

## Problem

A blob was committed on its writer and the next node in a ring sorted by machine name, and got a third copy only after its job. Two neighbors that
were destroyed during a search took committed segments with them, and the job blocked the queue. By calculation, 20 random losses among 400 machines
hit one of the 400 pairs 60% of the time. Neighbors by name also share a rack in practice, and three seeds with consecutive addresses held every
copy of some blobs, so a restore of their directories lost newer jobs.

Twenty losses of 400 contain a given triple with probability 1.08e-4. A target of 5% therefore allows about 470 distinct sets of holders, over
all blobs, including those that repair makes.

## Options

The figures of the rejected options are calculated; they were not built.

| Option | Sets | Why not |
|---|--:|---|
| Three random nodes per blob | One per blob | Certain loss |
| The writer and its two successors on a hash ring | 400, 4.2% | No margin, and two adjacent losses put 1.67 times the mean on a node |
| Points t, t + 1/3 and t + 2/3 on a circle of the sorted nodes | 133 if three divides the count, else 400 | Balanced also for unequal zones, but one join shifts most sets |
| Disjoint triples, with one fixed substitute per node | 133, and no more after a loss | The substitute gets twice the mean |
| Triples stored in the nodes' records | 133 | Stable across failovers, but needs a stored format, and nodes that join in address order get poor partners |
| **Disjoint triples in a table, four substitutes per cell** | 133, plus three per lost node | Chosen |

The table is a pure function of the addresses and domains, so a new coordinator computes the same one unless members have changed. Within an epoch
it is patched. A failover after a change adds one table's worth of sets to those in use, about 1.4 percentage points while jobs of both exist.
Storing the table would remove that.

A short column is treated as a run of vacant cells. Mapping its nodes to two rows each was the first idea, but gives those nodes 5/3 of the mean.
Zones of 16, 7 and 7 nodes cannot do better than 1.43, since each zone needs a copy of everything.

## Results

`loss_probability_test.cc`, with the real `Placement`, `SegmentPlacer` and `Repairer`: 400 machines, of which three seeds get no work, 131
partitions, and 32 segments per node. The probability is the union bound over the distinct sets.

| State | Sets | 4 lost | 20 lost | Fullest node / mean |
|---|--:|--:|--:|--:|
| One job | 146 | 0.0055% | 1.57% | 1.19 |
| 20 losses, each repaired; half of them decommissioned | 206 | 0.0091% | 2.59% | 1.32 |
| The same, and a second job | 206 | 0.0091% | 2.59% | 1.33 |
| 40 consecutive losses, repaired | 299 | 0.0155% | 4.42% | 1.35 |
| Five jobs, with 20 machines replaced at new addresses between them | 230 | 0.0087% | 2.48% | 1.25 |
| 20 labelled racks | 146 | 0.0055% | 1.57% | 1.19 |
| One of them lost and repaired | 206 | 0.0091% | 2.59% | 1.28 |
| Three labelled zones | 136 | 0.0051% | 1.46% | 1.10 |
| 20 losses in them, each repaired | 190 | 0.0084% | 2.39% | 1.44 |

After losses, the further 4 or 20 are drawn from the nodes that remain. The time that the third copy costs has not been measured.

## Further decisions

- **Pieces get three copies too.** With two, a loss between the partition phase's commit and the end of loading, or just after the job, takes a
  partition or the ranks with it. The third holder is a node that must load the piece anyway if the partition has three replicas.
- **Shards, component IDs and SCC checkpoints keep two.** They can be computed again, and their third copy would be on the critical path.
- **One machine counts its nodes as domains**, as it already did for two copies. A local cluster then behaves like a real one, at half more disk.
- **Partitions do not use the rows.** If a partition's hosts were a row, their loss would take that row's segments along, and partial results
  must stay readable in exactly that case. They use the diagonals.
- **The writer knows the domains.** With three zones, a list of one candidate per domain has no spare, so a slow holder would be awaited or skipped.
- **A down node's third copy is replaced after 10 s instead of 60.** Its blobs used to be repaired at once, since they had one copy left. A reboot takes
  longer than either delay, so the long one saved little.
- A minimum distance of a tenth of the cluster rejected some hosts of a partition with four replicas, whose diagonals are a ninth apart less one row.
  A sixteenth accepts them, and is still more than a rack of 20 among 400.

## Surplus copies and strays

A write that replaces a slow holder leaves its copyset. A node that is slow for a whole job adds about eight sets, but scattered delays over all nodes could
add thousands, and the simulation has none. The removal of surplus copies already asks each remaining holder to confirm its copy, and that command fetches a
missing one, so the same step moves such a blob back after its job. Until then the risk is higher than the table says.

The first draft dropped a copy from the catalog when it sent the deletion. Repair could then have chosen that node again, got an immediate success, and let a
decommissioning rest on a copy that was about to go. The copy now stays in the catalog, marked, until the node has answered. `copy_evidence.pml` has that case.
A deletion that a node has accepted from an earlier coordinator but not yet executed is outside the model; it can leave two copies, which repair restores.

## Thresholds

| Case | Rule |
|---|---|
| A domain has over a third of the nodes | It is a column by itself |
| A node joins | It takes a vacant position or a new row, and the other rows stay. A rebuilt table moves no stored blob |
| Little free space | A node is only a spare if it has less than both 16 MiB and half of the largest blob that two domains could store. Once a write of the job has failed for lack of space, the node's memory, up to 4 GiB, replaces the 16 MiB |
| A repair fails | It is repeated after 0.5 to 30 s, on another node if there is one. Each overdue copy doubles the blob's deadline, and a node with four overdue copies gets no further one |
| No intact copy | A piece is written from memory. Otherwise repair reads from the nodes that have damaged copies of that job |
| Surplus copies | They are removed only after no node has come or gone for 10 s. With 64 or more nodes, the same step returns a blob to its copyset if two members hold it |
