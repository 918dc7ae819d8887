# A file backup from before the upgrade is restored unnoticed

**Found by** a model that tested the [directory IDs](restore-reruns-complete-job.md). **Open.**

**How it shows.** The seeds' directories were copied under the release 888d8f9. After the upgrade, `night` completed with one cycle. The copies were restored with `cp -a`, and both workers
stayed down. `submit --job night` was accepted at once, and completed with another ID and no cycle (P9). With a backup from after the upgrade, it is refused.

**Cause.** `RestoreGuard::check_directory_ids` counts a seed's ID as changed only if the metadata has an earlier one. A backup of that release has none, so its restore looks like the first start after an upgrade.

**Not tried.** No fix was attempted, and none is shown to be impossible.

- A seed without a stamp could compare an existing file's creation and modification times. In a copy by `cp -a`, the creation is the later one. That would miss a copy that does not preserve modification times.
- Every first start could count as a restore. One worker that is down during an upgrade would then stop all jobs (F2).

**Remedy.** Start all nodes after such a restore, before any `submit`. Save a new backup after the upgrade.

**Test.** `test_name_of_a_job_that_a_file_backup_without_directory_ids_lacks_is_refused` is expected to fail. The archives of the releases list no worker, so it makes the backup
with the present program, whose seeds it prevents from writing a stamp. It passes if they write one.
