# `--skip-lines` and `--max-rejected-rows` dropped transfers, and `--skip-lines` refused headers

**Found by** a model that tested the fixes of the input checks.

| Symptom | Cause | Fix |
|---|---|---|
| `--skip-lines 1` dropped `ann,bob` from a file without a title | The names were looked for only in the first 256 lines of that file | Every split compares its rows with the skipped names. Across files, a skipped line that could be a transfer must start like those of the other files |
| `--skip-lines 1` refused `H,20260105,20260106` above `D,...`, and `node1,node2` above `user1,user2` | Only the size of the IDs was compared | A header's record code or a word in a column of numbers settles it. Numbered names are transfers only if another row has one |
| `--max-rejected-rows` skipped the transfer `# 12 rent,4101,4102` | Every comment with the fields of a transfer was a bad row | It is a bad row only if it is prose, or the rest of the field is a value of its column. Otherwise the job fails, and quotes or `--ids exact` keep the transfer |

**Cost.** A commented-out row whose first column is free text must be removed. If the skipped line has names, each row's IDs are compared with them.
Files of named accounts whose skipped headers have different unusual names need `--ids exact`.

**No trace.** `ann,bob` above `cy,dan`, with neither name in another row and no other file that starts differently, is the same as the header
`von,an` above `cy,dan`. The option [is obeyed](skip-lines-drops-an-atypical-first-transfer.md).

**Tests.** In `TextEvidenceTest`: `SkipsAHeaderRecordOnRequest`, `FindsASkippedAccountInAnyRowOfTheFile` and `ComparesTheSkippedLinesOfAllFiles`.
`TextAmbiguityTest.RejectsACommentThatCouldBeATransfer`, which had expected the transfer to be skipped. `tests/cluster/test_text_rows.py`.
