# `--closed-since` inside a date dropped that day

**Found by** a model.

**How it showed.** With times such as `2026-01-05`, `export --closed-since 2026-01-05T12:00Z` omitted that day's cycles and exited with 0.
So did `cycles` and `accounts`. `--since` refuses such a bound.

**Cause.** A date was compared as its midnight.

**Fix.** `is_closed_since`, which both filters now call, refuses the bound if it is inside the date of a cycle's last transfer. It reads the
time as the input spelled it, so it covers stored jobs too, which a new flag in the layout would not. A date is a calendar time at midnight
with no colon and at most eight digits. [A later fix](bound-inside-an-hour-or-a-minute.md) covers hours and offsets.

**Test.** `test_closed_since_inside_a_date_is_refused`.

**Cost.** The refusal comes when such a cycle is read, so a stream may have begun. An earlier export stays.
