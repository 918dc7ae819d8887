# Jobs that fail for memory

## Problem

Ingest fixes one shard per compute slot of the nodes that are up, and all workers get equal memory. `hub-50m` fit 6 nodes of
256 MiB, but not after one of them had missed ingest (five larger shards), nor 9 nodes of 320 MiB with 3 threads (the hub's shard
got a third of a node).

## Options

| Option | Outcome |
|---|---|
| Count the nodes that are down, too | Not built. It fixes neither the threads nor nodes added before `resume`, and halves every share during the outage |
| Shares in proportion to the shards | Not built. It does not fix the outage, and a hub's piece is known only inside the partition phase |
| Always one shard per node | Not built. Every job's first three phases would use one core per node |
| One shard per node after a failure | Chosen. Whether that plan fits depends on neither threads nor history, and a job that fits at once pays nothing |

It reuses recomputation, so the job's phase never goes backward and the component digest is compared before the swap.

| `hub-50m`, one run each | First failure | Result |
|---|---|---|
| 9 nodes, 320 MiB, 3 threads | Partition needs 72.9 MB of 66.9 | Exact; 3.0 s in the partition phase, with the repetition |
| 6 nodes, 256 MiB, one killed for 1 s in ingest | SCC needs 184 MB of 168 | Exact; 1.8 s in the SCC phase, with the repetition |

## The figure in a refusal

Each phase used to name the bytes of one worker, and a user who supplied them could be refused by the next phase. The coordinator
now takes the maximum over all phases, for a shard with two hubs that are adjacent to every account. Before ingest it must assume
two new accounts per row: `hub-50m` on 6 nodes of 128 or 176 MiB is told 3822 MiB, which works, although 256 is enough.
Extrapolating the failed worker's dictionary would be closer, but is no bound, because accounts without an out-edge arrive last.

Still not monotone: a node with less memory than the others lowers every share, and the hundredth node takes the seeds out of work.

## When it cannot help

An SCC worker takes any number of shards, so more shards only even out the nodes' shares. `regional-3b` on 14 machines repeated ingest
for 124 s to no effect. A job in that phase is now resharded only if its shard count is no multiple of the node count, and
an even share meets the phase's minimum.
