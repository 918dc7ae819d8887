# Sizing and scheduling the search

## Problem

One start vertex holds half of the cycles of `powerlaw-300m`, and the time that a range takes is unknown until it runs.
The same scheduler has to serve a 1,000-edge job and 2,000 workers.

## Design

Workers return their unfinished rest as child tasks, and the scheduler always takes the lowest range first. Every node has
two workers per compute slot, so the slot stays busy during the round trip to the coordinator; no task is prefetched.

The first whole run, `powerlaw-300m` on 32 local nodes at a load average of 80 to 140, had 5,424 tasks from 512 ranges. The
busiest node used 1.04 times the mean search CPU time.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| The planned cycle count measures progress | It was 20 times too high, and range 0 finishes late, so the status showed 18 minutes for a 74 s search, and time slices, which follow that figure, grew to about 10 s | The forecast uses measured work |
| A search that lasts a second should get every node | `powerlaw-1m` on 1,000 local nodes took 7.2 s in the search | The node count doubles every 2 s: 0.4 to 0.5 s |
| A straggler's second attempt should use idle nodes only | In the simulation, the other members of a straggling `dfs` cell are never idle, so no second cell formed | Cells may use any free worker |
| A quantum is wall time alone | When the queries of one batch outlast it, every attempt finishes one search and divides the rest by 16. With 50 ms per query and a quantum of 0.1 s, 300 start vertices took 214 attempts and 43 s on one worker | An attempt that uses under a quarter of a core continues for up to four times its first batch: 1 attempt, 0.5 s |
| Eight ranges per worker at any size | A task costs the coordinator's process about 0.4 ms, heartbeats included, so 16,000 ranges would outlast a search of 2 s | Down to one range per worker; not measured on separate machines |

## Not measured

The constants of the planner's cost model for G (copy rate, cost of a remote row, cost per partition) are first estimates.
They give G = 8 for `powerlaw-300m` on 32 nodes of 512 MiB, where memory decides anyway.

At 256 MiB the planner chose G = 16. That run was exact, with a peak resident size of 224 MiB against 417 MiB, and about the
same search CPU time, 1,316 s against 1,305 s. Its wall time says nothing: the load average was 240.

## Running `join` where its starts live

Ranks interleave the partitions, so a range has starts in all of them. Ranges per partition would have made `finished_ranges`
a list of residue classes. Instead a range keeps its meaning and gets one task per partition, with a stride of G. There are G times
fewer ranges, at least 32, and each ends at a multiple of G, so that every partition begins with its own hub.

`regional-330m` on 32 local nodes of 1 thread and 512 MiB; single exact runs at a load average of 55 to 130. The kernel and the
piece format also changed between the second and the third row.

| Change | G | CPU time at home | Search, GB | Partition phase, GB |
|---|--:|--:|--:|--:|
| Strided tasks; a partition may lag by a quarter of all ranges | 16 | | 51.6 | 7.1 |
| The same | 11 | 96% | 36.6 | 7.0 |
| A lag of 1/32 of all ranges | 11 | 89% | 39.3 | 5.7 |
| A lag of 1/8 of the remaining ranges | 11 | 91% | 39.2 | 5.9 |
| Filters per partition | 11 | 91% | 28.9 | 5.6 |

The large lag sent the fewest bytes, but failed on 131 separate machines. All nodes stole from the same one to three partitions
for the last 19 of 76 s, and their holders sent 220 to 270 MB/s while the median node sent 15. A stolen task reads most of its rows
from the victim, so stealing must be spread over time, and over the victim's replicas.

The last layer's Bloom filter went whole to every partition, so with G = 11 it rarely paid. But three quarters of a remote
community's edges stay in it. A filter of only that partition's vertices therefore removes most of the answer, and all G together
have the size of one. Queries fell from 37.1 to 26.4 GB, and the attempts' CPU time from 249 to 229 s. With 20M edges and G = 128,
where searches are tiny, the gain was 3.06 to 2.92 GB at equal CPU time.

## Idle time

From the coordinator's debug log, on the same 32 nodes:

| Seconds | `powerlaw-300m` | `hub-50m` |
|---|--:|--:|
| Search phase | 12.0 | 2.4 |
| Loading, until the first attempt | 1.3 | 0.47 |
| The hub's first attempt, while the other workers run ranges | 0.42 | 0.37 |
| Tail with idle workers | under 0.3 | 0.12 |
| From the last attempt to `complete` | 0.02 | 0.01 |

Between loading and the tail, nearly all samples had 62 to 64 of 64 workers running, so tasks are still not prefetched.

| Observation | Change |
|---|---|
| 26 slices of 1.6 CPU seconds on 32 cores took 3.9 s | Every thread gets one slice before any gets two |
| The ranges ran out while the slices had had half a core | A range does not preempt a slice. The gain was below the noise |
| Elapsed time alone would duplicate every long slice | A straggler also needs a low CPU share |
| A hub's row is a 12 MB answer to a tiny query, and so is always late | A hedge needs a silent replica. `hub-50m` sent 5.9 and 7.5 GB before, and 6.2 to 6.7 after |

## A slow node

22 local nodes, G = 11, 55M edges in 11 communities. Signals limited one node to a third of the others' CPU time during the search.
Three pairs of runs each, of 3 to 4 s; all have the choice of replicas by latency, which was not measured by itself.

| Scheduler | Search time added |
|---|---|
| The slow node takes tasks to the end | 5, 13, 27% |
| It gets none of the last tasks | 7, 33, 23% |
| Idle nodes also repeat its attempts at once | 12, -4, 2% |

Most of the loss was one last attempt: answering queries left the slow node no time for it.

## Servers with 64 threads

| Concern | Finding |
|---|---|
| `ComputePool` scanned its queue | 6.0 µs per job with 10,000 queued, and 0.12 with one queue per power of two of the cost |
| 10,000 queries against a limit of 8,192 | The limit is per thread |
| Every query over 1 s was hedged | Only if its replica has answered nothing for 1 s |
| The last tasks' quantum followed the worker count: 12.7 s | It follows the busy workers: 0.8 s at G = 99 once 2,000 are left |
| Threads in the first phases | The simulated coordinator plans 4,153 tasks per stage for 1 TB on 400 such nodes, about 10 a node. That was left: at 0.1 ms a task, 25,400 tasks in each of 11 stages would take it 28 s |
