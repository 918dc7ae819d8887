# A partitioned endpoint was taken for an attribute

**Found by** a model that tested input. Parquet `(source, label)` below `target_entity=B1` was read as edges from each source to its label.

**Cause.** `is_attribute_key` exempted every key that ends with a word such as `entity` or `bank`.

**Fix.** A longer key is exempt only if the column in question is named as an account.

**Test.** `ParquetLayoutTest.AcceptsTwoColumnsBelowASystemOrABranch`.
