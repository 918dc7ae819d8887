# A bound inside an hour or a zoned date dropped it

**Found by** a model.

**How it showed.** With times such as `2026-01-05T12` or `2026-01-05 +0100`, a `--closed-since` inside that period omitted its
cycles and exited with 0. `--since` and `--until` took an hour with an offset such as `+01:00` for its first instant.

**Cause.** `is_closed_since` guessed from the digits whether a time was a date, and only at midnight in UTC. The row filter took any time with a colon for an instant.

**Fix.** Both take the period from `get_time_period_seconds`, or from the job's `--time-format`, and refuse a bound inside it. Queries and
export parts carry that format's period in a new field. The stored formats are unchanged, so earlier jobs are covered.
A number, and a time with minutes, remains an instant. A directory's minute still takes its period from the other directories.

**A regression.** The first fix also refused a bound inside a minute. A model that tested it found two failures. Java's `OffsetDateTime.toString()` omits zero seconds,
so one such row failed a job whose bound came from `date -Is`. And a stored job with such a bound could no longer be recomputed. The spelling does not tell
an omitted `:00` from a truncated time, so a time with minutes is an instant again, as in the release, and the manual says so.

**Tests.** `test_closed_since_inside_an_hour_or_a_zoned_date_is_refused`, `TransferValuesTest.RefusesABoundInsideTheHourOfARow` and `TransferValuesTest.ATimeWithMinutesIsAnInstant`.
The ring in `test_witnesses.py` ends at a time without seconds, and a test passes `--closed-since` one nanosecond after it.

**Cost.** If the input truncates its times to minutes, a bound with seconds compares them up to 59 s too early. An earlier job whose bound is inside
an hour such as `2026-01-05T12+01:00` fails if it is recomputed. `--until` still accepts a period's last second.
