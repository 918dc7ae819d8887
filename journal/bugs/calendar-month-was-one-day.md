# A directory `calendar_month=` was read as one day

**Found by** a model that tested input. A bound inside the only such directory dropped all its rows.

**Cause.** A key that contains `end` or `day` names no period, and "calendar" contains "end".

**Fix.** They count only at the start of a word, or directly after the name of a period.

**Test.** The keys `calendar_month` and `holiday_week` in `time_selection_test.cc`.
