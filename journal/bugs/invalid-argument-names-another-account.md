# An argument that is not UTF-8 named another account or file

**Found by** a model that tested the clients.

**How it showed.** `component JOB $'M\xf6ller'` answered for the account with U+FFFD in that position, and `submit` read such a file (R5, C1).
An account after two byte order marks in `--accounts-file` was unknown. With an empty file, `component` exited with 0 for an unknown job.

**Cause.** Request bodies are formatted like output, which replaces invalid bytes. One mark per line was removed. No accounts meant no request.

**Fix.** `component`, `submit`, `run` and an export to S3 refuse such an argument with exit code 2. An export to such a path still works, because the node does not find the
claim and the command writes the files. List files lose all leading marks of a line. An empty lookup sends one empty batch.

**Tests.** `test_argument_that_is_not_utf8_names_no_other_account_or_file`, `test_s3_prefix_that_is_not_utf8_is_refused`,
`test_accounts_file_may_have_consecutive_byte_order_marks` and `test_empty_accounts_file_requires_a_known_job`.
