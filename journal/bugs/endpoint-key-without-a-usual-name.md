# A partitioned endpoint without a usual name was missed

**Found by** a model that tested input.

**How it showed.** Parquet `(src_ip, protocol)` below `dst_ip=` completed with no cycles.

**Cause.** The check of directory keys needed a column with a usual name.

**Fix.** A key that differs from a column only in the word for the other endpoint is refused too.

**Open**, with an expected failure. Names without a separate, known word for the endpoint, such as `dstaddr` and `receiving_entity`. No fix was tried.

**Test.** `ParquetLayoutTest.AcceptsTwoColumnsBelowASystemOrABranch`.
