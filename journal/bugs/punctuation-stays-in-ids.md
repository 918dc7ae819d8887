# Punctuation of the layout stayed in the IDs

**Found by** a model that tested input. With the delimiter `~|~` or a `;` after each row, no target equaled a source, and the job
completed with no cycle. A byte-order mark before a quote split an account. A file whose rows end with U+0085 was one header.

**Cause.** Names are matched without their punctuation, but the IDs kept it. The check for that knew eleven characters, looked
at 32 rows and the first part of an ID, and gave up if those rows had one target. A byte-order mark was removed from a field
only after the parser had missed its quote. A header could have any width.

**Fix.** A character at the same edge of every source or every target is refused if the header has it there too, if it surrounds
every delimiter, if it is structural, or if the IDs match without it. A second delimiter at the edge of one ID is refused in any
row and any part. A block ends before a row with a byte-order mark, and the next one starts behind the mark. A line is refused
if a possible line end divides it into rows of equal width, and so is a header with values and no rows.

A carriage return that is written as `_x000D_`, `\r` or `^M` has letters, so that check missed it. It now counts as an invisible
character: the comparison of spellings refuses two IDs that differ only in it, in any rows, files and formats, and `--ids normalized` removes it.
Any other suffix counts only on a whole column, because `7_in` and `7` may be two accounts. For the effect on earlier jobs, see
[lookups-miss-ids-of-earlier-rules](lookups-miss-ids-of-earlier-rules.md).

**Failed try.** Refusing every ID that ends with `;` also refused the account `&amp;` of `test_account_ids.py`.

**Tests.** In `TextMisreadingTest`: `RefusesADelimiterOfSeveralCharacters`, `RefusesASecondDelimiterInAnyRowAndPart`,
`IgnoresAByteOrderMarkAtTheStartOfAnyRow` and `RefusesRowsWithAnUnknownLineEnd`. Also
`TextEvidenceTest.ReadsAnEscapedLineEndAsAnInvisibleCharacter`.
