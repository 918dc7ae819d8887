# A dated qualifier was refused as a temporary name

**Found by** a model that tested input.

**How it showed.** `BANK.SEPA.D2026005` failed with exit code 2, as a download of `BANK.SEPA` that was still being written.

**Cause.** The last qualifier is eight hexadecimal digits, as is the suffix of the AWS command line. Only eight decimal digits were exempt.

**Fix.** Digits after at most four letters in one case are a date or a serial number. In a name with a lower-case letter they must
start with 0 or 2, as padding and a year do.

**Cost.** By calculation, 0.3% of suffixes drawn from the 22 hexadecimal characters of both cases now pass after a lower-case name, instead
of 0.2%. `--manifest` guards against those.

**Test.** `AcceptsADateOrASerialNumberAsTheLastQualifier` in `delivery_check_test.cc`, and `test_name_with_a_julian_date_is_read` in
`test_table_directories.py`.
`test_unfinished_download_with_a_numeric_suffix_is_refused` in `test_known_delivery_issues.py` is expected to fail, and shows the cost.
