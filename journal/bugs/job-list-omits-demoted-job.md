# `jobs` omitted a complete job during an import

**Found by** a model that wrote the Spin models, as a violation in `job_pages.pml`. On real processes, a list of several pages lacked
a complete job while a node returned with the manifest of an earlier job of that name.

**Cause.** The cursor is a submit sequence. Between two pages, the import lowered the later job's sequence below the cursor.

**Fix.** A page names the jobs before its cursor. If the asked node has not listed one of them, it reads the list again.
After 16 such attempts the request is `unavailable`. Deletions and failovers cause no repetition.

**Cost.** `ClientReply` has the new field `skipped_job_ids`: each page after the first carries the IDs of the earlier jobs.

**Tests.** `test_job_list_includes_a_job_that_an_import_demotes`, and `BUG_DEMOTED_JOB` in the model. Without the fix, the test fails
only if the import falls between two pages of one of its four readers.
