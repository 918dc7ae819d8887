# After an override and an upgrade, the only worker is awaited

**Found by** a model that reviewed [the wait after an upgrade](upgrade-repeats-override-wait.md). The wait is intended, and unchanged.

**How it shows.** The release 888d8f9 has used the override. After the upgrade, `submit` is refused as `unavailable` until the only worker has reported once, or is decommissioned. The error names it.

**Why it stays.** That release stores no report. In history A, the running worker reports after the override and fails before the upgrade. In history B it fails before it can report,
and has the only manifest of a job that the restored seeds lack. The release writes a node's record only for a new process, so the seeds' metadata can be equal in both. Accepting a job in A therefore
gives that job's name away in B (P9). The override is outside the failure model, so progress is not promised. Later jobs could show that the worker has reported in some histories; they are not examined.

**Tests.** `OverrideWaitTest.OnlyWorkerIsAwaitedOnceAfterAnUntrackedOverride`, and `BUG_UNTRACKED_FLAG_ENDS_WAIT` in `tests/model/override_wait.pml`.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
