# Totals, footers and later headers bypassed their checks

**Found by** a model that reviewed the checks for subtotals. Each row became an edge, or reversed the rows below it, and the job completed.

| Row | Cause | Fix |
|---|---|---|
| `an,von,betrag`, an exact total or `Closing balance`, among eight or more named accounts | In such a file every word counted as an account | The word itself must be confirmed if the row has a word in the column of numbers, a long sum, or is the last and named like a total |
| `Totaal,Totaal,SUM` and `2026-01-05,Total,SUM` | Equal IDs, and a word as the target, were exempt before the sum was compared | The same check for a long sum |
| `an,von` or a total among IBANs and numbers | Two words were exempt unless all IDs had one form | They are checked if the sample has no other word |
| Twelve subtotals, of which one is inexact | It was added to the running sum, so all later ones differed, and the earlier ones counted as chance | A second sum starts at every label and recovers the first. A long sum may differ by the rounding of its summands |
| A subtotal of whole amounts such as `13.094` | The point was always decimal | Each column is added in both readings |
| `Debits,EUR,...` and `Credits,EUR,...` at the end | The first raised the maximum that the second was compared with | The maximum omits the labelled rows just above |
| `Exported by,jsmith,2026-01-06` at the end | A date counted as the value of a transfer | In the last row, a date alone does not |
| `TRAILER,ACME,EUR,SUM` among `D` records of names | Every control code was a type of transfer if the IDs were words | Only one letter may be that, and in the last row it needs a known ID or an inner row with that code |
| `_x000A_` or `_x000D__x000D_` after every target | One carriage return was removed | All escaped line ends are |

A long sum has eight or more summands and is over 1.25 times as large as every number above it. A file has few such records however
large it is, so millions of transfers between names do not match one by chance. The plain rule of three summands was not extended to
those files for that reason.

**Cost.** A transfer between two unconfirmed names whose amount exceeds those of the sample needs a scan, until a larger amount or a confirmation
is found. If that is far away, the files are read unsplit. The scan adds each column twice. Neither was timed. Two valid rows are
now refused until `--ids exact`: a last transfer between unconfirmed names with only a date, and `CASH,SUSPENSE` in two columns of mixed IDs.

**No trace.** docs/input.md lists these.

| Row | Valid twin |
|---|---|
| `an,von` in two columns with many named accounts | `ann,bob` |
| A subtotal of a few rows, or one below a larger amount, among many named accounts | `ann,bob,30.00` below 10.00, 15.00 and 5.00 |
| `H,ACME,PAYMENTS,20260105` between `D` records of names | A transfer of the type `H` |

**Tests.** `TextEvidenceTest.Finds...` and `ReadsAnEscapedLineEndAsAnInvisibleCharacter`; the scenarios `SumWith...`, `SumsOfDebitsAndCredits`,
`FooterWithDate` and `SweepOfNamedAccount` of `TextVerdictPropertyTest`.
