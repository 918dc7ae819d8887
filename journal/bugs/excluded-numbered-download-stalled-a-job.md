# A numbered download in an excluded directory stalled a job

**Found by** a model that tested the fixes.

**How it showed.** With `--node-local --expect-files`, `date=2026-01-03/1.part` stalled a job whose `--until` excludes that day.

**Cause.** Since 6750512, the node left a possible Dask part to the coordinator before it checked the filter.

**Fix.** The node drops such a file from an excluded directory, like any other file in transit.

**Cost.** Dask parts of an excluded day count toward `--expect-files` only on a node with part 0.

**Test.** `test_numbered_download_in_an_excluded_directory_is_ignored`.
