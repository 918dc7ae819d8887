# A database that was ahead of the cluster's log could pass the check

**Found by** a model that wrote `tests/model/start_rule.pml`. Spin confirms it; it was not seen on real processes.

**Cause.** After a file copy of running seeds, a database may have applied entries that the logs lack, and etcd then skips the new
entries at those indexes. The check accepted the database if any log reached its index. A deposed leader's log can be that long with
other, uncommitted entries.

**Fix.** The database is compared with the most advanced log, which has every committed entry.

**Tests.** `ADatabaseMayBeAheadOfItsOwnLogButNotOfAllLogs`, and `BUG_DATABASE_COMPARED_WITH_LONGEST_LOG` in the model.
