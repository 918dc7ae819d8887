# A restore left no coordinator

**Found by** a model that tested the operator's procedures.

| Symptom | Cause | Fix |
|---|---|---|
| With an external etcd the override did nothing | Only a supervisor read the file | Such a seed polls for it |
| After a file copy of running seeds, no two members agreed, and none named a reason | Each database was ahead of its log, so etcd skipped new entries | The applied index is read from the database. If no log reaches it, the member is damaged, and the override may replace it |
| `etcdctl snapshot restore` was discarded | Its log ends in term 1, as does an interrupted bootstrap | A snapshot in term 1 marks restored data |

A database is compared with all logs, not only its own: etcd applies committed entries while it is still writing them to its log, so a
crash can leave that gap on a healthy member.

**Tests.** `tests/faults/test_seed_backups.py`, which follows the manual, and `ADatabaseMayBeAheadOfItsOwnLogButNotOfAllLogs` and
`OverrideReplacesOnlyDataThatIsProvenInconsistent` in `start_rule_test.cc`.

`test_override_elects_a_coordinator_after_a_restore_of_databases_far_ahead_of_their_logs` puts the databases 800 to 2,400 entries ahead.
With 888d8f9 the writes then timed out, and no coordinator answered in 300 s despite the override. That version passed a try with gaps of
one small job each, probably because retried writes close them.
