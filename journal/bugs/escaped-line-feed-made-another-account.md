# An escaped line feed made another account

**Found by** a model that tested input.

**How it showed.** Targets that ended in `\n`, `\\r`, `\u000d` or `%0D` gave 0 of 100 cycles.

**Cause.** The list of escaped line ends lacked them.

**Fix.** It has both line end characters in each of these notations.

**Failed try.** Ignoring the letter case also removed the null marker `\N` (`NullMarkerIsNoEscapedLineFeed`). A model that tested the fix found this.

Other notations, such as `\x0d`, are [found as a suffix](unknown-suffix-lost-all-cycles.md).

**Test.** `TextEvidenceTest.ReadsAnEscapedLineEndAsAnInvisibleCharacter`.

**Regression.** `CORP\N` and `corp\n` were then two accounts, without an error, because only the second lost its ending.
The spelling check now compares `corp\n` both with and without it. `--ids normalized` cannot merge it with both `CORP\N` and `corp`, which are two accounts.
So if the input has both endings, that option runs the spelling check, and fails for two accounts that differ only in `\N`. 888d8f9 merged the first pair.
`test_ids_that_differ_in_the_case_of_a_final_backslash_n_are_refused` in `test_text_rows.py` is the test.
