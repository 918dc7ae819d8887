# A missing part was hidden by another set, or by upper case

**Found by** a model that tested input.

**How it showed.** A job completed without `tx_2_of_2_20260105.csv`, because `tx_2_of_2_20260106.csv` existed. Another completed
with two of three `TX_PART_n_OF_3.CSV`.

**Cause.** A set was identified by the text before the number alone. The word `of` was matched in lower case, and only at its
last occurrence, so `tx_1_of_2_as_of_DATE` announced nothing either.

**Fix.** The text after the count belongs to the identity too. Incomplete sets still complete each other, since a name may have its part's own
time or origin, but not if their names or directories differ in a date. `of` is found in any letter case, at any occurrence, and
between points. An empty `tx_2_of_2.csv.done` no longer counts as a part.

**Cost.** One set whose parts have different dates without a time of day needs `--manifest`.

**No fix is possible** for two deliveries that each lack exactly the other's parts, if their names differ in a time of day, a word, or a date such as `260105`.
A writer that names each part by its own time, currency or serial number delivers `tx_eur_1_of_2.csv` and `tx_usd_2_of_2.csv`, or `tx_260105_1_of_2.csv` and
`tx_260106_2_of_2.csv`, as one complete set, with any rows and times. Every rule gives both inputs one verdict. A refusal would fail that writer's
intact deliveries, while the fault needs two losses that are exactly complementary. `test_undetectable_faults.py` has the valid sets.

**Test.** `PartOfAnotherDeliveryDoesNotReplaceAMissingOne`, `PartNamesHaveAnyLetterCase` and `EmptyMarkerIsNoPart` in
`delivery_check_test.cc`, and `test_incomplete_series_is_refused` in `test_table_directories.py`.
