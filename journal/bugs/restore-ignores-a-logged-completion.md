# After a restore, a job ran again although the nodes had logged its completion

**Found by** a model that tested the operator's tools.

**How it showed.** A job was queued in an etcd snapshot, and its manifest was only on workers that had joined later. After the manual's restore those
workers started last. The job ran again at once, on the present input, and answered with another result under the same ID (P2, P8, P9).

**Cause.** `RestoreGuard` waited only for nodes that the metadata lists. The nodes' `complete-jobs` named the job, but counted only for
garbage collection, decommissioning and jobs that the metadata lacks.

**Fix.** An open job is `stalled` while a node has logged its completion and its record has none, until the manifest of that run is read. The reason names
the remedies: start all nodes, `cancel` to let later jobs run, or `delete`. A job's own completion does not count, also after `cancel` and `resume`,
or if a version without result sequences began it.

**Cost.** If the manifest is destroyed, or the cluster stopped between the log entry and the manifest's write and was then restored, the operator must
delete the job and submit it again. Decommissioning the holders no longer makes it run again.

**Left.** If the seeds' whole data directories are restored and every other node with the log entry is down, nothing shows the completion; see
[restore-reruns-complete-job](restore-reruns-complete-job.md). The unit tests of a second run and of the 30 s wait now start from that state.

**Tests.** `test_logged_completion_stalls_the_job_until_an_unlisted_node_has_its_manifest`, `LoggedCompletionTest`,
`JobManifestTest.CompletionWithoutAResultSequenceIsNotAnotherRun` and `tests/model/completion.pml`.

`test_no_lookup_is_answered_from_the_run_before_a_restore` relied on such a second run. It now removes the logs, and tests the caches of a running node
when the first run returns.
