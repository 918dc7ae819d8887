# Padded text in a binary Parquet column lost cycles

**Found by** a model that tested the connectors. With `"ACC100      "` as a source and `"ACC100"` as a target, or a CR after each target, a job
found 0 of 20 cycles. `" "` for a missing account gave 40 false cycles through `\x20`.

**Cause.** The reader writes such values in hexadecimal, which hid them from the checks for spellings and missing values.

**Fix.** Normalization decodes the hexadecimal form of padded text, so two spellings fail the job and `--ids normalized` merges them. The reader trims
blank values and padded markers, which makes them bad rows. Otherwise an ID still depends only on its value. Trimming whole columns that look like
text was considered and not tried: the same bytes could become two accounts in two files.

**Cost.** With `--ids normalized`, a binary number that looks like padded text is listed as that text, as one that looks like text already was.

**Still open.** Padded values of up to four bytes are not compared, because binary integers of that size would collide. Neither are NUL padding
and a single padding byte in a column of the fixed length 16: they equal little-endian integers and UUIDs. In the reverse case, binary
numbers whose bytes are printable are compared as text, so 20,000 random IDs of four bytes were refused as two spellings. No fix of that was tried.

**Tests.** `tests/cluster/test_binary_ids.py`; for the open cases, `tests/cluster/test_known_binary_id_issues.py`.

**Later.** [The plain rules](../input-plain-rules.md) closed the open cases with the check `binary-ids`; they are in `test_binary_ids.py`.
