# Matching replicas to the partitions' work

## Problem

The search of `regional-4b` on 131 machines took 34.6 s and ended with a tail of 5 s. With ten power losses it took 47.1 s, with a tail of 14 s.
The machines' CPU samples showed three of 32 partitions whose nodes were saturated throughout, and which alone were busy in the tail. After the losses it was the partitions with two or three replicas left.

Transport costs both ends alike, so a partition's replicas spend about 42% of their time on other partitions' queries and 58% on their own tasks. A stolen task still costs them about 37%, and the thief more than a task of its own.
Stealing can therefore make up for a fifth of a partition's capacity at most. Only replicas can do more. The earlier relief came too late, for three reasons:

- It waited until the replicas' speed was below 60%.
- The workers of the new host held all free memory, so the load waited for all four to end.
- Queries followed a node's position in the replica lists, whatever a replica's speed, and also went to replicas that were still loading.

## Design

`PartitionWorkEstimator` sums the open tasks of each partition. `replica_relief` divides each host's capacity among its partitions, and adds replicas while one would end a tenth late. The divided capacities are the routes' weights.
Workers leave room for a second partition if each keeps 256 MiB.

These are seconds in the flow model of `tests/unit/cluster/search_model.h`, as the mean of three draws of node speeds. The model ranks designs and is no measurement.

| Case | No relief | Relief |
|---|--:|--:|
| 128 nodes, G = 42 | 33.6 | 30.0 |
| The same, and ten nodes fail | 38.7 | 31.8 |
| G = 32, three partitions with a larger hub, and ten nodes fail | 38.2 | 32.3 |
| 397 nodes, G = 131, no room for a second partition; one draw | 123.2 | 115.3 |
| The same, and 20 nodes fail | 156.7 | 123.6 |

In the last two rows replicas can only move, so the partitions take turns in lacking one. Moving whenever the donor could spare the replica took 87 loads; requiring 1.2 times that took 33, at the same time.
Relief from a delay of 5% or 15% instead of 10%, and a lag of a sixth or a third before stealing instead of an eighth, changed the time by under 2%.

## On 131 machines (361628a)

| Job | Search, s | Idle |
|---|--:|--:|
| Before, G = 32 | 34.6 | 21% |
| G = 42, two runs | 32.5, 33.5 | 19, 20% |
| G = 21 | 35.6 | 22% |
| Ten power losses before, G = 32 | 47.1 | 35% |
| Ten power losses, G = 21 | 41.3 | 25% |

The two sets of machines differ, so only the cost of the losses is comparable: 12.5 s before and 5.7 s now.

**Wrong guess: that the late partitions have more work.** 131 communities leave three over at G = 32, and three partitions were late, so I blamed a fifth hub. The debug log of this run refuted that.
The tasks of the late partitions took the usual CPU time. Each had a replica that needed 8 to 12 s to load instead of 1 s. The other two fell behind, 40 workers stole their tasks, and those queries saturated them.
Their own attempts then took 20 s for 1.2 CPU seconds, stolen ones waited 8 to 12 s, and the loads that should have helped read from the same saturated nodes. A fifth of all workers waited in stolen tasks, which sent 19% of the bytes.

A node that has tasks now steals only from a partition that would end late with all its planned replicas, and not while one of them loads. The model does not reproduce that collapse, and rates this rule as neutral.

Relief also began before any task had ended, from speeds that mostly showed which nodes were loading. About half of those 16 replicas went to fast partitions. It now waits for the measured forecast.

## Ranges beside slices

While slices are under 35% of the remaining work, a thread's second worker prefers a range. In the model with large hubs, the largest difference between the shares of time and of finished ranges fell from 0.40 to 0.30, and the time by 1%.

## Second attempts of slices that only sync

On an idle machine of 32 cores, the search of `hub-50m` took 2.7 to 3.6 s against the release's 2.5 to 3.8, with medians of 3.4 and 2.7 over nine runs each. In seven of the nine, 24 to 30 of its 30 slices ran twice.
They end together, and three copies of their segments take over half a second to sync, which counted as a hung disk. That timeout now grows with the number of nodes that sync. It did not show with the data directory in memory.

## Four of 32 nodes destroyed

Killed 6 s into the search of `powerlaw-300m`, on the same idle machine. The search took 16.5, 16.8 and 16.8 s, against 15.2, 14.5 and 15.1 s without the fault: 9 to 16% more. All runs were exact.
