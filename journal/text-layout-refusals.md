# A text layout is taken only if it has one reading

## Problem

The reader took the first plausible reading of each file, on its own. The files in `tests/cluster/inputs` showed the
cost: a NetworkX edge list was split at a comma in its attributes, a leading row number became the source, `sender_name`
won over `sender_acct_no`, two stray quotes swallowed the rows between them, and a trailer became a transfer. Each job
completed with a wrong graph.

## Options

| Option | Outcome |
|---|---|
| Warn | Rejected: nobody reads the warnings of a nightly job, and the answer is still wrong |
| Always require the delimiter and the columns | Rejected: public edge lists must load with no options. One of them has no header and four columns |
| Choose the likelier reading | Rejected: a wrong guess stays silent |
| Look for a second reading, and refuse if there is one | Chosen. A wrong suspicion costs one option, never an answer |

So no check drops a row or moves a column by itself. Only what has one reading was added to what is read: Ctrl-A, Matrix
Market with its banner, a space before a quote, times that start with the year, and zero padding after gzip.

Every refusal needs a remedy for both readings. Stray quotes had none, because quoting could not be turned off. `--escape`
therefore states the whole convention: `none`, a backslash, or `"` for RFC 4180. A suspected rule or trailer is a bad row,
so `--max-rejected-rows` skips it, and `--ids exact` keeps it. A second header, a quote that joins rows and an ambiguous
amount are fatal instead: skipping that one row would still give a wrong graph.

Columns 1 and 2 are also a guess when another file of the input says otherwise. Workers exchange their choices after the
scan, but only if one of them used that default or has a bad row, so clean input with named columns pays nothing.

## What failed

- The first version passed the checked-in text files. Of 87 further files written to resemble them, 28 still gave a wrong
  graph, and one more gave the right counts by symmetry: subtotals, batch trailers, two rows of units, a second header in
  a comment, `1,2;`. Labels are now looked for in every row. None of the 87 gives a wrong graph, but the checks were tuned
  on them, so that is no estimate for other files.
- "The first column is constant in the first rows and differs in the last" seemed to identify a record type. It also
  describes every file sorted by its first column. The last row is now compared with a row just above it too.
- "A column has digits in the first rows but not below the header" seemed to identify a row of units. It refused 2 valid
  random graphs with mixed IDs in a run of 1,301 cluster tests. Both endpoints, or another column, must now agree.
- "No other column shares values with column 2" would refuse the Bitcoin OTC list, whose ratings equal small account
  numbers. The rule is instead that no pair of columns shares more values than columns 1 and 2.
- Arrow's unescaping turns MySQL's `\N` into `N`, an account that closes false cycles. The marker is replaced first.
- `--decimal-separator ,` at first also applied to Parquet numbers, which reach the filter as text. Reading the
  code showed that 1.125 would become 1125.

## Cost

User CPU seconds of one node with one thread for a whole job on a graph without cycles: median (minimum). The release and
the new program ran alternately on a busy 32-core machine, so differences of 10% are noise.

| File | First version, 7 runs: release | new | Final, 11 runs: release | new |
|---|--:|--:|--:|--:|
| 20M rows of integers | 1.07 (0.94) | 1.20 (0.92) | 1.25 (0.99) | 1.37 (1.07) |
| 5M rows, IDs with digits | 0.50 (0.45) | 0.62 (0.46) | 0.57 (0.47) | 0.58 (0.48) |
| 5M rows, IDs of letters | 0.67 (0.43) | 1.06 (0.86) | 0.58 (0.51) | 0.74 (0.60) |
| 4M rows, all quoted | 0.43 (0.36) | 0.68 (0.60) | 0.73 (0.53) | 0.77 (0.52) |

The integers were run 25 more times: 1.51 (1.25) against 1.48 (1.08). Their blocks get no work per row, except the last of
a file. Between the versions came a table of three-letter prefixes in front of the label lookup, which only IDs of letters
reach, and a vectorized test that spares regular blocks the quote scan. The final runs also include the checks of
[account-ids.md](account-ids.md).

## Left as it is

- A trailer that differs from a transfer only in its numbers has one reading, the wrong one.
- Of 211 mechanical variants, 9 still change a digest: they rewrite every ID, as `1002.0` or `1,002`. The graph is the
  same, and the IDs are kept as written. A file with both `1002` and `1,002` did give two accounts, and is now refused.
- Dates that start with the day or the month are refused; no option states their order.
