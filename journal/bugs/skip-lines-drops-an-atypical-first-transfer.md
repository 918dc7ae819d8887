# `--skip-lines` drops an atypical first transfer (open)

**Found by** a model that tested input.

**How it shows.** On a file without a title, `--skip-lines 1` drops `950,100001` above IDs of six digits, and `4,3` above three edges
between the accounts 1 to 3. The job completes without that transfer.

**Cause.** A skipped line is refused only if both IDs are typical of the file and it cannot be a size line.

**No fix.** These lines are what the option exists for: `4,3` is a valid size line of that file, and `950,100001` could be a control record.

**Test.** `test_skip_lines_drops_no_transfer` in `test_known_text_issues.py` is expected to fail.
