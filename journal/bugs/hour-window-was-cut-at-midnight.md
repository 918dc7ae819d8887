# A window of several hours was cut at midnight

**Found by** a model that tested input.

**How it showed.** With six-hour windows `dt=2024-01-10T03` to `T21` and `--since` at midnight, the job completed with 48 of 51 cycles.

**Cause.** [An earlier fix](hour-directory-extended-past-midnight.md) ended every period of an hour directory with its date.

**Fix.** That holds only below a directory of the date, and only if no directory starts in the first period after midnight. Otherwise the
bound is refused, also for evenly spaced batches such as `hour=06` and `hour=18`, which have the same names as windows.
The manual also claimed the rule for one `dt=2024011002` per day, which is refused; it now says so.

**No fix is possible** for windows at 09, 15 and 21 below their date, of which that at 03 never exists. Without a time column they have the names and the bytes of
three daily batches, for which midnight is the usual bound. `test_batches_of_a_date_end_at_midnight` in `test_undetectable_faults.py` has those.

**Test.** `PeriodOfAnHourDirectoryEndsWithItsDateUnlessItCouldBeAWindow` and `PeriodOfAMinuteDirectoryMayPassItsHour`. They replace two tests that
required the guess.
