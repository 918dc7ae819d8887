# Different accounts merged into one

**Found by** a model that tested the input.

**How it showed.** One number at two banks closed a false cycle in Parquet, after line 4,096, across two files, and with names such
as `bank_from`. In exports that protect IDs with a tab or `="..."`, all missing endpoints were one account.

**Cause.** The bank check was part of the layout of a text file. The test for an empty ID saw the protection as content.

**Fix.** Readers pass the bank columns on, `read` sends each pair of account and bank to the account's shard, and the stage
`compare_banks` examines all of them, in several passes if they exceed its memory. The tests for an empty ID, a missing-value marker
and a rounded number apply to the ID without its protection.

A model that reviewed the fix found that banks in directories such as `from_bank=A` still merged accounts. `open_split_reader` now
restores such a directory as a bank column, and as a part of a composite ID, since the refusal would otherwise have no remedy that keeps
the accounts apart. Equal or linked files below two banks are no longer copies of one. The next review found that DuckDB percent-encodes
keys too, as in `From%20Bank=A`, and that only values were decoded.

**Left.** Without a bank column for each endpoint, the input does not say which account a row means.

**Cost.** With bank columns and without endpoint options: two more columns are read, up to two more records per row are shuffled,
and one stage is added. Below a bank directory each batch's views are copied once. IDs with protection take the slower path of the parser.

**Test.** `account_identity_test.cc`, whose first test varies the rows, files, formats, splits and shards by seed, and
`test_table_directories.py`.
