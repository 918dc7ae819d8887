# A missing value in a bytes literal was an account

**Found by** a model that fixed the comparison of bytes literals.

**How it showed.** `b'NULL'`, `b'   '` and `b'\n'` were accounts, and formed false cycles.

**Cause.** The check for missing values removed other quoting, but not Python's.

**Fix.** It removes that too, if the content is blank or a missing-value marker. A first try missed the escaped `b'\\N'` and `b'\t'`.

**Test.** `test_missing_value_in_a_bytes_literal_is_no_account`.
