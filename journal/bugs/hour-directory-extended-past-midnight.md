# An hour directory extended past midnight

**Found by** a model that tested input, as a regression of the periods that follow from the distances between directories.

**How it showed.** For `dt=DATE/hour=09` and `hour=17`, bounds at midnight failed the job with exit code 2.

**Cause.** The period was 8 hours, so `hour=17` lasted until 01:00 of the next date.

**Fix.** The period of a name that states an hour ends with its date, and that of a minute with its hour if it is at most an hour. A timestamp is
the start of a window, so its period may still pass midnight.

**Cost.** If a writer puts rows of the next date below `dt=DATE/hour=21`, they are filtered by `DATE`, as in any date directory.

**Test.** `PeriodOfAnHourDirectoryEndsWithItsDateUnlessItCouldBeAWindow`. The cost was a wrong answer, so the fix was [narrowed](hour-window-was-cut-at-midnight.md).
