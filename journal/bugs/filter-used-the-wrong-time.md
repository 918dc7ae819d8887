# A time filter used the wrong time

**Found by** models that tested the input and followed leads.

**How it showed.** `--since 2026-01-05T09:00:00` dropped `date=2026-01-05/hour=15/`, and any bound inside a day kept or dropped
that whole day. A delivery directory overrode a column `event_time` and a second date directory. A file that two date
directories link to had only the first date. A bound in seconds against milliseconds filtered nothing or everything.

**Cause.** A path had one time, which was an instant, and the first candidate won. Nothing compared the magnitudes of numbers.

**Fix.** A date or an hour is an interval, also in a column, and a bound inside it fails the job. Every directory and column that
could be the time is evaluated; the job fails only if two of them treat a row differently, so a table that is partitioned by its
own time column stays valid. The listing keeps a linked file once per time. A bound is compared with each row's magnitude, which
finds two files in different units, and with the range of all rows.

**Failed tries.** A model that reviewed the fix found sort codes, versions and birth dates taken for the time, `T23:59:59` refused on a
date column, and `date=2026-01-05 00:00:00` read as an instant. Reading that as a day then refused hourly directories, whose first is at midnight, and
left the other hours instants. One path cannot decide, so the planner now derives the period from all directories of a table
(`DirectoryPeriods`). The fields of Parquet structs, such as `event.time`, were no candidates; they are now, unless the struct describes a party.
That period was at most an hour, so `--since 08:00` dropped the directory of 06:00 to 12:00, and days that start at 23:00 UTC were hours. Sparse hourly
directories look the same, but two readings are a reason to refuse, so the longer period now counts.

**Left.** A column is a candidate by its name, its Parquet type or statistics, or the first rows of text. Numbers that are
neither Unix times nor dates show no unit. A single directory that is not at midnight is at most an hour, as its name alone suggests.

**Cost.** A file with a candidate column is read even if its directory is excluded, unless `--time-column` names the directory. Sparse hourly directories
that fit a longer period need a bound at the start of one. A day always has 24 hours, also when daylight saving time starts or ends.

**Test.** `time_selection_test.cc`.
