# An escaped line end inside quotes made another account

**Found by** a model that tested the cluster. With the targets written as `'1001\r'`, the job completed with 0 of 100 cycles.

**Cause.** The line end was removed only outside the quotes, and only the last one of `_x000D_ _x000D_`.

**Fix.** It is removed before a closing quote too, and with the spaces before it. Lookups still try the form that keeps it, for the jobs of earlier releases.

**Test.** `TextEvidenceTest.ReadsAnEscapedLineEndAsAnInvisibleCharacter`; `IdNormalizerTest.AlsoGivesTheFormThatKeepsAnEscapedLineEnd`.
