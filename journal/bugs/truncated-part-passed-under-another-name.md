# A truncated part passed beside its checksum file under another name

**Found by** a model that tested input.

**How it showed.** A truncated part beside Hadoop's `.NAME.crc` gave a complete job if it was compressed afterwards (250 of 400 cycles, 200 if it
was empty), renamed with the cut in its last chunk (395 of 400), or read through a symbolic link (50 of 200).

**Cause.** A compressed part was matched only by its name or first chunk, and a renamed one by its chunk count and first chunk. A checksum file
was sought only beside the link.

**Fix.** A renamed or compressed part must have the chunk count, the first CRC and the last CRC of its checksum file. The checksum file is also
sought beside each target in a chain of links.

Up to eight nodes list the input several times, each on one thread, so a listing cannot decompress all input. It first reads the content size
from the gzip trailer or the zstd header. That size is wrong for several streams or padding, so only decompression, in blocks of 1 MiB, refuses a part:

| Stated size | Decompressed in each listing |
|---|---|
| Gives the expected chunk count | the parts that fit into 64 MiB in total |
| Gives another count, or is absent | parts of any size, until 256 MiB have been read |

Renamed parts have limits of their own, of the same sizes. Each block counts as progress, and the zstd window counts against the reader's memory.

**Cost.** That decompression, only for parts that were compressed after their checksum file was written. Each listing also makes one `readlink` for
each local file, one `stat` for each compressed one, and a few short reads for each renamed or compressed part. On S3 each read is a request.

**Left.** These cuts pass. Each kind has an expected failure in `test_known_delivery_issues.py`.

- A compressed part beyond the limits. With one stream that states its size, only a cut within the last chunk passes, as it does on S3 for a part
  that kept its name. A complete check belongs in the read tasks, which decompress the part anyway but do not get its checksums.
- A part that was written compressed, and then decompressed or recompressed. Its checksums are of bytes that no longer exist.
- A renamed part whose old name the paths do not select, or in a job with `--expect-files` or `--manifest`. Its checksum file cannot be told from
  that of a part which is left out on purpose. On S3, the paths must also select the old name of a part that was only compressed.

**Test.** `RefusesATruncatedPartThatWasCompressed`, `RefusesATruncatedPartThatWasRenamed`, `RefusesALinkToATruncatedPart`,
`RefusesATruncatedPartAfterLargeCompressedParts` and `AcceptsAPartWhoseChecksumFileIsForOtherBytes` in `delivery_check_test.cc`.
