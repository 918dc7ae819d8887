# Valid rows were refused as trailers

**Found by** a model that tested input, and one that followed up its leads. A last row with `USD` after `EUR`, with `t` after `f`
or with "total" in its memo was a bad row. So was every row of a composite ID that starts with the currency `ALL`. The first
remedy in the message, `--max-rejected-rows`, dropped those transfers.

**Cause.** A value that the first 32 rows lacked was enough. Labels were looked for in the first part of a composite ID.

**Fix.** Such a value only makes the row a suspect. It is a trailer if it also states a row count or has IDs of a shape that
no other row has. Where IDs vary too much for that, a record code or label suffices, unless it also starts a row in the
middle of the file. A composite ID is judged by the part with the most distinct values. The message names `--ids exact` first.

**Left.** If most rows start with `D`, a row that starts with `T`, `F`, `H` or `Z` and has unknown integer IDs of varying size is
still refused: the transfer `T,41,6017` and a trailer with the count 41 and the sum 6017 are the same bytes. `--ids exact` reads it, as
`last_transfer_with_trailer_code` in `tests/cluster/test_text_rows.py` shows.

**Tests.** The scenarios `LastRow...` and `LastMemoWithTotal` of `TextVerdictPropertyTest`, and in `TextMisreadingTest`,
`KeepsALastRowWhoseFirstFieldAlsoStartsAnInnerRow` and `ReadsACompositeIdWithAPartThatResemblesALabel`.
