# Row checks refused valid files by chance, and two options still dropped transfers

**Found by** a model that reviewed the checks for subtotals and for `--skip-lines`. c2e0ec4 read the refused files.

| Symptom | Cause | Fix |
|---|---|---|
| `CASH,SUSPENSE,500` after 500 rows was refused, and so was a row number that is slightly out of order | Any integer that equals the row count was evidence | Only in a column without integers. In the last row, a number within 8 of the previous one is no count |
| `dave,erin,gift` was a header below the note `2nd payment` | One value made a column of numbers | With missing values, it takes three numbers and half of the rows |
| `#88213` among 1001, 1002, ... was refused | The number was not compared | It must be within or next to the range of the column |
| `--skip-lines` was refused for one header in all files | A file reported its skipped line only if that could be a transfer, so equal lines seemed to differ | Every file reports the source of its skipped line |
| `--skip-lines` was refused for `HDR20260105,BANKA,300` and for a title with an empty ID | Any number made the line a possible transfer | An ID with digits must have a usual shape, and no ID may be empty |
| `--skip-lines` dropped a transfer whose reference is a word, `acc1,acc2`, or one with a short ID | The word proved a header, and the others were not compared across files | Two typical IDs outweigh the word, and the others are compared |
| `--max-rejected-rows` dropped the transfer `T,41,6017` | The code alone made it a bad row | Without the row count it has two readings, and the job fails |

**Cost.** A subtotal that states only a count, in a column of integers, is a transfer. A trailer `T` with two possible IDs and no count must be removed.

**Tests.** `TextEvidenceTest.Keeps...` and `SkipsTheSameKindOfLineInAllFiles`; the scenarios `AmountEqualToRowCount` and `ControlCodeWithoutCount` of
`TextVerdictPropertyTest`; `last_transfer_with_trailer_code` in `tests/cluster/test_text_rows.py`.
