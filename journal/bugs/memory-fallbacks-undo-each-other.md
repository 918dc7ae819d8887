# The memory fallbacks stopped jobs that 888d8f9 completed

**Found by** a model that reviewed [the fix of the fallbacks](memory-fallbacks-need-every-node.md). No answer was wrong.

| Symptom | Cause | Fix |
|---|---|---|
| A worker restarted in the partition phase, and a job that fit failed for memory, also after `resume` | The partitions were compared with the nodes that were up, so their sizes were stored as too large | They are compared only if as many nodes work as the run was planned for. That [had a fault of its own](oversized-partitions-commit-while-a-node-is-down.md) |
| With full disks, a job alternated between `running` and `stalled` without backoff | A small node was brought back for its disk, and omitted again for its memory | It is brought back only if its disk has space |
| With its input deleted, a job stayed stalled for minutes after its missing node had returned | Each resharding excluded the nodes that found no input, and that change of the membership permitted the next | A resharding that has failed is not repeated until a failover or `resume` |

**Tests.** `test_memory_refusal.py::test_worker_that_is_down_in_the_partition_phase_does_not_fail_a_job_that_fits`, and in `MemoryFallbackTest`,
`FullDisksStallAJobThatOmitsASmallNode` and `DoesNotRepeatAReshardingThatCannotReadTheInput`.

The last fix had a fault of its own, which a model that tested the core found. A resharding that stalled for 30 s, during a reboot or on
full disks, counted as failed, so a job that fit failed for memory. Now only an error that waiting cannot remove, such as deleted input,
rules out a further try. `ReshardingTest.LongStallOfTheReshardingDoesNotFailTheJob` shows it.
A review of that found the opposite fault: with its node-local input gone, a resharding only stalls, so it was repeated for ever. The second stall
with every node up now ends the tries (`ReshardingTest.ReshardingThatStallsWithAllNodesUpFailsTheJob`).
