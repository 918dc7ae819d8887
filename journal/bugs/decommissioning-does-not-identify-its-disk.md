# A decommissioning did not identify its disk

**Found by** a model that wrote `tests/model/disk_identity.pml`. The model that fixed it reproduced each scenario on running nodes, and found the third.

**How it showed.** In the first four scenarios a decommissioned worker became `up` with the same disk, so it could take copies before the operator erased it.

**Cause.** `Membership::record_heartbeat` compared a report with the node's record, which after a restore need not describe the disk that was decommissioned.
It also trusted `has_new_disk`, which held for a disk's whole first process, and for each further one until `term` was saved.

| Scenario | Fix |
|---|---|
| After a restore, a worker in its disk's first process is decommissioned before it reports | A disk is new only until a heartbeat is accepted |
| A worker is decommissioned while a restored record describes its previous disk | Disk IDs are compared only if the node had reported one to the coordinator that took the command |
| The same, and that record is decommissioned already, so the command changed nothing | The command renews such a decommissioning, once per epoch |
| A decommissioned worker restarts without having saved `term` | A new disk saves its ID before its first heartbeat |
| A decommissioned record without a report is restored after a replacement has restarted, which stayed `decommissioned` | A decommissioning that identifies no disk has a random ID, which the replacement stores in `term` |

**Rejected.** Comparing the epochs of the join and of the decommissioning, because a restore repeats epochs; comparing their times, because clocks may jump.

**Cost.** One more synced write at a disk's first start, and up to 24 bytes in `term`. A node without `term` does not join while it cannot write that file.

**Left.** After a decommissioning that identified no disk, a replacement stays `decommissioned` if it crashes between its two first writes of `term`, or if that record is restored
and the replacement has a later decommissioning's ID or none. Another disk ID sufficed in most of these cases before, but it does not prove a replacement. Deleting `term` is the remedy.
A process that started without `term` and has received no reply to an accepted heartbeat counts as a replacement.

**Tests.** `tests/faults/test_decommissioned_disks.py`, `DiskIdTest` and `disk_identity.pml`. That model's `KNOWN_VIOLATION_UNPROVEN_REPLACEMENT` and
`test_restore_does_not_decommission_the_second_replacement_of_an_unreported_worker` are expected to fail.
