# A label below `entity=` was read as an account

**Found by** a model that tested input. 888d8f9 has the bug too.

**How it showed.** `(counterparty, label)` below `entity=B0` completed with `rent` as an account, and without its cycle.

**Cause.** The values of a key with the name of an attribute were compared only above a column with a usual endpoint name.

**Fix.** They are also compared if only one column is named as a description, such as `label`. For a bank or an entity above one account column, and for a value with
a digit above `counterparty`, the job fails if the value has the exact form of an account and nothing in the other column resembles one.

**No fix is possible** where the names show nothing. `B1,rent` below `branch=B0` has the same forms as the valid `4101,acme` below `branch=1001`, or `ATM,K100` below `currency=CHF`.
`test_label_with_an_unknown_name_below_an_attribute_key_is_no_account` is expected to fail.

**Cost.** `(customer, shop)` with `4101,acme` below `entity=1001` needs `--source-column` and `--target-column`.

**Tests.** `test_label_below_an_endpoint_key_with_an_attribute_name_is_no_account` and `test_edge_list_below_an_attribute_with_the_form_of_an_account_is_read`.

**Later.** [The plain rules](../input-plain-rules.md) closed it; see `test_two_columns_with_unknown_names_need_the_options`.
