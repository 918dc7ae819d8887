# A dated file on another node stalled complete Dask parts

**Found by** a model that tested the fixes.

**How it showed.** With `--node-local`, one node had `0.part` and `1.part`, and another `2026-01-02.csv` in the same directory. The job stalled.

**Cause.** Since 6750512, any name on any node that starts with a digit counted as a finished download of the same series.

**Fix.** Across nodes, only a name with up to five digits and nothing else before its extension counts, such as `1` or `01.csv`.

**Test.** `test_dask_parts_of_one_node_are_read_beside_an_unrelated_file`; `test_job_waits_for_a_numbered_download` covers the names that still stall.
