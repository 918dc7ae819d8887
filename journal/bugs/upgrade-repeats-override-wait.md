# After an upgrade, one down worker stopped all jobs

**Found by** a model that tested the restore fixes.

**How it showed.** The release 888d8f9 had used the override, and all nodes had run a job since. After an upgrade with one of three workers down, every `submit` was
refused as `unavailable`, without a timeout.

**Cause.** That release stored no `report_epoch`, so every node counted as unreported, and [one unreported worker](restore-reruns-complete-job.md) is awaited.

**Fix.** The first election after the upgrade sets `is_override_untracked` in the term, and the next override clears it. While it is set, jobs wait only for
two or more unreported nodes, or for the only worker. Restored directories and a restart of all seeds start their waits as before.
Treating every node as reported was rejected, because the override may directly precede the upgrade.

**Cost.** If it does, one of several workers is not awaited. The release did not wait for it either.

**Tests.** `OverrideWaitTest.OneDownWorkerStopsJobsOnlyAfterATrackedOverride`, `OverrideWaitTest.TwoDownNodesStopJobsAfterAnUntrackedOverride` and
`Election.OverrideOfAnEarlierReleaseIsUntrackedUntilTheNextOverride`.
On data of that release: `test_upgrade_after_an_override_does_not_wait_for_one_worker`.
