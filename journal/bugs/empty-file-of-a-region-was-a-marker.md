# The empty file of a region passed for a marker

**Found by** a model that read the manual's list of undetected faults.

**How it showed.** With an empty `tx.apac` beside `tx.emea`, the job completed with only a warning.

**Cause.** A word as the extension was a label of a series only if it was a currency.

**Fix.** Files with one stem whose extensions are usual names of regions form a series.

**No fix is possible** for arbitrary words. An empty `tx.wires` beside `tx.cards` has the form of the marker `tx.stamp` beside `tx.edges`, and
[refusing both](marker-was-taken-for-an-empty-export.md) failed valid deliveries. `test_empty_file_with_an_unknown_label_is_refused` is expected to fail.

**Test.** `test_empty_file_of_a_region_is_no_marker`.

**Later.** [The plain rules](../input-plain-rules.md) closed it; see `test_empty_file_is_refused_unless_it_is_a_marker`.
