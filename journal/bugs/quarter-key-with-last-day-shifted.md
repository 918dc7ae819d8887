# `quarter=2026-03-31` was the quarter that starts on March 31

**Found by** a model that tested the connectors. With `--time-column quarter`, `--until 2026-03-31` dropped the whole first quarter, and `--until 2026-04-01` was refused.

**Cause.** The key gave a period of 92 days from that date. The table's period, which ends with it, was discarded because its 90 days are fewer. A directory
such as `year=2023-12-31` was refused, because its value was also read as the number of a year.

**Fix.** If the key states months and the table has only last days of months, the period ends with the date, whatever its length. With `start` or
`begin` in the key it starts there. No other fix was tried.

**Test.** `test_period_key_with_the_last_day_of_a_month` in `tests/cluster/test_date_directories.py`.
