# A wide Parquet footer was parsed once per text column

**Found by** a model that reviewed the division of large footers.

**How it showed.** With `--since` below a date directory, a file of 150 text columns and 300 row groups took 9.2 s instead of 0.6 s. On S3 each
parse also fetches the footer again.

**Cause.** The search for a column with dates visited all row groups once per column, and each visit parses every part of a divided footer.

**Fix.** One visit examines all text columns.

**Test.** `test_wide_footer_is_not_fetched_once_per_column` in `test_s3_listing.py` counts the requests.
