# Noticing dead, paused and slow nodes

## Problem

One failure may add 5 s to a search, so timeouts must be short. But jobs saturate the machines, and a false suspicion
restarts a whole phase.

## Dead and paused nodes

An attempt is one long RPC per node, so a dead process is noticed when its connection closes. Heartbeats are needed only
for silence. `powerlaw-10m` on 12 local nodes, 3 partitions, load average 41 to 53, single runs, all exact:

| Fault | Submit to complete |
|---|--:|
| None | 4.0 s, 4.4 s |
| Worker killed in the search | 4.6 s |
| Worker paused in the search | 4.7 s |
| Coordinator killed in the search | 7.1 s |
| Coordinator paused in the search | 7.8 s |
| Worker killed in ingest | 4.4 s |
| Worker paused in the SCC phase | 7.3 s |

## A fixed timeout collapsed at 1,000 processes

With 1,000 nodes on 32 cores the coordinator gets a small share of a core. Nodes first gave up on a heartbeat after 2.8 s
and asked the seeds again, with a 0.5 s timeout that also failed. They thereby fell silent, and added load.

| `powerlaw-30m`, 1,000 local nodes | False suspicions | Failed attempts | Search |
|---|--:|--:|--:|
| Give up and reconnect; fixed timeout | 1,817 | 2,823 | 44.7 s |
| Keep waiting while looking for a successor; timeout grows with the median delay | 0 | 0 | 20.0 s |

The two changes were not measured apart, and the planner chose 104 and 69 partitions. Lowering the workers' priority was
considered and not built: it would hand CPU time to unrelated processes.

## Repair had a grace period, and lost a segment

Repair first waited 5 s, to spare the copies after a short pause. Three of eight nodes killed within 1.9 s then took both
copies of a segment, 1.25 s apart. Repair now starts when the node is marked down. The price is surplus copies after a
pause; they are not trimmed, because two coordinators that each delete a different copy could leave none.

The same run showed that a partition's two storage nodes were ring neighbors, as were those of a component table shard, so
one pair of failures took both. They are now G apart, and a piece is written again from a serving node's memory.

## Slow nodes

Hedged queries and time slices cover the search, but an all-to-all phase runs at the pace of its slowest worker. CPU use
does not single that worker out, since the others wait and use as little. Being busy while the others wait does, but so
does holding a hub. The chosen signal is CPU time per second of holding a compute slot, against the median.

A first version kept its evidence per attempt. On `powerlaw-10m`, with one of 12 nodes stopped for 90 ms in every 100, the
phases took 0.9, 1.0 and 1.7 s instead of 0.3, 0.1 and 0.2, each too short for a verdict. The evidence now spans phases.

That did not help in a repeat at a load average of 105: no node was excluded, and the job took 9.0 s against 4.4 s. The
likely reason is that on so busy a machine the median node gets well under half a core, so a tenth is not a quarter of it.
The exclusion has fired once on real processes, at a load average of 48, and is otherwise tested in simulation only.

## Hedges overloaded the remaining replicas

With a failover of half a second, killing the coordinator of `powerlaw-300m` still added 2 to 7 s. A timeline of CPU use on
an idle machine showed why. The cores were 95% busy for 7 s after the kill, and then fell to 55 to 75% for 10 s or more, in
five runs of six. Samples per node found three nodes at 100% and the others near 55%: the three remaining replicas of the dead
node's partition. On a machine with other load the idle time was filled, which had hidden it.

Those replicas should get 1.3 to 1.4 times their usual queries, which cannot halve the throughput.

| Guess | Finding |
|---|---|
| Repair competes for the disk | The first dip began exactly when repair did. With repair 10 s earlier, the dip stayed |
| The orphaned cell is spread unevenly | At most 1.43 times the load, by the routing rule |
| Hedges | Confirmed by a build without them |

The budget was 3% of a node's answers from all partitions. The overloaded partition is the slowest, so it got all of that:
a fifth more queries at G = 8, and probably the most expensive ones, since those are late first. That made it slower still.
Each partition now has a budget too.

