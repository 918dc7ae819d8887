# A rolled-back seed overwrote a restored quorum

**Found by** a model that tested the operator's tools.

**Symptom.** A cluster was restored twice as the manual said, and one seed's disk then returned to the time between the restores. The
metadata of all seeds went back to that disk's state, and a confirmed job vanished. If the old log was not yet compacted, no coordinator answered instead.

**Cause.** The manual's `etcdctl snapshot restore` had no `--initial-cluster-token`. Every restore therefore gave the same etcd cluster ID and
member IDs, and began at Raft term 1. The supervisor tells histories apart by that ID, so it started the old log, which had the higher term.

**Fix.** The manual generates a new token for each restore. In addition, an admission discards a log whose last term is not below that of the
admitting quorum. That cannot lose an acknowledged entry, because an admitted member may start without any data. Within one history the condition never
holds, as `rejoin.pml` asserts. No other fix was tried.

**That left open** two restores with the same token: terms and indexes do not tell an abandoned log from the only current one, or from one
that lags. [Timelines](../timelines.md) replaced both the token and the check of the term.

**Tests.** `test_comparison_discards_a_log_of_an_earlier_restore`, which runs the manual's commands, and
`test_admission_discards_a_log_of_a_later_term_despite_a_reused_cluster_token` in `tests/faults/test_restore_procedure.py`.
