# A cut IBAN passed beside one domestic number

**Found by** a model that tested input.

**How it showed.** With one domestic account number among the first rows, a last IBAN that lacked five characters gave 199 of 200 cycles.

**Cause.** The size of the IBAN's country applied only if all compared IDs were IBANs.

**Fix.** A majority suffices, unless another ID with that country code is as short.

**Open**, with an expected failure. A column in which IBANs are the minority. Untried: telling IBANs from hashes by their check digits.

**Test.** `TextEvidenceTest.ComparesALastIbanWithTheSizeOfItsCountry`.
