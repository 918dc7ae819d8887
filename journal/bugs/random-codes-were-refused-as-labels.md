# Random codes and rare references were refused as labels

**Found by** a model that passed random valid files of 1 to 1,500 rows to the text reader, with 16 kinds of ID and 16 kinds of first column.
It refused 166 of 73,466 files. The remedy `--max-rejected-rows` would have dropped a transfer.

| Refused row | Cause | Fix |
|---|---|---|
| `ORHPBZ,879400115,721410,383` among base-36 references; two base-62 IDs without a digit | Every value without a digit was a word | `RandomCodeFormat`: a value with the size and alphabet of a column of random codes is a code |
| Any row of such a file | A code with few digits passed for a later header and ended the sample, sometimes after five rows | The same |
| `NOTPROVIDED,...` with an amount that equals the row count | Any column could state the count | Beside a usual ID, only an ID can |
| `NOTPROVIDED,...` with short integers or named accounts | Their shapes were not in the sample | Among integers of varying size a shorter one is no evidence, and neither is a confirmed account |
| `rent,4,5` as the last row below `invoice 12` | A column of phrases counted as one of numbers | It needs the word of a total |
| `INTEREST,INCOME,2026-01-05` as the last row, although inner rows have these IDs | Only a transfer with another account confirmed a name | An inner row does too |

With the first four fixes, the same generator had 28 refusals in 108,625 files, of which 2 had over 40 rows. They are rows with two readings, such as a
single `ATM,CASH` in two columns; see [named accounts](named-accounts-were-refused.md).

**Cost.** These are now transfers: an inner subtotal with an unknown label, no count and two short integers among IDs of varying size; an unknown label with
the size and alphabet of its column's codes; and a footer that recurs in concatenated files without headers.

**Tests.** In `TextEvidenceTest`: `KeepsARandomReferenceWithoutDigits`, `KeepsRandomIdsWithoutDigits`, `KeepsARareWordAmongReferences`,
`KeepsALastMemoWithoutDigits` and `KeepsALastRowWhoseNamesAnInnerRowHas`.
