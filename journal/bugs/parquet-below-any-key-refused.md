# A Parquet table of two columns was refused below any key

**Found by** a model that tested the fixes of the input checks. 888d8f9 read such tables.

**How it showed.** `(sender, counterparty)` below `region=eu`, or below an ancestor `env=prod`, failed with exit code 2.

**Cause.** The check for a table that is partitioned by an endpoint suspected every `KEY=VALUE` directory of the path that was no time.

**Fix.** Only the directories directly above the file count. A column that names a party, such as `counterparty`, yields only to a usual endpoint key.
An unknown column also yields to a key that names a party or an account, and to an unknown key whose value has a digit.

**Failed try.** A model that reviewed the fix found that `dst=7/HIVE_UNION_SUBDIR_1/` hid the key, so a payment's number was read as the target.
That subdirectory now belongs to the table, and a usual endpoint key counts above any directory. Tables without a usual name had never been
checked: a row ID such as `txn_id` now yields to any key that is no period, location or unit of work, and a column beside a party yields to a key
that names a party. A key such as `to_user` counts also if its value has no digit.

**Left.** `(src, other)` below `empfaenger=anna` is read, since it has the form of `country=de`. So is `(a, b)` below `c=7`, whose valid twin is
`(node1, node2)` below `graph=3`. `--target-column` states the column.

**Test.** `AcceptsTwoColumnsBelowAnUnrelatedKey` and `RefusesATableThatIsPartitionedByAnEndpoint` in `parquet_layout_test.cc`, and `test_table_directories.py`.
