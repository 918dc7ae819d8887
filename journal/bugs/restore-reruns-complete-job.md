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

**Left.** After an unnoticed restore with those nodes, and [all that have logged the completion](restore-ignores-a-logged-completion.md), down for over 30 s,
clients can see the second run until they return
(`test_job_that_was_open_in_a_backup_does_not_run_again_without_its_workers`, expected to fail). Waiting for them without end would break F2. For a
job that the metadata does not know at all, see [restore-gives-name-away](restore-gives-name-away.md).

**Tests.** `JobManifestTest`, `test_restored_seeds_wait_for_the_workers_that_have_the_manifest`, and `tests/model/completion.pml`.
