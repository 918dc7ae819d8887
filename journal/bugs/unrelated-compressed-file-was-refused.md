# An unrelated compressed file was refused as truncated

**Found by** a model that tested [the fix for renamed parts](truncated-part-passed-under-another-name.md), as its regression.

**How it showed.** `tx.csv` was renamed, and its `.tx.csv.crc` stayed beside an unrelated `tx.csv.gz`. The job failed with exit code 2.

**Cause.** The check of a compressed part did not ask whether a renamed file matches the checksum file.

**Fix.** It asks before it refuses the file or defers the check. The renamed part may be compressed too.

**Cost.** Two short reads of each such checksum file, if a text file beside it has none.

**Test.** `test_unrelated_compressed_file_beside_a_renamed_part_is_read` in `test_checksum_files.py`.
