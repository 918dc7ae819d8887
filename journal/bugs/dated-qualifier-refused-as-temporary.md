# A dated qualifier was refused as a temporary name

**Found by** a model that tested input.

**How it showed.** `BANK.SEPA.D2026005` failed with exit code 2, as a download of `BANK.SEPA` that was still being written.

**Cause.** The last qualifier is eight hexadecimal digits, as is the suffix of the AWS command line. Only eight decimal digits were exempt.

**Fix.** Digits after at most four letters in one case are a date or a serial number. In a name with a lower-case letter they must
start with 0 or 2, as padding and a year do.

**Second fix.** Of ten million suffixes drawn from the 22 hexadecimal characters of both cases, 0.28% then passed after a lower-case name. Serial numbers
come in series, so the only numbered file among files that end in its extension is now refused, unless the number is padded or has the form of a date
or a time. 0.027% of the suffixes pass there.

**Cost.** A single complete `b.csv.73920481` beside `a.csv` needs its own path or `--manifest`.

**No fix is possible** for the rest. A download that drew `20260105` and stopped after a row has the name and the bytes of a rotated file. Alone or among
other numbered files, any number is as well a serial number. `test_undetectable_faults.py` has the rotated file.

**Test.** `AcceptsADateOrASerialNumberAsTheLastQualifier` in `delivery_check_test.cc`; `test_name_with_a_julian_date_is_read` and
`test_single_numeric_suffix_among_final_names_is_refused` in `test_table_directories.py`.
