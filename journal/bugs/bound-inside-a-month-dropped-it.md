# A bound inside a month, or inside shifted hours, dropped the directory

**Found by** a model that tested input.

**How it showed.** `--since 2026-01-15` dropped `dt=2026-01-01T00:00:00` of a monthly table. `--since` at 06:00 dropped the directory
of 03:00 in a table with directories at 03:00, 09:00 and 15:00.

**Cause.** A period was at most a day, and had to divide each start's distance from midnight. It was derived only for values with a
colon, so dates, numbers and `hour=` or `minute=` directories had the same fault.

**Fix.** The period follows from the distances between the directories, for each form of a time, and may be weeks or months. A key such as
`month` states it for a single directory. The check of a delivery uses the same period, so it sees a file in transit in the month of the bound.

**Cost.** Sparse days that are all the first of a month, or on one weekday, need a bound at the start of that period. The fixture of
`NodeCannotRuleOutATimeColumnOnOtherNodes` had only two days, both 1 January; one is now 31 December, with the same assertions.

**Left.** A single directory shows no period. Periods of ten days, months that are named by their last day, and months beside daily
directories have the names of a daily table with gaps, and are read as one.

**Test.** `RefusesABoundInsideAnyPeriodOfATable` and `KeyStatesThePeriodOfASingleDirectory` in `time_selection_test.cc`,
`ChecksAMonthThatContainsTheBound` in `delivery_check_test.cc`, and `test_bound_inside_a_longer_period_is_refused` in `test_table_directories.py`.
`test_bound_inside_an_unrecognized_period_is_refused` in `test_known_delivery_issues.py` is expected to fail, and shows what is left.
