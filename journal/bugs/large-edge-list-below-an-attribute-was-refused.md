# A large edge list below an attribute was refused

**Found by** a model that tested the fixes.

**How it showed.** 500 rows of `(holder, counterparty)`, such as `44100000,C10`, failed below `system=T24` because the key could be an endpoint.

**Cause.** The rule of eca9a71 for attributes preceded the exemption for 16 distinct values in each column.

**Fix.** The exemption applies to attributes if the other column has only alphanumeric codes with a digit, and no account starts with the letters of the key's
value. Many memos, or any label beside `B11` below `branch=B10`, are still refused.

**Cost.** A table with 16 distinct rows such as `4102,INV17` in every file below `branch=4101` has the forms of a valid edge list, and is read as one.

**Test.** `test_edge_list_with_many_codes_below_an_attribute_is_read` and `test_many_labels_below_an_endpoint_key_are_no_accounts`.
For rows such as `4102,INV17`, `test_many_codes_below_an_endpoint_key_are_no_accounts` is expected to fail.
