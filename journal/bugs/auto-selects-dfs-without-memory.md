# `auto` selected `dfs` without the memory for it

**Found by** a model that tested the planner, after another had noticed the comparison. With one hub and 256 partitions on four nodes of 256 MiB, the job
failed for memory after the partition phase, although `join` completes (R2).

**Cause.** `dfs` was excluded if it had fewer workers than `join`. The estimate assumes two replicas of the largest partition, and so gave both none.

**Fix.** `dfs` also needs one worker by that estimate.

**Cost.** A graph that fits the memory only once always gets `join` from `auto`.

**Test.** `StrategyPlannerTest.SelectsJoinIfTwoReplicasLeaveNoRoomForAWorker`.
