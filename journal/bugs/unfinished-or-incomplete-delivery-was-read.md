# Unfinished, superseded or incomplete deliveries were read

**Found by** models that tested the input and followed leads.

**How it showed.** Jobs completed on half of the rows, or with a false cycle: a glob below a staging directory, a part that
`_committed_ID` removes or `_metadata` omits, a part that `_metadata` lists and that is absent, `day.csv.part`, a file of zero bytes.

**Cause.** Only the last component of a glob was checked, markers were known by name but never opened, and nothing asked which
files the paths should have selected.

**Fix.** `DeliveryCheck` runs on the selected files, whichever path selected them. It reads the markers of their directories up to the
table's root, and refuses a selected file that is superseded or in transit, and an announced file that the paths would select. A job
that states its files waits instead. An empty file among files with headers needs `_SUCCESS` or a manifest.
The form of `_committed_ID` follows the tester's description, not a public sample; a marker in another form is ignored.

**Failed tries.** A model that reviewed the fix found that a manifest accepted the outdated `day.csv` beside `day.csv.part`; the job now
stalls. The first rules also refused complete unpadded part sets, `day-01-of-31.csv`, hidden checksums and empty logs, and were narrowed.
The same review found that complete part
sets of two counts under one name were both read; they are refused now.

A second review found that the narrowing went too far. A file in transit was ignored in an excluded directory although its time column would
have kept its rows, and rsync's names without a capital passed as checksums. Both are refused again. A third review showed that the first file
must not decide whether there is a time column, and that `partition-1-of-4` and `ordersPart1-of-4` announce parts too.

Four more traces were then still ignored, because each has a valid twin. Two readings are a reason to refuse, so each now fails unless the
other files settle it:

| Trace | Twin | What settles it |
|---|---|---|
| `.b.csv.crc` without `b.csv` | The part was renamed, compressed or removed on purpose | A file with its size and first CRC-32, or `b.csv.gz`. Otherwise the user removes the checksum file |
| `b.csv.6ef5b5da` | A name with a hash | Several such files and no plain `.csv`, or the file's own path |
| `train-00000-of-00001-ab12` beside other hashes | Two deliveries | A hash that several parts share names a delivery |
| `transfers-1-of-3` and `3-of-3` | `day-1-of-31` | A calendar word or count. Before, only words such as `part` announced files. The first wider rule refused complete sets whose names start with each part's time, and `1-of-05-01-2026` |

A further review found such complete sets still refused if two parts shared a second, or if the numbers were padded or followed `part`. Incomplete
sets of one count now complete each other; a writer's names must then differ only in digits that include a time of day. Any count from 1900 on had
passed as a year, which hid a gap in `-of-4096`, and `24h_1_of_3` and `end_of_day_1_of_3` had passed as periods. The same review found `000001_0.6eF5b5dA` read, for lack
of an extension, and three valid cases refused: a part that was moved to another selected directory, one that was renamed and compressed, and a deleted
part without bytes. The last passes only beside `_SUCCESS`, since a writer that has just started leaves the same checksum file.

The scan for markers ended at the first inaccessible hidden entry, and now skips it. A node judged from its own files alone whether an excluded directory
has a time column. For node-local input that no longer excuses an empty or an outdated file; the stated files already reveal a missing one.

**No fix is possible** for text that was cut between two rows, or a file that has not arrived and that nothing announces: the
remaining bytes are exactly those of a smaller, complete delivery. A gap in part numbers is no evidence, since writers omit empty parts.
Nor do names tell 29 of 30 parts `transfers-N-of-30` from a month with a holiday, a leftover set `-77aa` from an earlier delivery that is meant
to stay, or two downloads with lower-case suffixes from two files named by their hashes; the tests have these twins.
The manual's nightly job therefore uses `--manifest` with sizes.

**Cost.** The directory of a file that is named alone is listed, which is slow for an S3 prefix with very many keys. Each listing reads
the commit markers and `_metadata`.

**Test.** `delivery_check_test.cc`, and `test_nightly_manifest.py`.
