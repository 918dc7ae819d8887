"""Open bugs of IDs in binary Parquet columns. journal/bugs has a file for each."""

from tests.cluster.jobs import create_job_name
from tests.cluster.test_binary_ids import write_binary_ids
from tests.cluster.test_known_issues import mark_known_issue


@mark_known_issue("a padded value of up to four bytes is read as a binary number")
def test_short_padded_binary_text_is_a_spelling_of_the_text(jobs, tmp_path):
    path = write_binary_ids(tmp_path, [b"A1  ", b"A2  "], [b"A2", b"A1"])
    arguments = ["--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2 or result.parse_json()["cycle_count"] == 1
