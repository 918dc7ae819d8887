# A node that was down in the partition phase made a job fail for memory

**Found by** a model that tested the core. The model that fixed it found the second and third symptom in the simulated cluster.

| Symptom | Cause | Fix |
|---|---|---|
| On six nodes of 128 MiB, a graph with one hub is planned again from 3 to 6 partitions. With one worker down, the 3 oversized partitions committed; the job stalled, and failed when the worker returned, also after `resume` | With fewer nodes than the run was planned for, the check before the commit was skipped. It also passed a partition with a piece whose holders were down. Nothing changes the partition count after the commit | The check always runs: on the nodes that are up, and then with the stored memory of those that are down |
| Partitions that needed every node committed although one was down for good. The job stalled, but another count would have fitted | The same | The phase runs again if the planner has a count for the nodes that are up |
| A run on five nodes stored a skew with which the planner refused six, although its own plan for six fits | The planner adds the skew to the mean partition, which is an upper estimate. The sizes were never cleared | Sizes that refuse a job are cleared if they come from fewer nodes, or if that is unknown |

No stored format changed. The node count of the earlier runs is only in the coordinator's memory; without it, the sizes are measured again.

**Cost.** A short outage repeats the partition phase of a job whose partitions do not fit without that node. A job that stored sizes refuse
repeats the phase after a failover, or after a `resume` without more memory, before it fails again.

**Failed tries.** Without the skip alone, the [earlier fault](memory-fallbacks-undo-each-other.md) would return: sizes of partitions that fit all
nodes would be stored, and refuse the job. The first two fixes alone left the third symptom in 4 of 600 random graph sizes.

**Not changed.** A node that is lost after the check stalls a search whose partitions need it. A job that has committed oversized
partitions cannot be resumed without more memory.

**Tests.** `OversizedPartitionsTest`, each case with and without a failover.
