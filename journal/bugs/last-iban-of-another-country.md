# A last IBAN of another country was refused as cut

**Found by** a model that tested input. A file of German IBANs that ends with `NO9386011117947` and no line end failed as cut off.

**Cause.** The last ID was compared with the sizes of the other IDs. That also missed a French IBAN that was cut to the size of a German one.

**Fix.** Among IBANs, the last one is compared with the size that its country prescribes. The sizes are those of SWIFT's IBAN registry, as `iban.dat` of
python-stdnum lists it. An unknown country is judged as before. The check digits are not used: one cut IBAN in 97 passes them, and masked IBANs fail them.

Of 500 random complete files, 235 were refused, and now none. Of 500 cut files, 57 were read, and now none.

**Tests.** `TextEvidenceTest.ComparesALastIbanWithTheSizeOfItsCountry`; `tests/cluster/test_text_rows.py`.
