# A missing value in a bytes literal was an account

**Found by** a model that fixed the comparison of bytes literals.

**How it showed.** `b'NULL'`, `b'   '` and `b'\n'` were accounts, and formed false cycles.

**Cause.** The check for missing values removed other quoting, but not Python's.

**Fix.** It removes that too, if the content is blank or a missing-value marker. A first try missed the escaped `b'\\N'` and `b'\t'`.
It also stopped `b''` from being a marker, which `test_empty_bytes_literal_is_a_missing_value` showed.

**Still open.** Other escapes, as in `b'NULL\t'` and `b'\xc2\xa0'`, are not decoded. No fix was tried; `test_known_binary_id_issues.py` shows it.

**Test.** `test_missing_value_in_a_bytes_literal_is_no_account`.

**Later.** [The plain rules](../input-plain-rules.md) decode a bytes literal fully; see `test_missing_value_in_a_bytes_literal_is_no_account`.
