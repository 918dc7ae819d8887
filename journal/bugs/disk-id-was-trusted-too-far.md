# A disk ID was trusted too far

**Found by** a model that tested [the fix that added it](replaced-disk-forgotten-after-a-restart.md).

| How it showed | Cause | Fix |
|---|---|---|
| A decommissioned node became `up` with its original disk, and took copies that were lost when it was erased | A stored ID of 0 also meant "unknown": in a record made from a manifest, or after a start with an unreadable `term` | A record that never reported is not compared, and a reported 0 keeps the stored ID |
| After `term` was deleted, a repeated `submit` ignored a removed node-local file | A new ID counted as proof that the node's files were lost | That needs a node that lists no input file |

A further model removed a node's only file, which the new ID still excused for good. A repeated `submit` therefore no longer uses disk IDs: it excuses missing files only in
the first process on an empty disk, and afterwards exits with 2, which is the safe answer.

**Tests.** `DiskIdTest` and `test_new_disk_id_does_not_excuse_a_removed_file_beside_others`.
