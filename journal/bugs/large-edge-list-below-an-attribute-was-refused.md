# A large edge list below an attribute was refused

**Found by** a model that tested the fixes.

**How it showed.** 500 rows of `(holder, counterparty)`, such as `44100000,C10`, failed below `system=T24` because the key could be an endpoint.

**Cause.** The rule of eca9a71 for attributes preceded the exemption for 16 distinct values in each column.

**Fix.** The exemption applies to attributes if the other column has only alphanumeric codes with a digit, and the key's value starts with letters that start no
account. Many memos, or any label beside `B11` below `branch=B10`, are still refused.

**Tried and undone.** Exempting numeric keys too read `4102,INV17` below `branch=4101` as edges, as another model showed. The valid `U17,2017` below
`branch=1001` has the same forms, and is still refused; `test_known_refusal_issues.py` shows it.

**Test.** `test_edge_list_with_many_codes_below_an_attribute_is_read` and `test_many_labels_below_an_endpoint_key_are_no_accounts`.

**Later.** [The plain rules](../input-plain-rules.md) removed the comparison of values. Such a table needs `--source-column` and `--target-column`, and its expected failure is gone.
