# A replaced seed's old machine still voted

**Found by** a model that tested the metadata and the network.

**Symptom.** A seed that was only cut off was replaced as documented. With one stale DNS record, the old machine and the new
one each formed a quorum with another seed, two coordinators committed, and a confirmed job was lost. With current records the
two machines deposed each other ten times a second.

**Cause.** The replacement reused the etcd member ID. The election took any term in a node's own name for one from before a
restart, and the coordinator took heartbeats of both processes for restarts of one node.

**Fix.** A directory that has not held its member ID on this machine removes that ID and adds a new one, after a majority of
the seeds has reached it under its name. Only a seed whose member has joined campaigns, and only its first or its own term
lets it take over at once. The coordinator calls an address back before it accepts another incarnation.

**Rejected.** A lease that stops the old etcd depends on clocks, and fails for a paused machine. A revocation list covers only
the connections that a member accepts, and Raft's messages also arrive on those that it opens.

**Cost.** A replacement waits for the other seeds' DNS records. A seed whose IP address changes is refilled from the others.
A replacement of a powered-off node is `up` up to 2.5 s later.

**Limit.** A comparison of logs has no quorum that could change the membership. If it must start an empty or copied
directory, that keeps the old ID. [Timelines](../timelines.md) later fenced that case too.

**Tests.** `tests/unit/metadata/member_identity_test.cc`, `TwoProcessesWithOneAddressDoNotDeposeEachOtherRepeatedly` and
`IneligibleCoordinatorResignsAndDoesNotCampaign` in `election_test.cc`,
`test_replaced_seed_neither_votes_nor_counts_as_the_node` in `tests/faults/test_node_identity.py`, and `tests/model/replacement.pml`.
