# Choosing the strategy, the partition count and the nodes

## The link rate

Two runs of `regional-4b` on the same 131 machines got different strategies, because the planner rated the links at 73 and at 47 MB/s. The rate was the bytes of a phase divided by the time in
which the cores were idle. That time is mostly waiting for other nodes, and the second run had lost two machines. The same links carried over 200 MB/s in the search.

The rate is now the median of the nodes' peak receive rates, stored with the phase's cost so that a new coordinator repeats the plan. A fault or a barrier cannot lower a peak, and a capped link shows its cap.
The rate no longer stands for idle time only, so the times of computing and of sending overlap, as they already did in the choice of the partition count. By calculation, for `regional-330m` on 22 x 2 with cores of speed 0.5:

| Links | `join`: estimated, measured earlier | `dfs` | Choice now | Before |
|---|---|---|---|---|
| Uncapped, taken as 200 MB/s | 18, 22.0 | 29, 24.5 | `join` | `dfs` |
| 320 Mbit/s | 37, 41.6 | 33, 33.5 | `dfs` | `dfs` |

## Faults

Every task needs every partition, so the search stops while one has no replica in memory. If 10 of 128 nodes fail, some partition loses all replicas with a probability of 30% at G = 64, and of 1.5% at G = 42.
The estimate for a partition count now includes that probability for a twelfth of the nodes, times 3 s of detection and twice the loading time. Three replicas also average the speeds of more machines,
which the estimate does not count.

## Nodes of unequal memory

A plan takes all nodes to be as small as the smallest, so one node of 128 MiB beside six of 2 GiB raised the partition count, and the traffic 3.4 times.

| Option | Outcome |
|---|---|
| Plan only the partition count for the large nodes | Not built: the small node would still set the task size of the first three phases, and with it the shard count |
| Leave out every node below some share of the median | Not built: a small job fits every node, and a large one may need them all |
| Plan the search with and without the smallest nodes, and leave them out if it is a tenth faster | Chosen. It reuses the selection that a job without enough memory already made, which ends when the job needs those nodes' disks |

Node-local files are read where they are, so such a job leaves nodes out only after its ingest.

On 6 local nodes of 2 GiB and 2 threads, `powerlaw-30m` sent 1.54 GB at G = 1. With a seventh node of 128 MiB it sent 1.53 GB at G = 1. Both runs were exact.

## Letting measured progress choose the strategy

This was considered, and not built. The figures are calculations.

| Option | Cost |
|---|---|
| Run each strategy for a while, and keep the faster | A rate needs one whole wave of tasks, and `dfs` one more to build its cut index. The full job has about 17 waves, and `regional-4b` 10. Two changes of strategy idle or discard about one more. That is 9% of the full job, as much as a wrong choice may cost |
| Run both at once, and compare their elapsed times | Queries go ahead of all workers, so `join` slows the cells and hides its own cost |
| Run both at once, and compare their CPU times | On these machines half of a search's cost is in the tunnel, outside the process. Pricing bytes and packets is the cost model again |

The queue can hold tasks of both strategies, and a range is split only when it is needed, so `join` tasks could fill the waits that the local phase leaves. That is the next thing to measure on separate machines.
Until then the choice is as good as the constants in `src/search/cost_model.cc`, which predate the batched `join` and the two phases of `dfs`.

**Wrong guess: that the estimate for k above 6 may set the range count.** A hub graph of 3M edges got 1,024 ranges, and `dfs` took 31 s for them. The count now uses at most k = 6.

## Fitting the costs to separate machines

On one set of 131 machines, two jobs on `regional-4b` got G = 42 and G = 21, because the links were rated at 136 and 171 MB/s. The sort that rated the cores gave 0.5 to 1.1.

| `join` with workers of 420 to 512 MiB | G = 21 | G = 32 | G = 42 | G = 64 |
|---|--:|--:|--:|--:|
| Search, s | 35.6 | 34.6 | 32.5 | 31.0 |
| Bytes, GB | 386 | 379 | 378 | 337 |
| Packets, millions | 12.0 | 12.4 | 12.5 | 11.6 |

Packets are full at all of these counts, so only the loading time differs. The model had charged 0.04 microseconds per edge and partition whatever the workers' memory. That cost now falls with memory beyond 128 MiB, and the first five partitions are free.

The nodes' own code took 8.7 s, and the bytes take 18.7 s at the measured peak rate. Their sum is the 27.5 s between loading and the tail, so the two times now add up; their Euclidean norm gave 22 s.
The same sum gives 37 s for `regional-330m` on capped links, where 41.6 s were measured. The constants of `dfs` fit its searches of 53, 62 and 74 s at G = 22, 63 and 131.
They were all measured with a quarter of the edges cut, so the division between its fixed cost and that per cut edge is a guess.

The core speed is no longer an input. `regional-4b` gets G = 42 and `join` for any link rate from 80 to 250 MB/s.

| Wrong guess | What happened |
|---|---|
| The cost per partition is inversely proportional to a worker's memory | More partitions free memory, so 32 nodes of 512 MiB got G = 16, for which there is no evidence |
| Nodes beyond an equal count per partition are wasted | G = 32 then tied with 42 on 128 nodes. Up to 2% of the nodes now count as useful, because they relieve slow partitions |

### The full size, by calculation

`regional-40b` on 397 working nodes with the default memory of 4.2 GB gets `join` and G = 131 or 132, so three replicas. A partition takes 2.7 GB of the 3.9 GB of work memory, which leaves each of four workers 280 MB and no room for a second partition.
The estimate is 195 s with loading, of which 58 s are the cost of small messages at that count. That term is extrapolated and not measured. With 7.5 GB a node, the estimate is 143 s.
