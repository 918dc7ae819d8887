# An empty file with a numbered extension passed for a marker

**Found by** a model that tested input.

**How it showed.** An empty `tx.csv.20260102` among files with headers completed with only a warning.

**Cause.** No other file had the extension `.20260102`.

**Fix.** Extensions are also compared without their digits, and without a trailing number.

**Second fix.** `tx.csv.ab` and `tx.csv.01FEB2026` still passed. An empty file is now data if a file with content shows that its extension is a label: both have
the same extension before the label, or the same stem and a label of the same form. Known markers, logs and files of rejected rows are exempt. A node may lack
the other files, so a node-local `tx.csv.ab` is data unless the node has a `tx.csv`.

Confirming every empty file that is no known marker was rejected: sites name their markers freely, as in `tx.csv.fertig` beside `tx.csv`.

**Cost.** An unknown marker that is named like a member of such a series needs `_SUCCESS` or `--manifest`.

**No fix is possible** for an empty file that resembles no file with content. A failed export `tx.csv.extra` beside `tx.csv` has the name and the bytes of a marker.

**Test.** `RefusesAnEmptyFileWithANumberInItsExtension` and `SeriesOfAnEmptyFileMayBeOnOtherNodes` in `delivery_check_test.cc`, and
`test_empty_file_of_a_series_with_labels_is_refused` in `test_table_directories.py`.
