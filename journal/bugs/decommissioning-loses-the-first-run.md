# Decommissioning destroyed the first result of a job that had run twice

**Found by** a model that tested the operator's tools.

**How it showed.** A job had [run again after a restore](restore-ignores-a-logged-completion.md). Three workers with every copy of a segment of its first run
became `decommissioned` without a warning. When the first manifest returned, its result was no longer whole, and the second stayed (P2, P9, O6).

**Cause.** For a complete job with an earlier logged run, decommissioning waited only while a node was down. The restored metadata did not list the manifest's holders.

**Fix.** It waits until that manifest is read, or the job is deleted.

**Cost.** If the manifest is destroyed, decommissioning its holders no longer ends the wait; the operator must delete the job.

**Regressions,** found by a model that tested the fix. An archived job that had run twice counted as under-replicated after each failover, since nothing
read its other manifest again. An available manifest now suffices until the job is loaded (`ArchivedSecondRunIsNotUnderReplicatedAfterAFailover`).

Two runs with equal commits counted as one: the first manifest was collected, and only etcd recorded that it had been read. After a further restore,
the wait was for that manifest, and never ended. Runs are now compared by their result sequences, as the nodes' logs do, so both manifests stay and the first run
replaces the second like any other. That costs one more manifest until the job is deleted. Exempting imported records was rejected, as it brings the loss back. Rewriting the current manifest
before collecting the first was not built: a restore in between could import the first, whose component table may be gone, and take the second for redundant.

**Tests.** `test_second_restore_of_a_job_with_two_equal_runs_awaits_no_manifest`, `LateDecommissionTest` and `LateManifestTest.SecondCompletionOfTheSameCommitsDoesNotBlockDecommissioning`.
