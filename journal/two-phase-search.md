# The strategy dfs in two phases

## Problem

On 131 machines the search of `dfs` left the cores 42% idle, spent a third of their time on moving bytes in packets of 18 KB, and lost every
running attempt when ten machines lost power. A prototype that only counted had shown that a search of each partition's own subgraph, plus a
search of the remaining cycles that omits the outermost rows of walks that stay at home, sends 0.57 times the keys at G = 131. It had not timed anything.

## Design

| Question | Chosen | Rejected, by reasoning unless a figure is given |
|---|---|---|
| What a phase is | A property of a task, defined by the ranks of a cycle alone. Any range may be divided by phase or not, and `join` can run a crossing task | A stage of the job, which would need a stored format, and a rule for jobs that change their strategy |
| The local phase | The unchanged kernel and path search on a view of one partition, whose reader drops foreign neighbors and divides by G | A copy of the subgraph: 56% more row memory. A filter in the kernel: its bitmaps, sort keys and slices would still be sized for the whole graph |
| The omitted edge | The other side *requests* the omitted row, which the home then reads as usual. Two more supersteps | The prototype's return edge, which meets the home walk one vertex earlier. It moves the cut of a cycle, so slices would mean something else, and sending both ends of each edge costs about 10% more bytes |
| Keeping local cycles out | Step 4 runs once for each *exit*, the first position with a foreign vertex, on filtered edges. Steps 1 to 3 may keep too much | A flag on each entry of a block, which the format does not have |
| Who joins | The home. Unblocked edges go straight to it, which saves three supersteps and makes each worker's result independent | The meeting vertex's owner, as in one phase. About 2% of the cycles cross, so gathering them is affordable |
| A lost node | The other workers return their finished batches, and their remaining start vertices as children | Short attempts: each pays eleven supersteps to fill and drain |

## Measurements

One cell in one process, without sockets, on a lift of a power-law graph with 18 edges per vertex, a quarter of them cut. The ranks are an
interval of light start vertices. The machine had a load of 100 to 170, under which CPU times varied by a third, so only the counts are firm.
In every comparison the counts and digests of the two phases added up to those of one phase.

| G = 61, 100,000 vertices a partition, indexes 2,000 to 3,000 | MB | Edges read, millions |
|---|--:|--:|
| One phase | 373 | 612 |
| Crossing phase, first version | 257 | 749 |
| With the index of edges, one search for all depths and a rank limit per copy | 221 | 327 |

| Step | What it showed |
|---|---|
| A Bloom filter per neighbor partition instead of an index of edges, at 12% of the row memory. A hit read the whole row | **Wrong guess:** that this would do. At G = 31 the hits read 1,412M edges, against 714M in the outermost layers, and at G = 131 293M against 420M. Flags for rows with a detour read another 386M and 94M. The index reads only the matching edges, for about 4.5 bytes each and the filter |
| One search per forward depth, as in one phase | A batch has one home, so its runs are short: 11 keys at G = 131 with 42,000 vertices a partition, at about 400 ns a run. Aligning the depths at their outermost layers makes one search of three: 9.9M runs became 4.5M, and 327 MB 292 |
| A batch of one home spans G times as many ranks as a batch of all homes | All its rows were read from the batch's lowest start vertex on. That cost 28% more edges on an octave of ranks, and on a small uniform graph the whole gain in bytes. Each copy of the graph now has its own limit: 0.96 times the bytes of one phase became 0.60 there |
| Keys per worker, relative to its edges: 40, 160, 640 | 247, 221 and 225 MB. Chance meetings cost more here than in one phase, because they also request rows. 256 is used |
| The first rows omitted too | Lost cycles of vertex 0, whose in-edges the rows cannot tell from padding. The brute-force test found it |

At G = 31 the two phases sent 0.74 times the bytes and computed about a sixth longer. So the plan requires that a vertex has at most 0.1 edges to any one other partition.

At a load of about 45, on the indexes 2,000 to 4,000 at G = 61, one phase took 18.5 CPU seconds and 618 MB. The crossing phase took 12.8 s and 378 MB, and the
local phase 3.8 s. So the bytes fall 1.63 times, but the CPU time of light start vertices only by a tenth. The local phase has 96% of their cycles. The
index took 36% of the memory of rows with 4-byte vertices, and 24 ns per edge to build.

