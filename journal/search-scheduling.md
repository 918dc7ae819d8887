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

## The tail on separate machines

On 131 machines of unequal speed, `join` spent the last fifth of its search 83% idle, and 21 of 64 ranges were finished at 81% of the job's time.
The coordinator's debug log of `regional-330m` on 32 local nodes showed the same in small. One task of ten start vertices took 3.7 s and 1.95 CPU seconds,
and its range stayed open for 4 s.

**Wrong guess: an indivisible heavy start vertex.** Run alone, the same task took 3 ms. Its node held the heaviest partition, whose tasks the other nodes were
stealing. Queries go ahead of a worker, and run on its thread, so the worker starved while its CPU clock advanced. The straggler detector therefore saw a healthy
attempt. The stolen tasks waited for the same nodes, exceeded their quanta, and each became up to 16 tasks of 3 ms. Every task costs five rounds to all
partitions, so dividing raised the load that had caused the waiting.

One machine cannot show this at scale, because an idle node's core goes to the busy ones. `tests/unit/cluster/search_model.h` therefore runs the real scheduler against a flow
model: a third of a task's cost is at the replicas that answer it, a stolen task costs 28% more on its node and 33% more at its home, and every task costs 2.5 ms per partition.
The table gives the search's time relative to perfect balance without that overhead, as the mean of three draws. The cluster has 128 nodes of two cores. "Slow" gives a quarter of them
half the speed, and "heavy" gives some partitions up to 60% more work. The model is no measurement: it ranks designs.

| Scheduler | G = 64, equal | Slow | Slow and heavy | G = 42, equal | Slow | Slow and heavy |
|---|--:|--:|--:|--:|--:|--:|
| As released, with the overhead charged to the home | 4.9 | over 4.6 | over 4 | 4.2 | 4.2 | over 4 |
| Long quanta and fewer tasks, with the same charge | over 5 | over 4.6 | over 4 | 2.7 | 4.2 | over 4 |
| As released, but the rest of a task is divided by its CPU time, not by its waits | 1.30 | 1.73 | 1.87 | 1.46 | 1.69 | 1.69 |
| Also long quanta, shorter last ranges, a limit on stolen tasks, and no task for a starved node | 1.16 | 1.32 | 1.34 | 1.16 | 1.47 | 1.46 |
| Also second attempts of starved slices, shorter slices, and relief replicas for shorter searches | 1.18 | 1.30 | 1.34 | 1.19 | 1.27 | 1.30 |

The first two rows exaggerate, because from the third on the model also spreads a task's overhead over all partitions. They had the signature of the real run: a short main part,
and then hundreds of workers on tiny tasks of one partition, with most cores idle. The last row has 1 to 3% idle time. What remains is the overhead of 6,000 to 9,000 tasks, and stealing.

| Rule | Reason |
|---|---|
| A node reports the slot time of its peers' queries. With under 30% of the usual spare time it gets no task | A task at home costs the node twice what a stolen one does, and the node is the bottleneck |
| At most three times a partition's share of the workers run its ranges, even if others are idle | By then its replicas are saturated |
| A partition whose nodes have under 60% of the usual speed gets a further replica | Stealing moves two thirds of the work at most. The replica replaces a surplus one if no node has room for two |
| The quantum is 40% of the remaining time, up to four usual quanta. For the first range and for slices it is 15% | Slices of 5 CPU seconds took 20 s on a slow node, in a search of 30 s |
| A range is split by partition when its first task is needed | 1,000 ranges in two phases would be 262,000 open tasks at G = 131 |

## Ranges and progress

With communities, a range is one task per partition, and a task costs about 2.5 ms of CPU time per partition whatever its size. At G = 43, 1,000 ranges would be 43,000 tasks, and add 4,600
core-seconds to a search of 6,000. So the planner keeps as many ranges, up to 1,024, as leave each task 40 ms per partition: about 150 for `regional-4b`, and 220 for the full size. A large graph
without communities has 1,024.

Reporting each of these ranges as several was rejected. They would finish at the same moment, so a person would see nothing more. Finer progress needs an attempt that spans several
ranges, and writes a segment and totals for each. That was not built.

## The same scheduler on one machine

Three alternating runs on 32 idle cores, with 32 nodes of 512 MiB. All were exact. One machine has no tail to remove, and its packets cost little.

| Search seconds | Before (b984902) | After (f9a4074) |
|---|---|---|
| `powerlaw-300m` | 17.4, 14.2, 14.9 | 14.3, 14.2, 13.4 |
| `regional-330m` | 12.8, 12.5, 13.7 | 13.0, 12.8, 12.9 |
| `hub-50m` | 2.8, 3.7, 2.9 | 3.2, 3.4, 3.2 |

`hub-50m` also took a tenth more CPU time. It has 30 slices for 32 threads, and the replicas of the hub's row are busy with queries just when those start. They counted as slow, so they got no slice,
or their slices were repeated at once. Since then only a lack of CPU time has these effects, and a starved node takes slices. That correction has not been timed.

## Estimates of a node's speed

| Class | Role now |
|---|---|
| `NodeSpeedTable` | The one estimate of a node's speed. The stages and the cells feed it; the pipeline, the SCC phase, the cells and the search's dispatcher read it |
| `SlowNodeDetector` | Two loads of the last second: the node's share of CPU time, and the time that queries leave it |
| `CellAssigner` | It had moving sums of its own, which began without the earlier phases' measurements. They are removed |
| `SearchStragglerDetector`, `StragglerDetector`, `BottleneckDetector` | They judge attempts and waits, not nodes' speeds |

The planner does not read the table, because a new coordinator must repeat a stored run's plan.

## Ten of 131 nodes lose power

In the simulated cluster, with `dfs` at G = 42 and a search of 44.6 s, an outage of 25 s added 13.0 s. A surviving worker reported its broken connection before the coordinator had marked the peer down.
That looked like a cut link, so the coordinator probed the whole cell, and started nothing until the probes of the dead nodes had timed out. A cell that fails while one of its nodes is silent now causes no probes, and
a silent node joins no new cell. The outage then adds 10.8 s, so the target of 10 s is missed there. About 5 s are detection, and 4 s are the sixth cell, which 118 nodes cannot fill.

Interrupting a cell as soon as a member is silent would save about 3 s more. It was not tried: heartbeats through busy tunnels have been 3.6 s late, and a wrong suspicion would discard the work of all cells.
Neither this case nor four destroyed nodes of 32 has been timed with real processes.

## The resulting rules for slices and queries

The quantum is 40% of the remaining time, up to a limit that grows with the cluster. A start vertex is divided by its meeting vertices first, because
that stores no head or tail twice. One that reaches much of the graph gets one slice per partition, so that all together read the graph once.

A node sends its queries to one replica of each partition, which bounds its peers. The coordinator's weights give fewer of them to a slow replica, and
none to one that is still loading. Queries to a second replica are limited to 3% unless the silence lasts a second.
