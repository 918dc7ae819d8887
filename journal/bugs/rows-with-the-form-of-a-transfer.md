# Subtotals, trailers, headers and comments with the form of a transfer were read

**Found by** a model that tested the fixes of the input checks. Each row below became an edge, and the job completed.

**Cause.** The checks looked at a row's words and shapes, and ignored what its numbers say about the other rows.

| Row | Evidence that is now used | Outcome |
|---|---|---|
| `Delsumma,Maj,225.00` | The amount is the sum of the rows above. The scan for evidence keeps running sums, so no list of labels is needed and the splits do not matter | The job fails |
| `TRL000300,20260105` | The digits after the letters are the row count, and no other ID starts with those letters | A bad row |
| `node1,node2` | The names differ in consecutive numbers, and no other row has an ID with these letters | The job fails |
| `#17,4101,4102` | The other rows have consecutive numbers in that column | The job fails |

Each has a valid twin, if an unlikely one, so the message names `--ids exact`.

**Failed tries.** A model compared 400 random valid files with their graphs. A count in any spelling refused the amount `$59.00` in row 60,
so a count must be plain digits. Evidence of an early row was applied to an equal last row. A sum of two rows would refuse the amounts
10, 20, 30, so it takes three; and a pair of names whose other rows state no sum is not refused for one that does.

**Cost.** The scan for evidence, which runs only for a suspect row, also parses up to 16 columns of numbers. A valid transfer
between two names that no other row of its file confirms is refused if its amount is such a sum by chance.

**No trace.** These rows are the same bytes as an ordinary transfer, and are read as one. docs/input.md lists them.

| Row | Valid twin |
|---|---|
| `Delsumma,Maj,12.50`, which is no sum of the rows above | `CASH,SUSPENSE,12.50` |
| `Delsumma,4101,30.00` below 10.00, 15.00 and 5.00; or such a row among IDs that are all words | `CASH,4101,30.00`, which passes on three receipts |
| `TRL999999,20260105` without the row count | A transfer of the account `TRL999999` |
| `#1234,4101,4102` among references that are not consecutive | A transfer with the reference `#1234` |

**Tests.** The scenarios `SumOf...`, `SumIn...`, `CountOf...`, `CountIn...`, `NumberedNamesAmong...`, `NumberedAccounts` and `LastCodeWithoutCount` of
`TextVerdictPropertyTest`; `TextEvidenceTest`; `tests/cluster/test_text_rows.py`.
