# A bound inside an hour, a minute or a zoned date dropped it

**Found by** a model.

**How it showed.** With times such as `2026-01-05T12`, `2026-01-05T12:10` or `2026-01-05 +0100`, a `--closed-since` inside that period omitted its
cycles and exited with 0. `--since` and `--until` took a minute, and an hour with an offset such as `+01:00`, for its first instant.

**Cause.** `is_closed_since` guessed from the digits whether a time was a date, and only at midnight in UTC. The row filter took any time with a colon for an instant.

**Fix.** Both take the period from `get_time_period_seconds`, or from the job's `--time-format`, and refuse a bound inside it. Queries and
export parts carry that format's period in a new field. The stored formats are unchanged, so earlier jobs are covered.
A number, and a time with seconds, remains an instant. A directory's minute still takes its period from the other directories.

**Tests.** `test_closed_since_inside_an_hour_or_a_zoned_date_is_refused` and `TransferValuesTest.RefusesABoundInsideTheHourOrTheMinuteOfARow`.
The last time of the ring in `test_witnesses.py` gained its seconds, because a test passes a bound one nanosecond after it.

**Cost.** With times in minutes, a bound with seconds, as from `date -Is`, now fails if a row is in that minute. `--until` still accepts a period's last second.
