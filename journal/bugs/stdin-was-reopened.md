# The file name `-` reopened stdin

**Found by** a model that tested the operator's tools.

**How it showed.** If stdin was a partly read file, `--exclude-accounts -` also excluded the accounts before the offset, with exit code 0. A socket gave
exit code 2, and a FIFO whose writer had closed blocked the command (I11, R5).

**Cause.** `read_text_file` opened `/dev/stdin`, which on Linux opens the underlying file again.

**Fix.** It reads descriptor 0 to its end, also a non-blocking one. A second option with `-` would read an empty list, and is refused.

**Tests.** `tests/cluster/test_standard_input.py`.
