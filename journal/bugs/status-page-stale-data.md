# The status page showed old data as current

**Found by** a model that used the page in Chromium.

**How it showed.** A paused node stayed green for a minute; the notice vanished in a hidden tab or was off screen; old jobs stayed below the token form; an
unusable token removed the form; an error of a later job stood above an earlier job's filters; a timed-out search stayed for ten minutes.

**Cause.** The only sign of old data was the 60 s timeout, any refresh cleared it, and only one reply of a search was checked for the job's ID.

**Fix.** A refresh that takes 4 s shows a sticky notice and dims the page, and only a successful one clears it and repeats a failed search. A refused
or malformed token hides the data. An error is shown only after the job's ID is confirmed. The heading of the heaviest accounts says what
is counted, links keep the focus, long names wrap, and labels have equal vertical distances.

**Considered.** A short timeout for the refresh would never load a long list of jobs.

**Test.** In `test_status_page.py`: `test_unusable_token_shows_the_form_and_no_old_data`,
`test_paused_node_is_reported_in_view_and_the_search_is_repeated`, `test_error_of_a_later_job_is_not_shown_with_the_earlier_one` and
`test_layout_with_a_long_name_and_a_long_cycle`.

The first fix of the search that timed out did not work, as a model that tested the clients found: the numeric code of a timeout passed for an
API error, so the search was still pending when the page reset its backoff. The test had assigned the state after a timeout instead of waiting for one.
`test_search_that_times_out_on_a_paused_node_is_repeated` waits.
