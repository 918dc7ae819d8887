# An exclusion silently matched nothing, or the wrong account

**Found by** models that tested the input and the clients.

**How it showed.** A list that matched no row gave no warning once another filter dropped a row. An entry `1.23457E+17` was accepted.
With `--ids normalized`, `12.000` meant 12 in the list, in lookups, and in the input if it was quoted.

**Cause.** The warning used the count of all filtered rows. The checks of an ID were in the row parser only, and before unquoting.

**Fix.** Excluded rows have their own count. Entries that are rounded, in double quotes or ambiguous are refused. One function decides
whether an ID can be normalized, for rows, entries and lookups. By default `12.000` now conflicts with both `12` and `12000`.

**Test.** `WarnsAboutUnmatchedExclusionsBesideAnotherFilter`, `RefusesExclusionsThatCannotMatch` and
`NeverGuessesWhetherAPointSeparatesThousands` in `account_identity_test.cc`.
