# A rotated log hid a numbered download

**Found by** a model that tested the input fixes.

**How it showed.** `*.csv` completed without the unfinished `b.csv.73920481` if the directory also had `export.log.20260105`.

**Cause.** Numbered names of all extensions counted as one series.

**Fix.** They are counted by the extension before the number.

**Cost.** A single complete `b.csv.73920481` needs its own path or `--manifest` beside such a log too.

**Test.** `test_rotated_log_does_not_hide_a_numbered_download` in `test_table_directories.py`.
