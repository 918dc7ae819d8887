# A Parquet table of two columns was refused below any key

**Found by** a model that tested the fixes of the input checks. 888d8f9 read such tables.

**How it showed.** `(sender, counterparty)` below `region=eu`, or below an ancestor `env=prod`, failed with exit code 2.

**Cause.** The check for a table that is partitioned by an endpoint suspected every `KEY=VALUE` directory of the path that was no time.

**Fix.** Only the directories directly above the file count. A column that names a party, such as `counterparty`, yields only to a usual endpoint key.
An unknown column also yields to a key that names a party or an account, and to an unknown key whose value has a digit.

**Left.** `(src, other)` below `empfaenger=anna` is read, since it has the form of `country=de`. `--target-column` states the column.

**Test.** `AcceptsTwoColumnsBelowAnUnrelatedKey` in `parquet_layout_test.cc`, and `test_table_directories.py`.
