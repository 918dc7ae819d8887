# The slow seed won every election and failed every epoch (77)

**Found by** the model that studied the refusals of `test_slow_member_forms_a_quorum_after_a_crash`. With the fixes of bugs 74 to 76 it caused
both failures in ten runs of that test on two busy cores: `the metadata store did not confirm epoch N within 3000 ms`, for 300 s.

**Cause.** Once the fast member leads with 8 s, the slow one sees commits and keeps 0.5 s. A seed's request timeouts followed only its own
member's election timeout, so a new coordinator on the slow seed began with 0.4 s for commits of 2.5 to 20 s. Each failed epoch also wrote
heartbeats, which kept the fast seed from taking over.

**Fix.** `SlowQuorumDetector` follows the store's own commits. After a confirmed one of 2 s or more, every request may take 16 s. That ends with
a commit below 0.4 s, with one that is unconfirmed after 16 s, or when the store has committed nothing for 1 s.

**Rejected.** An earlier patch took the longest timeout that any seed had reported in the last 30 s. A follower then still had 16 s after the
disk had recovered, and a takeover waited that long for the lost member. A follower commits nothing, so the detector has forgotten the slow
disk by then.

**Test.** `SlowQuorumDetectorTest.*` and `EtcdStore.RaisesItsTimeoutsAfterASlowCommit`. With processes, the fast seed's node was paused so that
only the slow seed could campaign: 3 of 3 runs failed before, and 0 of 3 after. That case takes three minutes under load, and is not in the suite.

**Cost.** A request that follows a slow commit may wait 16 s for a lost member. Seconds from a kill and cut of the coordinator to the next answer,
for the first three failovers after a slow disk, both programs at the same time at a load of 300 to 1,000:

| Program | Failovers | Median | Three longest |
|---|--:|--:|---|
| Without the detector | 24 | 2.3 | 3.6, 5.4, 9.6 |
| With it | 24 | 2.5 | 6.3, 8.7, 11.1 |

In the last two, the killed node was also Raft's leader and a survivor still had the election timeout of 8 s: etcd's log shows 8 to 9 s without a leader.

**Open.** If every commit takes between 0.4 and 2 s, the detector does not act. Whether the slow seed can still fail every epoch then was not tested.
