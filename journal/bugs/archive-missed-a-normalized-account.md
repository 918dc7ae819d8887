# An archive had no cycles for an account of a job with `--ids normalized`

**Found by** a model that tested the clients with real processes.

**How it showed.** `cycles JOB --account DE89...` printed a cycle. The same question with `--files` printed none, and exited with 0.

**Cause.** The results have the normalized form, `de89...`, and an archive does not record `--ids`.

**Fix.** If the archive lacks a listed ID but has one of its normalized forms, the command refuses and names that form. Matching it
instead would be wrong for a job with `--ids exact`, whose archive can have the same bytes.

**Cost.** For a job that keeps `ab` and `AB` apart, a list with `AB` is refused if only `ab` is on a cycle; the error says to omit it.
One more pass over the blocks' accounts, unless every listed ID is in its normalized form. Not timed.

**Test.** `test_account_of_which_the_archive_has_only_the_normalized_form_is_refused`.
