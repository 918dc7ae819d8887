# A partitioned endpoint without a usual name was missed

**Found by** a model that tested input.

**How it showed.** Parquet `(src_ip, protocol)` below `dst_ip=` completed with no cycles.

**Cause.** The check of directory keys needed a column with a usual name.

**Fix.** A key that differs from a column only in the word for the other endpoint is refused too.

**Second fix.** `(srcaddr, protocol)` below `dstaddr=`, and `(source, label)` below `entity=` or `bank=`, were still misread. So were text files below any key.
No list of names is complete, so the values now decide wherever the names do not show that the two columns are a pair. A column is refused if the
directory's value resembles the other endpoint's accounts at least as much as it does, by character classes and size. A column of about the accounts' size wins if both
columns have 16 distinct values, and on a tie also if they share a third of them. A table that is partitioned by an account has a file for each, and one refused file fails the job.

Refusing every unknown pair of names below an unknown key was rejected: it is [the earlier regression](parquet-below-any-key-refused.md).

**Cost.** A small file of two unknown names, below an unknown key whose value looks like its IDs, needs `--source-column` and `--target-column`.

**No fix is possible** if, in every file, the other column looks like accounts and wins. `(a, b)` below `c=7` then has the bytes of an edge list of graph 7.

**Test.** `ParquetLayoutTest.AcceptsTwoColumnsBelowASystemOrABranch`; `test_table_partitioned_by_an_endpoint_of_any_name_is_refused` and the two tests
after it in `test_table_directories.py`.
