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
