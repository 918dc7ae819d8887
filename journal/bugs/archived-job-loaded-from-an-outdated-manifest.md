# An archived job was loaded from the manifest before its recomputation

**Found by** a model that tested the operator's tools with real processes.

**How it showed.** Every copy of a blob of an archived job was destroyed while one holder of its manifest was off. The job was
recomputed, verified and archived again. When that node returned, the collector deleted the recomputed blobs on every disk. With
the input removed, the loss was permanent.

**Cause.** `list_manifest_copies` ignored the part of a manifest's name that a recomputation advances, so that restored metadata
could open the job from a later manifest. It thereby also listed earlier ones. Their digest is the same, and the new blobs looked
uncommitted.

**Fix.** Only a manifest whose name is at least that in the job's record qualifies.

**Cost.** If all five copies of the present manifest are destroyed, an earlier one no longer opens the job.

**Test.** `RangeRecomputationTest.AnArchivedJobIsNotLoadedFromTheManifestBeforeItsRecomputation`.
