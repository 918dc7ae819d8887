# A cut IBAN of an unlisted country was read

**Found by** a model that tested input. A last IBAN of Honduras, cut and without a line end, was read as an account.

**Cause.** The table of sizes lacks that country, and the cut IBAN was no shorter than those of other countries.

**Fix.** Such an IBAN is complete only if a compared row has one of its country that is no longer. An unlisted country in other rows no longer turns off
the check of a listed one.

**Test.** `TextEvidenceTest.ComparesALastIbanWithTheSizeOfItsCountry`.
