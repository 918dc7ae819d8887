# Ingest: splitting text exactly, and choosing a layout

## Splitting

One large file must be read by many workers, but a line end may lie inside a quoted field, and nothing near a given
offset proves that it does not.

| Option | Why not, or why |
|---|---|
| Split at any line end, as Arrow does by default | a quoted field that contains rows is read as rows, silently |
| Count quotes in a first pass | reads the input twice, and is wrong for a quote inside an unquoted field, which Arrow takes literally |
| Refuse quoted line ends | memo fields have them |
| **Guess, then verify** | chosen |

Both neighbors compute the same guess: the first line after the offset from which four rows have the right field
count and balanced quotes. The earlier split verifies it for free, because Arrow's `BlockParser` reports the bytes
that it consumed. If a split ends inside a quote, the group discards the first shuffle and reads each text file on
one worker. A test has a memo of 300 plausible rows to force that, and another checks that ordinary multi-line
memos stay split.

A wrongly started split sees bad rows that do not exist, so no worker may throw on a bad row. It stops, and the
group decides after the shuffle. The same exchange supplies the line counts of earlier splits, so a line number
needs no second read, and all workers name the same first row. The price is that a bad row is reported only when
the other workers have finished reading. Counting line ends is 1% of the phase.

`BlockParser` was chosen over Arrow's streaming reader because it needs no thread pool, builds no arrays and tells
where it stopped. It takes about 29 ns for a 24-byte row.

## A fault in Arrow

A test with a NUL byte in each memo failed at row 2,118 with "expected 3 fields, found 4097". The likely cause is
the SSE 4.2 string instruction in the parser's bulk filter, which stops at a NUL; the filter is switched on only after
the first rows, which would explain the row number. With short rows, merged lines could have the right field count.
Text with a NUL byte is now refused, which also catches a zero-filled tail after a crash.

## Layout

The hard case is a first row with no known column name. `alice,bob` may be a header or a transfer, and either
guess changes the graph silently. It is data only on evidence (IDs that look like IDs, or recur), and otherwise an
error that names the options. `id1,id2` above `10,20` is refused; above `id2,id3` it is data.

`# a, b` is a comment wherever it stands, although it has the fields of a row. Comments with commas are far more
common than IDs that start with `# `, and such an ID can be quoted. `#1,#2` is a row.

129 mechanical variants of three sample files were run (line ends, delimiters, titles, quoting, number formats).
Every change of layout gave the same graph or a message with the line and the cause. The different results were all
changes to the ID columns themselves (`1001.0`, `1,001`, a row of units under numeric IDs), which are other accounts
by definition. A title above a file without a header is refused, with `--skip-lines` as the remedy.

The layout fuzzer ran twice for ten minutes, on 1.0 and 0.46 million inputs, with no finding. A gzip file and a zstd
file of two members each were cut at every byte: only the cut between the members is accepted, as the formats allow.
Twelve random files with quotes and rows inside memos gave the expected row and edge counts on 7 workers; two of
them took the unsplit restart.

## A parser for plain blocks

Arrow's parser, its column visits and the conversion of digits were 11% of the CPU time of the three phases before the
search. `PlainRows` finds the field ends of 64 bytes at a time with SSE compares and converts up to 16 digits in one
vector. It declines any block with a quote, a NUL, a lone CR, a comment character or a ragged row, so Arrow still decides
every hard case and every error message.

Ingest of `powerlaw-300m` on 32 local nodes, adjacent single runs on a loaded machine: 45.4 user seconds before, 30.1
after. On a generated graph of 30M edges, whole jobs took 2.26 and 2.14 s with integer CSV, 2.12 and 1.99 s with Parquet,
and 2.63 and 2.86 s with IBAN-like IDs, so the faster integers did not open those gaps.
