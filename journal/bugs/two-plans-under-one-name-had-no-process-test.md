# Two plans under one seed's name had no test with processes

Bug 81.

**Found by** reading, and by `split_name.pml`; see [timelines](../timelines.md#one-name-two-machines). The rule existed, but only the model showed that it is needed.

**Test.** `test_copy_joins_no_second_plan_while_a_seed_may_follow_that_of_the_old_machine`. Seeds 0 and 1 have equal logs, and seed 2 lags. The old machine of seed 0 has a
confirmed plan, and is held before it publishes it. Seed 1 is then moved to the copy, with which it would make a plan of its own.

| Program | Machines in a quorum 12 s after the old machine is released, one run each |
|---|---|
| Without the call of `find_disputed_member` | **Two quorums on two timelines:** the old machine with seed 2, and the copy with seed 1 |
| Unchanged | The old machine with seed 2. Seed 1 reports that the seeds reach two machines |

So the split brain was real, and the rule prevents it. The product is unchanged.

**The barrier** is a read lease on `timeline.copy`, which blocks the planner's `open` for up to 45 s. An etcd that waits for a file was tried first, but the supervisor gives up
such a start after 2 s, and the switch to the copy takes about 5 s.
