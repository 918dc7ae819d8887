# A window of several hours was cut at midnight

**Found by** a model that tested input.

**How it showed.** With six-hour windows `dt=2024-01-10T03` to `T21` and `--since` at midnight, the job completed with 48 of 51 cycles.

**Cause.** [An earlier fix](hour-directory-extended-past-midnight.md) ended every period of an hour directory with its date.

**Fix.** That holds only below a directory of the date, and only if no directory starts in the first period after midnight. Otherwise the
bound is refused, also for evenly spaced batches such as `hour=06` and `hour=18`, which have the same names as windows.
The manual also claimed the rule for one `dt=2024011002` per day, which is refused; it now says so.

**Open**, with an expected failure. Windows at 09, 15 and 21 below their date, of which that at 03 never exists. Refusing them would also refuse batches at 09 and 17.

**Test.** `PeriodOfAnHourDirectoryEndsWithItsDateUnlessItCouldBeAWindow` and `PeriodOfAMinuteDirectoryMayPassItsHour`. They replace two tests that
required the guess.
