# `source_system=` was taken for an endpoint

**Found by** a model that tested input.

**How it showed.** Parquet `(drawer, payee)` below `source_system=T24` was refused.

**Cause.** Since [an earlier fix](endpoint-key-with-an-attribute-word.md), a key of two words was an attribute only above a known account column.

**Fix.** Columns such as `ordering_customer` and `drawer` count as accounts there too.

**Failed try.** Exempting five common keys misread `(purpose, beneficiary)` below `legal_entity=`. A model that tested the fix found this.

**Test.** `ParquetLayoutTest.AcceptsTwoColumnsBelowASystemOrABranch`.
