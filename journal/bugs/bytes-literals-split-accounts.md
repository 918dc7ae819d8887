# IDs written as Python bytes literals lost cycles

**Found by** a model that tested the connectors. With plain IBANs in one file and `b'DE89...'` in another, a job found 0 of 20 cycles.

**Cause.** `b'...'` was not among the known kinds of quoting, and counted as a label only around a number.

**Fix.** A literal without escapes is a spelling of its text: both together fail the job, and `--ids normalized` merges them. `b''` is a
missing-value marker. No other fix was tried.

**Test.** `tests/cluster/test_bytes_literals.py`.
