# A sequential ID was taken for a row count

**Found by** a model that tested input. `ALL,500,7500`, among currencies and sources that count from 0, was a bad row, which `--max-rejected-rows` dropped.

**Cause.** `is_trailer_among_words` did not ask whether the ID continues a sequence.

**Fix.** Such a row is a transfer if its word is only possibly a label, as `ALL` is. With `TRL` or `Subtotal` the job fails, and does not skip it.

**Test.** `TextEvidenceTest.NeverSkipsARowWhoseCountContinuesTheIds`.
