# A ledger code was taken for a BIC

**Found by** a model that tested the fixes.

**How it showed.** A complete file with one IBAN, `NOSTRO01` and `SUSPENSE001` ended with `GL200200100` and no line end. It was refused as cut off.

**Cause.** Since eca9a71, BICs do not count as similar codes, and any 8 or 11 bytes that start with six letters passed for a BIC.

**Fix.** A BIC needs an ISO 3166 country code and a location code that does not start with 0 or 1. Counting BICs unless the file has an IBAN of the last ID's
country was rejected, because a BIC would again hide the cut IBAN of another country.

**Test.** `test_last_ledger_code_beside_codes_of_the_size_of_a_bic_is_read`.
