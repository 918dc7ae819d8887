# A truncated part passed beside its checksum file

**Found by** a model that tested clients.

**How it showed.** A copy of Spark output takes `.NAME.crc` and `_SUCCESS` first. If it was interrupted in the last part, which was then empty
or ended after a row, the job completed without the remaining rows.

**Cause.** A checksum file counted as evidence only if its part was absent.

**Fix.** The size of each checksum file is compared with that of its part, for the chunk size in its header. For a local part the CRC of the
last chunk is compared too, since a cut within that chunk leaves the size of the checksum file as it is. A manifest overrides the check only if it
states all sizes; neither a name nor a count shows a cut, so those jobs stall.

**Cost.** Each listing opens a local part and its checksum file once more. A part that was edited on purpose needs its `.crc` removed.

**Left.** On S3 only the sizes are compared, since the last chunk would take further requests for each part in each listing. A cut
within the last chunk passes there. A cut at a multiple of 512 bytes, as a buffered copy leaves it, does not.

**Test.** `RefusesAPartThatDoesNotMatchItsChecksumFile`, `IgnoresAChecksumFileOfAnotherFormat` and `OnlyStatedSizesOrAFilterOverrideAChecksumFile` in
`delivery_check_test.cc`, and `test_truncated_part_beside_its_checksum_file_is_refused` in `test_s3_listing.py`.
