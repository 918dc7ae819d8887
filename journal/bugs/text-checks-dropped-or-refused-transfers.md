# The checks of text rows dropped transfers and refused valid files

**Found by** a model that tested the fixes of the input checks.

| Symptom | Cause | Fix |
|---|---|---|
| `CASH,SUSPENSE,12.50` among numeric IDs was a trailer, and `--max-rejected-rows` dropped it | Only rows of the same file could show that a word is an account | With a number in the file's column of numbers, the row is a transfer. It may be skipped only if an ID is a count or a sum. Any other such row fails the job |
| Skipping the later header `weight,node1,node2` read the wrong columns, and `_c0,_c1,_c2` was a transfer | Any digit made a row a trailer | A row without values, with a name in the column of numbers, fails the job |
| `--skip-lines` for one file's title dropped the first transfers of the others | Skipped lines were not examined | Without a header below it, a skipped line with IDs like the file's fails the job, unless it could be a size line |
| `4101 Total,50,75.00` was a transfer | A label had to start with three letters | An ID with digits that starts or ends with `total` counts as a word |
| A complete file that ends with the amount `100` seemed cut off | The check ignored the manifest and the compression | A manifest with sizes turns it off. In a compressed file, a whole number or time outside the IDs passes |
| The reference `#1234` in a first column that is no endpoint was a comment | It had the form of the column once `#` was removed | Among references, only `%` or a number with punctuation, such as a date, marks a comment |
| `A,1,2` among rows such as `B3,1340,1341` was a trailer | Any word in a first column with digits was a label | Among codes that start with a letter, the word must resemble a total or the row must state a count |

A compressed file keeps the check of its last ID: `dump | gzip` writes a complete stream even if `dump` fails.

**Failed try.** `_c0,_c1,_c2` among the first 256 lines became part of the file's profile, which then had no column of numbers. The
profile now ends above such a row.

**Cost.** A trailer or a second header line of words alone must be removed from the file. These fixes also read some subtotals as
transfers and refused some valid files; see [rows-with-the-form-of-a-transfer.md](rows-with-the-form-of-a-transfer.md),
[named-accounts-were-refused.md](named-accounts-were-refused.md) and [options-dropped-transfers.md](options-dropped-transfers.md).

**Tests.** The scenarios `NamesWithDigits`, `NumberedNames`, `SubtotalOfAccount`, `NumberedTotal`, `NamedAccount...Or...`,
`TwoNamedAccounts`, `NamedAndNumberedAccount`, `WordAmongCodes` and `MarkedReference` of `TextVerdictPropertyTest`. In `TextMisreadingTest`,
`AcceptsAShortLastFieldOfAFileOfKnownSize` and `RefusesToSkipATransfer`.
