# A byte order mark hid an account, and a malformed name was `corrupt`

**Found by** a model that tested the clients.

**How it showed.** The first account of an `--accounts-file` with a byte order mark was unknown. A job name that is not UTF-8 gave HTTP 500.

**Cause.** The file had a line parser of its own. The name went unchecked into a protobuf string.

**Fix.** The file is read like `--manifest` and `--exclude-accounts`. Every route checks its path's variable for UTF-8.

**Test.** `test_accounts_file_may_have_a_byte_order_mark_and_any_line_end` and `test_name_that_is_not_utf8_is_invalid_input`
in `test_option_values.py`.
