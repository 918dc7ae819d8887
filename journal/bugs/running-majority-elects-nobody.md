# A majority of the seeds ran but elected nobody

**Found by** two models, which tested the metadata and the operator's procedures.

| Symptom | Cause | Fix |
|---|---|---|
| A seed restarted while the other two were cut apart, and was never admitted | Two running members counted as a quorum, so no logs were compared | Members that have had no leader for 7 s stop for a comparison if another waits |
| With one slow disk, a crash left no Raft leader | A leader steps down when no quorum answers within the election timeout of 0.5 s | The supervisor restarts its etcd with a longer timeout, and the seed's requests get longer ones too |
| An empty seed of five never joined | etcd resolves every member's name before it joins, and a dead seed's record was gone | That member is removed first |
| Healthy nodes could not connect | Asio runs all lookups on one thread, behind the slow ones of a dead seed | One lookup per name at a time, each on its own thread |

**Failed try.** The longer election timeout alone was not enough: a confirmed commit took longer than the longest request timeout.
Nor is a stalled revision the only sign, because a slow leader still commits a little.

The override had the third problem too: see [its file](override-needs-a-dead-seeds-name.md).

**Cost.** While the timeout is raised, the loss of Raft's leader takes 8 s or more to notice.

**Tests.** The last four in `tests/faults/test_seed_availability.py`, `tests/unit/metadata/election_timeout_test.cc`, and
`AQuorumWithoutALeaderStopsForAMemberThatWaits`.
