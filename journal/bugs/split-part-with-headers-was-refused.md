# A part that was split into files with headers was refused

**Found by** a model that tested the input fixes.

**How it showed.** The first file was reported as truncated if the part's `.crc` remained.

**Cause.** The next file had to continue the part from its first byte, which is the repeated header.

**Fix.** The next files are also compared without that header, and also in the order in which `chunk-2` precedes `chunk-10`. The CRC must still match.

**Cost.** A few short reads, only for a file that is the start of a part.

**Test.** `test_part_may_be_split_into_files_with_a_header_each` in `test_checksum_files.py`.
