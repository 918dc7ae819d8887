# `source_system=` was taken for an endpoint

**Found by** a model that tested input.

**How it showed.** Parquet `(drawer, payee)` below `source_system=T24` was refused.

**Cause.** Since [an earlier fix](endpoint-key-with-an-attribute-word.md), a key of two words was an attribute only above a known account column.

**Fix.** Five common keys, such as `source_system` and `legal_entity`, are always attributes. Exempting every key without the word of a role
was rejected: `linked_entity=` above `(source, label)` would give a wrong answer.

**Test.** `ParquetLayoutTest.AcceptsTwoColumnsBelowASystemOrABranch`.
