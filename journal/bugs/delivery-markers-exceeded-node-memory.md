# `_metadata` and commit markers were parsed outside `--node-memory`

**Found by** a model that tested the connectors (`_metadata`), and by the model that fixed it (`_committed_ID`).

**How it showed.** A table of 2,000 parts, 10 row groups and 50 columns has a `_metadata` of 124 MiB. Each of three nodes peaked at about 1,030 MiB
with `--node-memory 512MiB`, and at 65 MiB without that file. Two `_committed_ID` files with 400,000 names each took a node of 128 MiB to 330 MiB.

**Cause.** The delivery check called `parquet::ReadMetaData` for `_metadata` and for each part that it omits, which parses a whole footer. It also read
each commit marker whole, built its JSON tree and kept every name. It ignored a marker above 256 MiB.

**Fix.** `try_scan_row_groups` reads a footer once with Thrift and keeps only the row count and path of the current row group. The commit markers are
streamed too, whatever their size; a 64-bit hash of each removed name counts against the reader budget. A marker that adds an absent file is read twice.
The table now peaks at 61 to 69 MiB in six runs.

**Failed tries.** The first scan took a new Arrow buffer for each read of 1 MiB, as `ParquetFooter` did. Some nodes then still peaked at 163 to 185 MiB.
Both now reuse one buffer. `ParquetFooter` itself was not used for the summary: it fetches each 128 KiB separately, about 1,000 S3 requests for this table.

**Tests.** `test_large_parquet_summary_is_checked_on_the_smallest_node` and `test_large_commit_markers_are_checked_on_the_smallest_node` in
`test_input_memory.py` fail without the fix. `test_parquet_summary_is_checked_in_few_requests` in `test_s3_listing.py` counts the requests.
