# `--skip-lines` drops an atypical first transfer (no bug)

**Found by** a model that tested input.

**How it shows.** On a file without a title, `--skip-lines 1` drops `950,100001` above IDs of six digits, and `4,3` above three edges
between the accounts 1 to 3. The job completes without that transfer.

**Cause.** A skipped line is refused only if both IDs are typical of the file and it cannot be a size line.

**No fix is possible, and no promise is broken.** The option means "lines to ignore at the start of each text file". `4,3`, `1,2`, `2,3`, `3,1` is also a graph
with a size line of four vertices and three edges, for which the manual of 888d8f9 prescribes `--skip-lines 1`. The bytes and options are the same, so refusing or reading that line would break the
documented use. Likewise `ann,bob` has the form of the header `von,an`, and `950,100001` that of a control record with a batch number and an account.

**Test.** `test_skip_lines_skips_a_line_that_could_be_a_title` in `test_text_rows.py` requires the graph of the other lines. It replaces an expected failure with the same files.
