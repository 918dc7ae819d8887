# A job completed while every replica of a partition was down

**Found by** a model that tested the core. The fix of [job-without-manifest.md](job-without-manifest.md) caused it.

**Symptom.** The outage began while the job waited for its manifest, on full disks or across a failover. The job then became `complete`.
Its answer was exact, but partly unreadable.

**Cause.** The holders of the result were pinged only before that wait.

**Fix.** They are pinged again after it, which costs one round trip per job.

**Test.** `JobManifestTest.OutageThatBeginsWhileTheManifestIsRefusedStallsTheJob`.
