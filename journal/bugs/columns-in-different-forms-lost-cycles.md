# Columns that spell every ID differently lost all cycles

**Found by** a model that tested the input.

**How it showed.** Sources with hyphens, a plus sign or leading zeros never equalled targets without them, nor did a fixed-length
binary Parquet column equal a variable-length one. The job completed with no cycle.

**Cause.** The spelling check knows only differences that are almost never meant. `7` and `007` may be two accounts, so it
cannot include these.

**Fix.** `read` counts the punctuation, padding and hexadecimal prefixes of each endpoint column of each file. If one column has a
feature as a whole, another lacks it and none mixes both, the spelling stages run without that feature. Two pairs of accounts that then
coincide fail the job. A graph whose senders never receive has no such pairs.

A model that reviewed the fix found that `ACC-1000` against `1000` still lost all cycles. A label is now a feature too, with a comparison of
its own: only a labelled and a bare ID make a pair, so `C17` and `M17` stay two accounts.

**Left.** No option merges the forms, since results need one spelling and nothing says which.

**No fix is possible** where a label is on one endpoint, is no word for an account, and few accounts occur with and without it. The rows
`C1,2` to `C600,1` with targets from 1 to 50 are those of customers who pay merchants, and also those of one kind of account with a prefix on
the sources. The first is a valid graph in which no account both sends and receives. The limit of a third is a choice, not a measurement.

**Cost.** One more pass over the bytes of each text ID, unless `--ids` is `distinct` or `exact`; integer columns need only their range.

**Test.** `RefusesWholeColumnsInDifferentForms` and the three tests after it in `account_identity_test.cc`, `RefusesALabelOnAWholeColumn`, and
`AcceptsALabelThatMarksAKindOfAccount` for the twin. `test_binary_ids.py` has the Parquet columns.
