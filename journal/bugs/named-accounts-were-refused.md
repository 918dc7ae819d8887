# Transfers between named accounts were refused

**Found by** a model that tested the fixes of the input checks. 888d8f9 read most of these files.

| `CASH,SUSPENSE,5.00` among numeric IDs was refused | Cause | Fix |
|---|---|---|
| if an early amount was negative, empty or had a currency symbol | Every value of a column of numbers had to start with a digit | A sign or a symbol may precede the digits, and values may be missing |
| with the names `TotalEnergies` or `Summers` | `total` and `summe` matched inside a word | They must end a word. Other labels are found by their sum |
| in the last row | The position alone made it a possible trailer | It also needs a number that could be a total, a missing number, or the name of a balance |
| with a currency or a reference in place of the amount | Only a number showed that the row is no header | Any value of its column does |

A model wrote 400 random valid files, many with named accounts: c2e0ec4 failed on 63 and 888d8f9 on 9. The fix refuses one, whose fourth
amount is by chance the sum of the first three, and none of 400 more.

**Cost.** A last row with an unknown label and a number that is no total of its column is a transfer, as it is in any other position.

**Two readings.** These refusals stay. Their messages name `--ids exact`, which keeps every transfer, and `--max-rejected-rows` does not skip the row.

| Valid row | Invalid twin |
|---|---|
| `CASH,SUSPENSE` in a file of two columns with numeric IDs, where no other row has either name | The later header `an,von`, below which every edge would be reversed |
| `100000,77` without a line end among IDs of six digits, also in a compressed file | `100000,771234`, cut off by a failed writer in front of `gzip` |
| A last transfer `T,41,6017` of the type `T`, below rows of the type `D` | A trailer with a batch number and a sum |

`tests/cluster/test_known_text_issues.py` has the three valid files as expected failures.
Only the row's own file is searched for the names. Another file could confirm them, but the readers of different files exchange no IDs.

**Tests.** The scenarios `NamedAccounts...`, `CompaniesNamedLikeTotals` and `ClosingBalance` of `TextVerdictPropertyTest`;
`TextEvidenceTest.FindsTheColumnOfNumbersDespiteSignsAndMissingValues`; `tests/cluster/test_text_rows.py`. The scenario `NamedAccountsOrTrailer`
expected the refusal of a valid last row. That row is now `NamedAccountsBeforeHeader`, and the scenario has an amount that could be a total.

**Later.** [The plain rules](../input-plain-rules.md) keep these refusals, with a `--skip-check` as the remedy. `AMBIGUOUS_FILES` in `test_text_rows.py` replaces the expected failures.
