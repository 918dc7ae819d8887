# Periods that start on the last day of a month had a gap

**Found by** a model that tested the fixes.

**How it showed.** With `month_start=2026-01-31`, `2026-02-28` and `2026-03-31`, `--since 2026-03-29` silently dropped the second directory, which runs to
March 30. Before af81312 the job was refused.

**Cause.** The period ended on the same day of the next month, so March 28 to 30 belonged to no directory.

**Fix.** The period runs up to the last day of the target month, so a bound inside it is refused.

**Test.** The `month_start` and `quarter_begin` cases of `test_period_key_with_the_last_day_of_a_month`.
