# A second date directory was ignored if its date was a number

**Found by** a model that tested the connectors. `--since 20260106` kept the rows of `dt=20260107/business_date=20260105`. With hyphens in the dates, the job failed.

**Cause.** A key of unusual name counted as a time only if its value was in ISO 8601.

**Fix.** A packed date or a Unix time counts too if the key names a time, other than that of a party, a load, a run or a longer period. It fails the job only if the filter
keeps all of one directory and nothing of the other. `batch=20260105` and `created_by=20260105` do not count. No other fix was tried.

**Tests.** `test_second_directory_with_a_packed_date_is_compared` and the next two in `tests/cluster/test_date_directories.py`.
