# A node with 4,096 logged deletions never received one that it missed

**Found by** a model that wrote the Spin models, as a violation in `deletion_pages.pml`. On real processes, a node with 4,096 IDs in
`deleted-jobs` that was down during a `delete` never logged it, so it could not report that deletion after a restore.

**Cause.** `add_unlogged_deletions` compared the size of the log's first page with the number of tombstones, both capped at 4,096.

**Fix.** A node that reports a full page receives the last 4,096 deletions. It finds the new IDs with a hash set, because heartbeats
wait for that lock.

**Cost.** From 4,096 deletions on, each full inventory causes a command of 4,096 IDs and a rewrite of the node's log.

**Tests.** `test_node_with_a_full_page_of_deletions_receives_one_that_it_missed`, and `BUG_FULL_PAGE` in the model.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
