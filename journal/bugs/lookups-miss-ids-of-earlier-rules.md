# Lookups missed IDs that an earlier release had normalized

**Found by** a model that read the manual against the promises.

**How it showed.** A job of 888d8f9 with `--ids normalized` may hold an ID that ends with `_x000d_`. The new rules remove that suffix, so a lookup of
the ID answered that it is unknown, or for another account (P5).

**Fix.** If the earlier rules give another form and the job holds it, the lookup uses that. A later job holds no such form.

**Failed try.** Preferring only the ID as it was passed. A model that tested the clients showed that it misses `7_x000D_`, the spelling in the input.
A lookup [needs both](listed-id-resolves-to-another-account.md).

**Tests.** `ComponentTableTest.UsesTheFirstSpellingThatItHolds` and `IdNormalizerTest.AlsoGivesTheFormThatKeepsAnEscapedLineEnd`.
