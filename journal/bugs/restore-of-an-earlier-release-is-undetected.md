# A file backup from before the upgrade was restored unnoticed

**Found by** a model that tested the [directory IDs](restore-reruns-complete-job.md).

**How it shows.** The seeds' directories were copied under the release 888d8f9. After the upgrade, `night` completed with one cycle. The copies were restored with `cp -a`, and both workers
stayed down. `submit --job night` was accepted at once, and completed with another ID and no cycle (P9). With a backup from after the upgrade, it is refused.

**Cause.** `RestoreGuard::check_directory_ids` counted a seed's ID as changed only if the metadata had an earlier one. A backup of that release has none, so its restore looked like the first start after an upgrade.

**Fix.** Every release replaces `client.json` at each start, so only in a copy that has not run yet is its creation later than its modification. A seed that finds this notes it in its
stamp, where it outlasts restarts, and its first ID counts as changed.

**Rejected.** Counting every first start as a restore: one worker that is down during an upgrade would stop all jobs. The times of `term`: it is replaced only in a new epoch,
so a directory that was moved long before the upgrade could count.

**Cost.** If most seeds' directories are moved by such a copy during the upgrade, jobs wait for every node, as after a later move.

**Left.** A restore that does not preserve modification times, such as `cp -r`, is not detected. Start all nodes after it, before any `submit`, and save a new backup after the upgrade.
`test_name_of_a_job_that_a_backup_without_directory_ids_and_times_lacks_is_refused` is expected to fail.

**Tests.** `test_name_of_a_job_that_a_file_backup_without_directory_ids_lacks_is_refused`, `DirectoryStampTest`, and on data of the release `test_restored_backup_of_a_release_waits_for_one_worker`.
An extracted archive is itself a restored backup, so `test_upgrade_after_an_override_does_not_wait_for_one_worker` now extracts with `tar --touch`; its assertions are unchanged.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
