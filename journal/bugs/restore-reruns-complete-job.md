# After a restore, a complete job ran again and its result was replaced

**Found by** a model that tested the operator's tools. The seeds were restored to a time when the job was open, and started 15 s
before the workers, which had every copy of its manifest. The seeds ran the job on the next day's files, and kept that result.

**Cause.** A new coordinator ran jobs after 0.8 s, whichever nodes had reported. Of two complete runs, the metadata's won. A job
also ran again if reading its manifest failed or took over 3 s.

**Fix.** `RestoreGuard`. After the override, no job runs and none is accepted while the nodes that have not reported since could
hold every copy of a manifest; each node's record keeps that across elections. A job whose newer manifest is listed waits until it
is read. A restore that loses no epoch cannot be told from a power loss, so after a restart of all seeds an open job waits for
missing nodes for only 30 s; so do submissions, if a node has blobs of an unknown job. If it does run again, the result that completed first replaces the second when its manifest appears.

**Cost.** After the override, two missing nodes stop all jobs until they are started or decommissioned. After a restart of all
seeds, they delay an open job by 30 s.

**Second fix.** The claim that a restore cannot be told from a power loss was too broad, as a model that reviewed it found: no program that copies
files preserves their creation time. Each seed has a `directory-stamp` with a random ID and its own creation time, and draws a new ID if the time is
wrong. The file is replaced at each start and completion, so that a restore in place, which skips unchanged files, overwrites it too. New IDs on a majority of the seeds are outside
the failure model, so they start the wait of the override, which has no timeout. Inode numbers and change times were rejected: a remount or a `chown` alters those.

A worker that had been down at the completion also ended both waits, although the one other worker had the only evidence. Any unreported worker is now awaited.

**Cost of that.** One more synced file per seed, at its start and for each job. After the override, or after most seeds' directories were restored or moved
together, one missing worker stops jobs until it is started or decommissioned. After a restart of all seeds it delays open jobs by 30 s.

**Left, and why no fix exists.** Clients can see a second run, while [all nodes that have logged the completion](restore-ignores-a-logged-completion.md) are down, in two cases.

1. *Disk snapshots.* Take history A: all nodes lose power at time t while the job is open, and the workers never return. In history B the seeds' block
   devices are saved at t, the job completes, all nodes stop, the devices are restored, and the workers stay down. The seeds start at the same moment in both. Their disks are equal bit for
   bit, including the file system's own data, as are their clocks, and they receive no message. So they act alike. F2 requires that the job runs in A,
   and therefore it runs in B. A counter outside the disks would tell them apart, but no machine is required to have one. File copies on a file system without
   creation times are the same to the program. So are backups from before the first stamp, unless [they preserve modification times](restore-of-an-earlier-release-is-undetected.md).
2. *Nodes that joined after the backup.* The same argument holds with a history A in which the same backup is restored, but no node joined and the job never
   completed. Every listed node reports in both. Only the operator knows the difference.

`test_job_that_was_open_in_a_backup_does_not_run_again_without_its_workers` shows the first, and is expected to fail. For a
job that the metadata does not know at all, see [restore-gives-name-away](restore-gives-name-away.md).

**Tests.** `JobManifestTest`, `DirectoryIdTest`, `DirectoryStampTest`, `test_restored_seeds_wait_for_the_workers_that_have_the_manifest`,
`tests/faults/test_restored_seed_directories.py`, `tests/model/completion.pml` and `tests/model/restore_wait.pml`.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
