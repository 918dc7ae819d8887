# An escaped line feed made another account

**Found by** a model that tested input.

**How it showed.** Targets that ended in `\n`, `\\r`, `\u000d` or `%0D` gave 0 of 100 cycles.

**Cause.** The list of escaped line ends lacked them.

**Fix.** It has both line end characters in each of these notations.

**Failed try.** Ignoring the letter case also removed the null marker `\N` (`NullMarkerIsNoEscapedLineFeed`). A model that tested the fix found this.

**Open**, with an expected failure. `\x0d`, `\015` and `\t`. Untried: refusing any suffix that all targets and no source have.

**Test.** `TextEvidenceTest.ReadsAnEscapedLineEndAsAnInvisibleCharacter`.

**Open regression,** with an expected failure. `CORP\N` and `corp\n` are no longer two spellings of one account. A suffix on every target is more likely, so the fix stays.
