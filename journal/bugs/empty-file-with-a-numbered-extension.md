# An empty file with a numbered extension passed for a marker

**Found by** a model that tested input.

**How it showed.** An empty `tx.csv.20260102` among files with headers completed with only a warning.

**Cause.** No other file had the extension `.20260102`.

**Fix.** Extensions are also compared without their digits, and without a trailing number.

**Open**, with an expected failure. `tx.csv.ab` and `tx.csv.01FEB2026`, which resemble `tx.csv.bad`, and a node-local file whose siblings are all on other nodes. Untried: requiring a confirmation for every empty file that is no known marker.

**Test.** `DeliveryCheckTest.RefusesAnEmptyFileWithANumberInItsExtension`.
