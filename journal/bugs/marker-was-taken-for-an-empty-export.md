# A marker was taken for an empty export

**Found by** a model that tested the input fixes.

**How it showed.** An empty `TX_20260105.chk` beside `TX_20260105.out` failed the job.

**Cause.** Any two unknown extensions of one length formed a series.

**Fix.** Unless the extension of a format precedes it, a label must have at most two characters, have a digit, or be a major currency.

**Cost.** An empty file with another word as its label passes for a marker, with a warning, [unless it is a region](empty-file-of-a-region-was-a-marker.md).

**Test.** `test_marker_may_have_an_extension_as_long_as_that_of_the_data` in `test_table_directories.py`.
