# An intact archived job was reported as destroyed

**Found by** a model that tested the operator's tools, in 2 of 2 runs.

**How it showed.** An operator restored the metadata first, and copied the blobs back later. Each archived job kept the reason "every copy of its
manifest is destroyed; delete the job and submit it again", and a repeated `submit` exited with 1.

**Cause.** `ResultRecovery` clears a stored loss only for a loaded job. The copies had the recorded digest again, so no audit loaded it.

**Fix.** `ArchiveAuditor` loads each such job once, one at a time.

**Test.** `ArchiveAuditTest.LossOfAManifestEndsWhenItsCopiesReappear`.

**Cost.** One read of the manifest.
