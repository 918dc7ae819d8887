# A branch key was taken for an endpoint

**Found by** a model that tested the input fixes.

**How it showed.** Parquet `(buyer, seller)` below `branch=1001` was refused if one file was small, or if the columns had IDs of different forms.

**Cause.** The comparison of values ignored the list of attribute keys, and 16 distinct values counted only if both columns had the same character classes.

**Fix.** An attribute key is no candidate, except for a bank or an entity above a column with a usual endpoint name. Columns with 16 distinct values also win against any key whose size is unlike that of the accounts.

**Cost.** A table whose endpoint is named like an attribute, such as `branch`, and is its partition key, is read as an edge list of its two columns. A valid table has the same names and bytes.

**Test.** `test_attribute_key_that_resembles_an_account_is_no_endpoint` in `test_table_directories.py`.

[Some of these tables](label-below-an-entity-was-an-account.md) are refused by the names of their columns.
