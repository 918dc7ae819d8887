# An empty part with a long suffix passed for a marker

**Found by** a model that tested the connectors.

**How it showed.** With an empty `tx.aab` among the parts of `split -a 3`, the job completed with only a warning.

**Cause.** Only suffixes of up to two letters counted as labels of a series, because longer ones may be types such as `.out`.

**Fix.** So does a suffix that starts with `aa`. From the 27th part on, the suffix is still an unknown word, as in
[the case of regions](empty-file-of-a-region-was-a-marker.md).

**Test.** `test_empty_part_with_a_long_split_suffix_is_no_marker`.
