# The nightly recipe misled in three ways

**Found by** a model that tested the operator's tools. None needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A bad row was corrected, and `resume` then stalled the job and those behind it: the manifest entry "is missing" | The manifest is part of the job, and the file had another size | The reason names the file's size and the remedy. The manual no longer advises `resume` there |
| A repeated `submit` with the manifest's lines in another order was a conflict | The encodings were compared | The entries are sorted for the comparison |
| With `--manifest`, a job on an absent or empty directory failed, although the recipe said that it waits | The sentence was too broad | The recipe says when to submit |

**Rejected.** Waiting on a shared path without any file. The released manual promises an error there, and a mistyped path would hold up every later job.

**Tests.** `ListingTest.NamesTheRemedyForAFileOfAnotherSizeThanItsManifestEntry` and `test_resubmission_accepts_a_reordered_manifest`.
