# A lookup of a listed ID answered for another account

**Found by** a model that tested the operator's tools.

**How it showed.** With `--ids normalized --decimal-separator .`, a job stores `1.000,00` as `1.000`. A lookup of `1.000` gave the component and the cycles
of the account `1`, with exit code 0 (P5, R4).

**Cause.** Normalization is not idempotent, and the fix of [lookups-miss-ids-of-earlier-rules](lookups-miss-ids-of-earlier-rules.md) tried only normalized forms.

**Fix.** A lookup uses the first that the job holds of: the ID as passed, its form under the earlier rules, and its present form. Without the
component table, `cycles --account --reachable-only` exits with 5 for an ID that could be either of two accounts.

**Cost.** A further read for each ID that normalization changes. The reads of one request overlap.

**Tests.** `test_listed_id_is_not_normalized_again` and `test_reachable_only_refuses_an_id_that_may_be_either_of_two_accounts`.
