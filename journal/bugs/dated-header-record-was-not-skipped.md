# `--skip-lines` refused a dated header record

**Found by** a model that tested input. `--skip-lines 1` failed on `H,20260105,00000300` above IDs of eight digits, and on
`01,2026-01-05,ACCOUNT` if a later row had that account.

**Cause.** A header record was recognized only above a constant first column, and a numeric code only if it had one digit. A date was no evidence.

**Fix.** A code such as `HDR` that no sample row has suffices. So does a date in place of an ID, if no sample row has one. A date with the shape of the IDs also
needs a record code.

Random files showed the opposite fault too: the first transfer `T,423840,361240` above rows of the type `D` was dropped as a control record.
Without a date, the only letter that marks a header record is now `H`.

**Cost.** A first transfer is skipped on request if it has the file's only ID that is a valid date of this century, and no sample ID has that size.

**Tests.** `TextEvidenceTest.SkipsADatedHeaderRecordAboveAnyFirstColumn` and `RefusesToSkipATransferOfTheTypeT`; `tests/cluster/test_text_rows.py`.
