# A trailer `SUM` whose count continued the IDs was a transfer

**Found by** a model that tested input.

**How it showed.** `SUM,120,60170` below 120 rows became an edge if the previous source was within 8 of 120.

**Cause.** The [exemption for the currency `ALL`](sequential-id-was-a-row-count.md) covered every word that may label a total.

**Fix.** It covers only `ALL`. The other rows are refused as ambiguous.

**Test.** `TextEvidenceTest.NeverSkipsARowWhoseCountContinuesTheIds`.
