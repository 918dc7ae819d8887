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

**Second fix.** Ten days, half months, months that are named by another day than their first, and months beside daily directories were still read as
days. A daily table with gaps fits them only by chance, so they are periods too. A month's last day names that calendar month. Sparse days that fit need a bound
at the start of such a period, and one exists between any two directories.

**No fix is possible** for a single directory, or two that are neither first nor last days. `dt=2026-01-01` of a monthly table without a time column has the
name and the bytes of one day of a daily table, and a job for that day is the most usual one. `test_undetectable_faults.py` has it.

**Test.** `RefusesABoundInsideAnyPeriodOfATable` and `KeyStatesThePeriodOfASingleDirectory` in `time_selection_test.cc`,
`ChecksAMonthThatContainsTheBound` in `delivery_check_test.cc`, and `test_bound_inside_a_longer_period_is_refused` in `test_table_directories.py`.
`test_bound_inside_a_calendar_period_is_refused` there shows the second fix.
