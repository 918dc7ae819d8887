# A subtotal in a first column with words was read as a transfer

**Found by** a model that inserted a row with a label and the row count into random valid files.

| Row that was read | Cause | Fix | Of 500 files, before | After |
|---|---|---|---|---|
| `Slut,3351,15351` two rows below the reference `MANUAL` | The label was compared with that row, so the column did not seem to hold references | A word there is replaced with the sample's first reference | 28 | 15 |
| `TRL,75,385050` between rows of several types | Inner rows were checked only in a first column of record codes or of values with digits | A trailer's code or the label of a total beside the row count is a trailer, unless most rows with that word are like transfers | 66 | 30 |

**Cost.** The first field of each row is now read in files whose first column holds words. The time was not measured.

**Open.** Nearly all remaining files have an unknown label or one letter, such as `Z`, in a column that often holds words. Any memo or rare type looks the same, and among
small integers an ID equals the row count by chance. `test_subtotal_among_types_is_refused` is the expected failure.

**Tests.** `TextEvidenceTest.FindsATrailerBelowWordsAmongReferences`; the scenarios `ControlRecordAmongTypes`, `SubtotalAmongTypes` and
`TypeThatIsAControlCode` of `TextVerdictPropertyTest`.
