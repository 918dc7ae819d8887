# A job with the strategy auto stalled or failed for memory although join fitted

**Found by** a model that tested the cluster. During a search with 64 partitions for which the planner had chosen `dfs`, three of
five nodes were killed, and the job stalled with "no usable node has room". With four of seven nodes decommissioned, it failed.
With `--strategy join`, both jobs continued.

**Cause.** The planner checked the memory for `dfs` once, at the end of the partition phase. A node needs one `dfs` worker per
partition that it holds, so the requirement grows as nodes leave, and no memory fallback reconsidered the strategy.

**Fix.** `MemoryPolicy::try_fall_back_to_join` replaces the checkpoint's `strategy_choice` if the specification says `auto` and
`join` fits the usable nodes: at once if the job would fail, and after 10 s of a stall for memory. The ledger is unchanged, because
`join` runs every task of `dfs`. No stored format changes.

**Cost.** The running attempts are discarded. The job keeps `join` when the nodes return, even if `dfs` would be faster, because
`dfs` cannot run strided tasks.

**Failed tries.** None.

**Tests.** `StrategyFallbackTest.ContinuesWithJoinWhileNodesStayDown` and `ContinuesWithJoinAfterDecommission` fail without the
fix. `MessageSearchTest.JoinCompletesTheOpenTasksOfDfs` checks the cycles across the change of strategy.

**Regression,** found by a model that tested the fix. If the coordinator died before the choice was committed, its successor adopted partitions that were sized for
`join`, and stalled. It now drops adopted partitions until a `dfs` worker fits, so the fallback repeats (`RepeatsAFallbackThatTheMetadataLacks`).
