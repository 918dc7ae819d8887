# Restoring the seeds' snapshots destroyed newer jobs

**Found by** a model that tested the operator's tools.

**Symptom.** On four nodes, the three seeds' data directories were restored from file system snapshots. Four and five of eight newer complete jobs
were then unreadable, in two runs.

**Cause.** The manual offered such snapshots as a backup, but gave no steps to restore one. Rolling back a whole directory also removes its newer
blobs, and all copies of a blob may be on seeds.

**Fix.** The manual restores only the database of the snapshot, with a new cluster token, and warns against rolling back whole directories. Doing so still destroys
those jobs. Keeping a copy on a worker was not tried: it changes placement and repair, and cannot help a cluster that has only seeds.

**Test.** `test_restore_from_a_file_system_snapshot_keeps_a_newer_job_that_only_the_seeds_store` in `tests/faults/test_restore_procedure.py`, which runs the manual's commands.
