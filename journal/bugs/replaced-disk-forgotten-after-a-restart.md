# A replaced disk was recognized only until its node restarted

**Found by** a model that tested the operator's tools.

**How it showed.** A worker was decommissioned, a backup was saved, and a new machine took the address and was rebooted. After the restore it was
`decommissioned`, got no work, and its node-local files were not listed (P9).

**Cause.** Only `has_new_disk` cleared the flag, and it holds only in a disk's first process. The model that fixed it found the same mistake in the check
of a repeated `submit`: after a reboot of the replacement, the files that were lost with the old disk counted as removed, and the command exited with 2.

**Fix.** A node that starts without a `term` draws a disk ID, stores it in that file and reports it. The node's record keeps the ID,
and another ID means another disk. Its use for a repeated `submit` was [undone](disk-id-was-trusted-too-far.md). The seeds' directory ID does not suit, because it also changes when a directory is copied.

**Cost.** 24 bytes in `term`, which earlier releases ignore.

**Open.** A data directory that an earlier release created or ran has no ID, nor has one whose `term` was damaged. A restore leaves such a replacement `decommissioned`.
No fix was tried. Drawing an ID at the upgrade would not do, because the decommissioned disk would get a new one too, and return to service. Other evidence, such as the creation time
of the directory, was not examined.

`test_restore_does_not_decommission_a_replacement_without_a_disk_id` is expected to fail; it truncates `term` to the earlier format. The remedy is to stop the node, delete `term` and start it,
as `test_deleting_term_recommissions_a_replacement_without_a_disk_id` does.

**Tests.** `test_restore_does_not_decommission_the_replacement_of_a_decommissioned_worker`
and `TermGuardTest.DrawsADiskIdOnlyIfTheFileIsMissing`.
