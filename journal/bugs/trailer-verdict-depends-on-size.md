# A trailer was a transfer, depending on the file's size or the row's offset

**Found by** a model that tested input. `9999999999,300000`, `Anzahl,300000` and a size line were refused at 600 rows and read at
300,000. A trailer before a repeated header was read if it ended a block of 64 KiB. `Zwischensumme,40` among IBANs and
`#1001,1002` were transfers at any size.

**Cause.** Each check saw what its reader happened to hold: the row count only in the first byte range, the next header only in the
same block, the size line's count only below 1 MiB, and labels only from a list of words.

**Fix.** A verdict is a function of five things that no boundary changes:

| Input | How each split gets it |
|---|---|
| The profile of the first 256 lines, without their own suspect rows | it reads them |
| The rows above | they are kept across blocks |
| The rows below | it looks ahead, also into the next split, if a block ends with a suspect row |
| The number of transfers above | it counts. A size line is checked by the coordinator, on the sum over all splits |
| Whether a word is an account anywhere in the file | it scans from the start until a row shows that. The evidence only grows, so stopping early gives the answer of a whole scan |

A split that lacks one of them for a suspect row gives no verdict, and the stage is repeated without splitting text files.
That keeps the work linear: a whole scan by every split would be quadratic. The same scan finds a decimal point for `1.500`,
which had depended on the block too.

**Failed tries.**

- A batch trailer among the first rows made its own shape usual, so the property test failed for small files only. The profile
  now omits rows whose first field is an outlier.
- "A word beside an ID of an unusual shape" refused a test graph with mixed IDs. It now applies only if nine in ten IDs have one form.

**Cost.** User CPU seconds of a node with two threads for a whole job without cycles: the median of three runs on a busy machine.
The new program also has the other changes of its commit.

| File | Release | New |
|---|--:|--:|
| 8M rows of integers | 0.74 | 0.75 |
| 3M rows of a date, integers and an amount | 0.34 | 0.47 |
| 3M rows of IBANs | 0.75 | 1.13 |
| 3M rows of names | 0.72 | 1.08 |
| 2,000 files of 500 rows | 0.37 | 1.08 |

A file with a suspect row may be read three times, twice by one task. The scan has its own buffers, and for zstd its own window.

**Left.** A trailer with the shape of a transfer and no label or record code has no trace. A valid transfer between two words that
occur nowhere else, among IDs with digits and without a value in another column, looks like a header and is refused; `--ids exact` reads it.

**Tests.** `TextVerdictPropertyTest` reads 34 kinds of row at four sizes: whole, compressed, and with seeded split and block ends
around the row. Also `TextMisreadingTest.TellsASubtotalFromANamedAccount` and `FindsTheDecimalPointAnywhereInTheFile`.
