# Lookups missed IDs that an earlier release had normalized

**Found by** a model that read the manual against the promises.

**How it showed.** A job of 888d8f9 with `--ids normalized` may hold an ID that ends with `_x000D_`. The new rules remove that suffix, so a lookup of
the ID, as the job prints it, answered that it is unknown, or for another account (P5).

**Fix.** An ID that the job holds is used as it is, and only any other is normalized. That costs a further read for an ID that normalization changes.

**Test.** `ComponentTableTest.FindsAStoredAccountThatTheNormalizerWouldChange`.
