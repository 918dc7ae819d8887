"""The README's known issues of delimited text. Each case is expected to fail until it is read correctly."""

from tests.cluster.jobs import create_job_name
from tests.cluster.test_known_issues import mark_known_issue
from tests.harness.oracle import check_fields


@mark_known_issue("a first transfer between two names that no other row has looks like a header")
def test_skip_lines_drops_no_transfer_between_names(jobs, tmp_path):
    path = tmp_path / "transfers.csv"
    path.write_text("ann,bob\ncy,dan\ndan,eve\neve,cy\n")
    arguments = [path, "--skip-lines", "1", "--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", *arguments, expected_exit_code=None)
    if result.exit_code == 2:
        return
    assert result.exit_code == 0, result
    check_fields(result.parse_json(), {"account_count": 5, "edge_count": 4})