| Hedges | Added seconds | Busiest node over the mean | Search wire, GB |
|---|---|---|---|
| One budget (six runs on another machine) | 7.0, 4.1, 5.7, 1.4, 7.4, 5.0 | 1.16 to 1.20 | 56.7 to 58.3 |
| A budget per partition | 0.2, 0.6, 2.5 | 1.04 to 1.05 | 52.7 to 53.8 |
| None before 1 s | -1.2, 1.8, 1.4 | 1.02 to 1.06 | 50.6 to 52.5 |

The last two rows alternated. Without early hedges, a paused or slow replica would cost each query a second, so they stay. A
short dip remains in some runs. Hedges also cost about 2 GB of the search's bytes here; cancelling the losing query is the
next thing to try.

## Congestion was taken for faults

With no fault on 12 machines of 8 cores, a seed was marked down, two nodes were excluded as slow senders, and blob holders were
replaced in mid-write: 497 times in one job, beside 84 speculative tasks. Each response added bytes to the saturated links. Every
detector had compared a wait with a constant, or with something local.

| Detector | It compared with | Now |
|---|---|---|
| Node down | 2 s and two intervals | 10 s more while any bytes from the node arrive |
| Slow sender | The tasks' durations. But all readers visit the sources in one order, so they all wait for the same healthy node | The node must also send under a fifth of the median node's peak receive rate. Socket buffers inflate a peak of the send rate |
| Speculation | 1.75 times the median task | Four times that beside a busy link |
| Blob holder | The local holder, which answers at once, and 8 MB/s for each of up to 16 streams | The bytes that the holder accepted from all streams count, plus four times the median call to the other peers |
| Cut link | 0.2 to 0.75 s | See [relays](relays.md) |

**Wrong guess: that a busy link may forbid speculation altogether.** With a hung mount no chunk had moved yet, so the peak rate was
that of the heartbeats, every link counted as busy, and the job stalled. A client's stream would have done the same. There is now a
floor of 2 MB/s, and a factor instead of a veto.

## A throttled node

A node at a third of its speed was above the limit of a quarter, so it kept its share of the SCC phase, and each of 20 short stages
waited for it. Excluding it costs 3% of 32 machines. Below 45% for 2 s it is now excluded for the job. An exclusion of 30 s would
let it return in the middle of the SCC phase. Its node-local files remain a floor: only it can hash and parse them, which takes 5.6 s
at full speed on `regional-3b`, so 11 s more. On a machine where every node waits for a core, the rule does not fire.

On 22 machines with `regional-330m`, where no stage lasts 3 s, it did not fire either: one window in which the node waited erased the
evidence. The job took 42.6 s instead of 36.5 with `join`. An idle window now takes back only a quarter; that was not run on those machines.

## The slowest machines of a large cluster

Of 131 virtual machines, two to four had 25% steal and a link of 15 to 25 MB/s, against 100. `ingest.build` and `partition.build` each
idled for 5 of 9.5 s on them. No detector fired: their CPU time looked usual, and their links were busy. Speculation began after 4 s and
needed 5 s more, because the copies' pulls queued behind the slow node's own traffic.

`BottleneckDetector` ignores the cause, and adds up the time that a node holds up the run. The node's tasks are then cancelled, not
raced. In the partition phase it is not excluded, since the search was planned with it as a replica.

| `hub-50m`, k = 3, 32 nodes with links of 60 Mbit/s; one run each | No fault | One link of 20 Mbit/s | Ingest, SCC, partition, search |
|---|--:|--:|---|
| Before | 22.7 s | 33.3 s | 9.5, 3.7, 14.9, 4.9 |
| With the detector | 21.8 s | 24.7 s | 8.4, 2.5, 9.5, 4.2 |

It named no node in the run without a fault, at a load average of 100.

## The failover

A crash of the coordinator took 1.4 to 1.9 s to repair when its etcd member led, since two elections then follow each other. Another
member now takes the leadership from it. In four kills on 8 local nodes, 0.2 to 0.5 s passed between a worker's first failed heartbeat
and the successor's start.

Among 400 nodes, heartbeats are 0.8 s apart, and one dead node made the successor wait 3.2 s for it. The seeds now keep 0.2 s, the
wait ends one interval after the last arrival if 90% have reported, and every node keeps its connections to the seeds open. On
104 local nodes, the job continued 0.8 to 1.1 s after the first node had lost the coordinator (three kills).
