# An empty file with a numbered extension passed for a marker

**Found by** a model that tested input.

**How it showed.** An empty `tx.csv.20260102` among files with headers completed with only a warning.

**Cause.** No other file had the extension `.20260102`.

**Fix.** Extensions are also compared without their digits, and without a trailing number.

**Test.** `DeliveryCheckTest.RefusesAnEmptyFileWithANumberInItsExtension`.
