# Periods that start on the last day of a month had a gap

**Found by** a model that tested the fixes.

**How it showed.** With `month_start=2026-01-31`, `2026-02-28` and `2026-03-31`, `--since 2026-03-29` silently dropped the second directory, which runs to
March 30. Before af81312 the job was refused.

**Cause.** The period ended on the same day of the next month, so March 28 to 30 belonged to no directory.

**Fix.** The period runs up to the last day of the target month, so a bound inside it is refused. Another model showed the same for
`period_start`, whose length comes from the table; it now follows that rule too, as do packed dates
(`test_start_key_with_packed_last_days_of_months`).

**Still open.** With `2026-01-30`, `2026-02-28` and `2026-03-30`, February's period ends on March 28. No fix was tried: the table's day of the
month would have to reach each reader. `test_known_delivery_issues.py` shows it.

**Test.** The `month_start` and `quarter_begin` cases of `test_period_key_with_the_last_day_of_a_month`.

**Later.** [The plain rules](../input-plain-rules.md) closed it: a period reaches to the next directory. The case is in `test_date_directories.py`.
