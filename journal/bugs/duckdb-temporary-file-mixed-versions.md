# DuckDB's unfinished file was read with the outdated one

**Found by** a model that tested the connectors. A killed `COPY ... TO 'day.csv'` left `tmp_day.csv`. A job on the directory read both files and
reported 1,000 cycles, although neither version has any.

**Cause.** The names of files in transit included suffixes and a leading point, but no prefix.

**Fix.** `tmp_NAME` is a file in transit if the input also has `NAME` in that directory. DuckDB uses the prefix only if the target exists, so
`tmp_NAME` alone stays valid, and so does `NAME` alone, which is one complete version. A first version stalled although the manifest
stated the file, because the nodes get only the entries that they need; those now include such names.

**Cost.** Two complete files with such names must be passed by their own paths, or stated with `--manifest`.

**Test.** `tests/cluster/test_duckdb_temporary_files.py`.