## Whole jobs

Eight local nodes of one thread and 256 MiB, `--strategy dfs --partitions 8`, on generated graphs of eight communities. These are single runs at a load of 40 to 90,
with equal counts and digests. The newer program also has other changes to the scheduler and the output. CPU seconds are those of the whole job.

| Graph | k | 81018a6: search, CPU, s | Two phases: search, CPU, s | Peak RSS, MiB |
|---|--:|---|---|---|
| 20M edges, mixing 0.03 | 6 | 10.9, 53.5 | 5.2, 36.6 | 169, 121 |
| The same | 4 | 1.2, 9.3 | 0.7, 9.3 | 106, 117 |
| 12M edges, mixing 0.02, reciprocity 0.1, a hub with 200,000 out-edges | 5 | 3.5, 17.5 | 1.6, 12.8 | 107, 99 |
| 3M edges, mixing 0.05 | 8 | 1.6, 6.3 | 1.0, 5.6 | 59, 57 |

After SIGKILL of one of eight nodes, the seven other workers of a cell returned their finished batches within 5 ms, and the job was exact.

## On 131 machines: fewer bytes, but no faster

`regional-4b` on 131 machines of 2 cores and 4 GB, one exact run each on the same machines. 7a19867 did not run at G = 131 there.

| Program | Strategy | Search, s | GB | Mean packet, KB | User; idle, percent |
|---|---|--:|--:|--:|---|
| 7a19867 | `dfs`, G = 63 | 62.0 | 199 | 13 | 25; 51 |
| 1ce307a | `dfs` in two phases, G = 131 | 79.4 | 134 | 7 | 21; 56 |
| 1ce307a | `join`, G = 32 | 34.6 | | 30 | |

**The targets of twice the speed and packets of 35 KB are missed.**

- **Wrong guess:** that the local phase would fill the waits. Nothing paces it, so it ran first: the cores were 15 to 18% idle for 6 s, and about 60% idle for the last 70.
- **Wrong guess:** that supersteps without outermost layers would cost little. The search sent about 250,000 packets a second throughout, whether it moved 0.5 or 2.7 GB a second.
- The bytes come in waves of about 10 s, which suggests that the cells run in step, and that an attempt takes that long. It has under 2 CPU seconds per worker, and by calculation two or three
  of its 13 supersteps are full. Supersteps were not logged.
- No node was saturated. Over 53 s of the crossing phase the busiest was 31% idle and the median 60%. Two slow nodes were excluded, and seeds ran few workers.
- Each index took 91 MB of the planned 113, and was ready 2 to 4 s into the search. Some 25 were built later, on further replicas, while their cells waited.

[cell-waits.md](cell-waits.md) continues from here. So the time is in the barriers, not in bytes or computing. A cell should keep its pipeline full across ranges, and a worker should be able to run a superstep ahead of its slowest peer.

## Failed, or not done

- **Small ranges.** A batch has one home and one range. With 99M edges at G = 131 and 16 ranges, a run had about three keys, a fifth of the time went to `malloc`, and the
  job did not end in 150 s on the busy machine. That was before the depths shared a search. The planner now leaves about 100,000 edges per home and worker in each range,
  if the cells still have a range each. Several homes in one search, each in its own copies of the graph, would remove this limit.
- **Interleaving 32 binary searches** in the index gained nothing: 1,155 samples against 1,232. The bucket of a hub sets the number of steps for its whole group.
- **Fingerprints for the last level** were not built. The return step needs the vertex of each outermost key, and a smaller key space has the same effect
  on the bits; the row above with 40 keys per edge shows that its chance meetings cost more than it saves.
- **Two phases for `join`** were not built. Its remote rows are those of departed walks, which the crossing phase still reads.
- **A replica builds its index in its first attempt**, while its cell waits: by calculation 0.7 s for 30M edges and 7 s for 290M. The local phase fills that at the start of
  a search. A replica that joins later should build it while it loads.
- **Supersteps are still in lockstep.** Only other cells and the local phase, which is about a quarter of the CPU time, fill a cell's waits.
