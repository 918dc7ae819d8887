# Two clusters with the same credentials damaged each other

**Found by** two models, one that tested the metadata and one that followed earlier leads.

**Symptom.** A backup that was restored on other addresses joined the original's Raft group, or stopped the original with the
higher epoch in its pings. A former seed won an election in the cluster that had replaced its own. A ping to a reused address
made a new cluster report lost metadata.

**Cause.** The credentials were the only proof of belonging to a cluster. The cluster ID cannot serve, because a copy has it
too. etcd took its peers from its data, and the supervisor compared them with the seeds only after the start.

**Fix.** The handshake compares a digest of the seeds. The certificates carry it too, and etcd's peers and clients require it,
so no admission or transaction reaches another cluster's etcd. The supervisor reads the peer addresses from the log and the
latest snapshot before each start, which also works for data of the releases. With an external etcd, a candidate with other
seeds than the stored term's waits 20 s for a vacancy.

**Cost.** The seeds of an external etcd can no longer be changed in a rolling restart.

**Tests.** `test_restored_copy_stays_apart_from_the_original` and `test_nodes_of_a_former_cluster_stay_out` in
`tests/faults/test_node_identity.py`; `RefusesAPeerWithOtherSeeds`; `tests/faults/test_shared_credentials.py`;
`DataOfOtherSeedsIsKeptAndNeverStarted` and `AClientReachesOnlyTheMemberOfItsOwnSeeds` in `member_identity_test.cc`.
