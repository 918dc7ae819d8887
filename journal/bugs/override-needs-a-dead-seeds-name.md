# The override needed the DNS record of a dead seed

**Found by** a model that tested the operator's tools. Two of three seeds were destroyed, one was replaced, and the other's name
no longer resolved. After the override the empty member never started.

**Cause.** Without a log, etcd asks its peers for the member IDs and resolves every member's name to match them with its own list.
No quorum ran that could have removed the dead member, and etcd has no option to skip the lookup.

**Fix.** If a name does not resolve, the supervisor reads the ID from the planner's member and writes a log that has the IDs and no
entries. etcd then starts as after a restart, and receives the membership from the leader.

**Earlier try.** The status named the host and asked for an entry in `/etc/hosts`. That message and its test are gone with the wait.

**Test.** `test_override_starts_an_empty_seed_without_the_dead_seeds_name` in `tests/faults/test_seed_backups.py`.
