# An unrelated compressed file was refused as truncated

**Found by** a model that tested [the fix for renamed parts](truncated-part-passed-under-another-name.md), as its regression.

**How it showed.** `tx.csv` was renamed, and its `.tx.csv.crc` stayed beside an unrelated `tx.csv.gz`. The job failed with exit code 2.

**Cause.** The check of a compressed part does not ask whether a renamed file matches the checksum file.

**Open.** The earlier bug was a wrong answer, so its fix stays. Untried: calling `RenamedParts::try_match_part` first.

**Test.** `test_unrelated_compressed_file_beside_a_renamed_part_is_read`, an expected failure.
