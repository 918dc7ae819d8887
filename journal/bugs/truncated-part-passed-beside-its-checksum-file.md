# A truncated part passed beside its checksum file

**Found by** a model that tested clients.

**How it showed.** A copy of Spark output takes `.NAME.crc` and `_SUCCESS` first. If it was interrupted in the last part, which was then empty
or ended after a row, the job completed without the remaining rows.

**Cause.** A checksum file counted as evidence only if its part was absent.

**Fix.** The size of each checksum file is compared with that of its part, for the chunk size in its header. For a local part the CRC of the
last chunk is compared too, since a cut within that chunk leaves the size of the checksum file as it is. A manifest overrides the check only if it
states all sizes; neither a name nor a count shows a cut, so those jobs stall.

**Cost.** Each listing opens a local part and its checksum file once more. A part that was edited on purpose needs its `.crc` removed.

**On S3** the first fix compared only the sizes, since the last chunk takes further requests for each part in each listing. A cut within the last
chunk passed. The listing now sets `ListedFile::deferred_check`, and the one task that reads the end of the part compares the last chunk. That costs five requests for each
text part with a `.crc`, once and in parallel. Parquet needs none, since a cut removes its footer. The input is frozen by then, so a mismatch fails
the job also with `--expect-files`. `test_part_truncated_in_its_last_chunk_is_refused` in `test_s3_listing.py` shows it.

**Test.** `RefusesAPartThatDoesNotMatchItsChecksumFile`, `IgnoresAChecksumFileOfAnotherFormat` and `OnlyStatedSizesOrAFilterOverrideAChecksumFile` in
`delivery_check_test.cc`, and `test_truncated_part_beside_its_checksum_file_is_refused` in `test_s3_listing.py`.
