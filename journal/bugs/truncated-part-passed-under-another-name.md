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

**Second fix.** Two kinds of cut still passed.

| Cut | Fix | Cost |
|---|---|---|
| A compressed part beyond the limits, or on S3 within its last chunk | The read task, which decompresses the part anyway, compares its ends. For a renamed part it gets the likeliest last CRC, and searches the directory's checksum files only if that differs | A few short reads for each such part. A mismatch fails the job instead of stalling it |
| A renamed part whose old name is not selected, or with `--expect-files` or a manifest without sizes; a part that was rotated to `tx.csv.1.gz` | A checksum file without its part is no evidence that a part is missing there. But it shows that a file is only the start of that part: the file's first and last whole chunk have its CRCs at their indices, and no selected file is the whole part | Short reads of those checksum files, and of the text files that have none. A directory with unselected checksum files and such a file is listed again, on S3 twice. A moved and compressed part is decompressed in each listing |

The matching chunks must include two lines, since parts may share a header of over 512 bytes. A file that the next ones continue is the output of `split`, and passes.
Read tasks do not apply that exemption, so pieces that are also compressed, beyond the limits, need the `.crc` removed.

**No fix is possible** for two others.

- A part that was written compressed, and then decompressed or recompressed. Its checksums are of bytes that no longer exist, and the content does not determine
  those bytes. `test_checksums_of_compressed_bytes_fit_a_shorter_part_too` builds gzip files of a longer and a shorter part with the same `.crc`, by their modification
  times. One cut and the other intact, they leave identical directories.
  Compressing the part again was tried on 3.6 MB of rows, as evidence where the first chunk matches and the end does not. A cut part shows that. But so does
  an intact one that zlib wrote at level 5, or with a flush after each MiB; and GNU gzip differs in the first chunk already.
- A renamed part that the job does not require, cut before a whole chunk includes its second line. No CRC covers only surviving rows, and some continuation of any bytes
  has any CRC. The same files result if a part is left out on purpose beside a small, complete file.

**Test.** `test_checksum_files.py`; `RefusesATruncatedPartThatWasCompressed`, `RefusesATruncatedPartThatWasRenamed`, `RefusesALinkToATruncatedPart`,
`RefusesATruncatedPartAfterLargeCompressedParts` and `AcceptsAPartWhoseChecksumFileIsForOtherBytes` in `delivery_check_test.cc`.
