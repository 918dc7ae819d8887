# A cut IBAN passed beside one domestic number

**Found by** a model that tested input.

**How it showed.** With one domestic account number among the first rows, a last IBAN that lacked five characters gave 199 of 200 cycles.

**Cause.** The size of the IBAN's country applied only if all compared IDs were IBANs.

**Fix.** A majority suffices, unless another ID with that country code is as short.

**A minority of IBANs** still passed. A last ID without a line end that could start an IBAN is now compared with both endpoints of the whole file (`IbanEvidence`).
It is cut if the file has a real IBAN, by its check digits or as one of three of that country, and no codes of which the ID could be another.
The test is `TextEvidenceTest.FindsATruncatedIbanByAnyIbanOfTheFile`.

**Cost.** Such a file is scanned once more. A complete file with IBANs is refused if it has no final line end and ends with its only code of that form, such as one VAT number.

**One BIC** such as `DEUTDEFF500` hid a cut inside a German IBAN, as a model that tested this fix found: any code with the same two letters counted as similar. For a last ID of
15 bytes or more, which is longer than a VAT number, a code that is more than four bytes shorter no longer counts. The same test covers it.

**A shorter cut** still passed beside a BIC, also one with other letters, such as `COBADEFF370`. The start of an IBAN is never a BIC, so BICs now count only if the last ID has the size
of its country's VAT numbers. The test is `test_bic_does_not_hide_a_short_truncated_iban`. For that size, `test_iban_cut_to_the_size_of_a_vat_number_beside_a_bic_is_refused` is expected to fail.

**No fix is possible** in a file without other IBANs, or with similar codes. `DE136695976` is the start of an IBAN and also a complete VAT number, so a file of domestic
numbers or of VAT numbers that ends with it is the same bytes whether it is cut or complete.

**Test.** `TextEvidenceTest.ComparesALastIbanWithTheSizeOfItsCountry`.

**Later.** [The plain rules](../input-plain-rules.md) closed the last size, which `test_bic_does_not_hide_a_short_truncated_iban` now includes.
