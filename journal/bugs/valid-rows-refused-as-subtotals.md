# Valid rows were refused as subtotals, or restarted ingest

**Found by** a model that tested the [check for subtotals with an unknown label](subtotal-among-words-was-a-transfer.md). No release has this bug.

**How it showed.** A daily `sweep,100,200` among IDs of six digits failed the job when 100 or 200 rows preceded it. So did one of a few thousand small files of random memos and IDs up to 50.
One row `fee,1000000007,4711,0.35` in the middle of a large file restarted all of ingest with one task per file.

**Cause.** Two signs per file sufficed, but the two short IDs of one row are not independent, and two matches occur by chance among many files. To rule out a row count, a split
needed all rows above it.

**Fix.** The rows with one label must match so many counts that the estimated probability of chance is at most 1e-9. A single row is refused only if it also has an amount as an ID, or
none of the other numbers of a transfer. The label must occur in the first 25,000 rows, so a split decides from that prefix. Rows of more than about 670 bytes can still make the prefix too large for a split.

**Cost.** A few subtotals that have all fields of a transfer are read as transfers, as in the last release: for example, up to four with the count 300. So are subtotals that start after the prefix.
`Z,150,6017` and `sweep,150,200` differ only in an unknown word, so no rule refuses one and reads the other.

**Tests.** `test_rare_type_whose_id_equals_the_row_count_is_a_transfer`; `TextEvidenceTest.RefusesAnUnknownLabelThatOnlyRowCountsFollow` and `ReadsARareShortIdWithoutAnUnsplitRestart`.
