# A subtotal in a first column with words was read as a transfer

**Found by** a model that inserted a row with a label and the row count into random valid files.

| Row that was read | Cause | Fix | Of 500 files, before | After |
|---|---|---|---|---|
| `Slut,3351,15351` two rows below the reference `MANUAL` | The label was compared with that row, so the column did not seem to hold references | A word there is replaced with the sample's first reference | 28 | 15 |
| `TRL,75,385050` between rows of several types | Inner rows were checked only in a first column of record codes or of values with digits | A trailer's code or the label of a total beside the row count is a trailer, unless most rows with that word are like transfers | 66 | 30 |

**Cost.** The first field of each row is now read in files whose first column holds words. The time was not measured.

**Unknown labels**, such as `Z`, made up nearly all remaining files. One ID that equals the row count is no evidence, because that happens by chance. `LabelEvidence` therefore
asks whether every row of the file with that label states a row count, and whether [chance is excluded](valid-rows-refused-as-subtotals.md).
The job then fails, and `--max-rejected-rows` does not skip the row. The test is `TextEvidenceTest.RefusesAnUnknownLabelThatOnlyRowCountsFollow`.

This costs a look at the size of both IDs in each row of such a file. A very rare short ID among IDs of one size makes the job scan the first 25,000 rows again.

**No fix is possible** for a single row with fewer signs. `Z,150,6017` among integers from 1 to 9999, the same among those of six digits, and `Z,150,6017,12.50` are
each an ordinary transfer of a rare type from the account 150. A file with small IDs has about one row whose ID is its row count.

**Open**, with an expected failure, are repeated subtotals among integers of varying size, if the first 256 lines have fewer than two and an ID has a usual size. Only the exact row count at every row
would show them, so every valid file of that kind would have to be read in one task. Also open are subtotals that are too few to exclude chance, or start after 25,000 rows; `test_subtotal_among_types_is_refused` is the expected failure.

**Tests.** `TextEvidenceTest.FindsATrailerBelowWordsAmongReferences`; the scenarios `ControlRecordAmongTypes`, `SubtotalAmongTypes` and
`TypeThatIsAControlCode` of `TextVerdictPropertyTest`.

**Later.** The open cases became a stated limit of the input, which `test_subtotal_with_the_form_of_a_transfer_is_a_transfer` pins.
