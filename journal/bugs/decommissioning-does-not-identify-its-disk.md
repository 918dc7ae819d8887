# A decommissioning does not identify its disk

**Found by** a model that wrote `tests/model/disk_identity.pml`. The bug is open. A model that tested the fixes showed the fourth scenario on running nodes; only Spin has shown the others.

**How it showed.** In three [scenarios](../../docs/metadata.md#models), a decommissioned worker becomes `up` with the same disk, so it may take copies
before the operator erases it. In a fourth, its replacement stays decommissioned.

**Cause.** `Membership::record_heartbeat` compares a report with the node's record, which after a restore need not describe the disk that was decommissioned.
It also trusts `has_new_disk`, which holds for a disk's whole first process, and for each further one until `term` is saved.

**Fix.** None has been tried.

**Tests.** The `KNOWN_VIOLATION_` variants of `disk_identity.pml` and `test_restore_after_a_metadata_loss_does_not_decommission_a_replacement`, which are expected to fail.
