# References and types of transfer were refused as trailers

**The rule that read such labels as transfers was undone**, because it [read trailers too](consecutive-trailers-were-read-as-transfers.md).
Only the placeholders and the refusal to skip remain; the figures below predate that.

**Found by** a model that tested input. The counts are from 500 random files of each kind, with 12 to 4,500 rows and nine kinds of ID.

| Valid row | Cause | Fix | Refused before | After |
|---|---|---|---|---|
| `NOTPROVIDED,244,977,529` as row 978 | A word among references and an ID that is the row count made a subtotal. Among small integers that happens by chance | `NOTPROVIDED` and `NONREF` are no labels | 2 | 0 |
| The same with another word, such as `MANUAL` | The same | `AccountEvidence::could_mark_transfers` | 4 | 1 |
| `T,3444,1874` among the types `D`, `T` and `F` | If most rows started with `D`, `T` and `F` were control records | The same | 91 | 17 |

A label marks transfers if most of its rows have IDs of the usual shapes and state no count or batch number. The file needs three such rows, of
which two are consecutive and have one label. With the majority alone the job still fails, but `--max-rejected-rows` no longer skips the row.
Of 2,000 random files with real trailers or subtotals, none that was refused is now read.

**Failed try.** A last row without a label also counted as evidence, because the last batch has a trailer too. That read 49 files whose
trailers state only sums and whose last batch lacks one.

**Cost.** Such a file is scanned once more, and may be read in one task. A subtotal with an unknown label, IDs of the usual form and no count must now be
removed from the file.

**Open.** Rows of the type `T` or `F` that are too few or never consecutive are still refused, with the remedy `--ids exact`. In 2 of the 17 files, which have 16 and 43 rows,
such a row has the row count as an ID, so `--max-rejected-rows` would skip it.

**Tests.** In `TextEvidenceTest`: `KeepsAReferencePlaceholderBesideTheRowCount`, `NeverSkipsAReferenceThatOtherTransfersHave` and
`RefusesTypesOfTransferThatAreRecordCodes`; `tests/cluster/test_text_rows.py`.

**Later.** [The plain rules](../input-plain-rules.md) keep these refusals, with a `--skip-check` as the remedy. `AMBIGUOUS_FILES` in `test_text_rows.py` replaces the expected failures.
