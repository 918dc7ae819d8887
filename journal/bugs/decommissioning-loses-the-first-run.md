# Decommissioning destroyed the first result of a job that had run twice

**Found by** a model that tested the operator's tools.

**How it showed.** A job had [run again after a restore](restore-ignores-a-logged-completion.md). Three workers with every copy of a segment of its first run
became `decommissioned` without a warning. When the first manifest returned, its result was no longer whole, and the second stayed (P2, P9, O6).

**Cause.** For a complete job with an earlier logged run, decommissioning waited only while a node was down. The restored metadata did not list the manifest's holders.

**Fix.** It waits until that manifest is read, or the job is deleted. If both runs have the same result, the record takes the first run's sequence,
so that the wait does not begin again after that manifest is collected.

**Cost.** If the manifest is destroyed, decommissioning its holders no longer ends the wait; the operator must delete the job.

**Tests.** `LateDecommissionTest` and `LateManifestTest.SecondCompletionOfTheSameCommitsDoesNotBlockDecommissioning`.
