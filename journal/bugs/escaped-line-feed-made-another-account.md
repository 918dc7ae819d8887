# An escaped line feed made another account

**Found by** a model that tested input.

**How it showed.** Targets that ended in `\n`, `\\r`, `\u000d` or `%0D` gave 0 of 100 cycles.

**Cause.** The list of escaped line ends lacked them.

**Fix.** It has both line end characters in each of these notations.

**Test.** `TextEvidenceTest.ReadsAnEscapedLineEndAsAnInvisibleCharacter`.
