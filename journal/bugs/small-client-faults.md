# Five small faults of the clients

**Found by** a model that tested the clients, the last two by reading.

| Symptom | Cause and fix | Test |
|---|---|---|
| A byte order mark on a later line of `--accounts-file` made that account unknown | Only the file's first was removed; now each line's is, in all lists | `test_accounts_file_may_have_a_byte_order_mark_and_any_line_end` |
| `component '' A B` took `A` as the job, and `delete ''` exited with 4 | The parser skipped the empty argument; both now exit with 2 | `test_empty_job_name_is_refused` |
| `export --components-only` exited with 5 for an unreachable segment | It required segments that it does not read | `test_export_of_components_needs_no_segment` |
| The page's `#latest` could show a job that lost its name in a restore | It lacked the API's rule | `test_link_shows_only_the_job_that_it_names` |
| `NoSuchBucket` on a later page ended an S3 listing as if it were complete | It now does so only before any page of the bucket has been listed | `test_missing_bucket_on_a_later_page_does_not_shorten_the_listing` |
