# Two Parquet columns were refused below a system or a branch

**Found by** a model that tested input.

**How it showed.** `(node1, node2)` below `source=t24`, and `(sender, other)` below `branch=001`, failed with exit code 2.

**Cause.** A key `source` always counted as the source account, and any unknown key whose value has a digit as the missing endpoint.

**Fix.** `source` and `origin` name a system above two account columns, or above names that differ only in their last character. Beside a
usual endpoint column, a digit no longer makes an endpoint of a key for an attribute such as a branch or a bank, of a key for that same
endpoint, or of any unknown key if the other column is named as an account.

**Left.** Two unknown and unrelated names below `source=t24` are refused, since `(sink, label)` below `source=A24` has the same form.
`--source-column` states the column.

**Test.** `AcceptsTwoColumnsBelowASystemOrABranch` in `parquet_layout_test.cc`, and `test_table_directories.py`.
