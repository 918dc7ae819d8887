# Consecutive trailers were read as transfers

**Found by** a model that tested input. Batches of `D,AC000123,AC000456,12` that each end with two rows `T,25,13249,` completed with those as edges.
One `T,20260105,34425.00` per batch could no longer be skipped, and a last `T,400,6017` with the row count was read among transfers of the type `T`.

**Cause.** A new rule read a label as a type of transfer if its rows had IDs of the usual shapes and two were consecutive. The usual shapes included those of earlier trailers.

**Fix.** The rule is undone, because among integers of varying size a trailer has a usual shape anyway. The evidence now only keeps `--max-rejected-rows` from skipping
a row, and takes the shapes from rows without a label.

**Open.** Transfers of the type `T` or `F` among `D` may be refused again, with the remedy `--ids exact`. `test_ambiguous_transfer_is_read_by_default` is the expected failure.

**Test.** `TextEvidenceTest.FindsTheTrailersOfEveryBatch`.

**Later.** [The plain rules](../input-plain-rules.md) keep these refusals, with a `--skip-check` as the remedy. `AMBIGUOUS_FILES` in `test_text_rows.py` replaces the expected failures.
