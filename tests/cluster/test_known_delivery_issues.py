"""Open bugs of deliveries and partitioned tables. journal/bugs has a file for each."""

import pyarrow
import pyarrow.parquet

from tests.cluster.jobs import create_job_name
from tests.cluster.test_known_issues import mark_known_issue


@mark_known_issue("an edge list with IDs of two forms below an attribute has the same names and values")
def test_label_with_an_unknown_name_below_an_attribute_key_is_no_account(jobs, tmp_path):
    for index in range(3):
        (directory := tmp_path / f"branch=B{index}").mkdir()
        table = pyarrow.table({"an": [f"B{(index + 1) % 3}"], "zweck": ["rent"]})
        pyarrow.parquet.write_table(table, directory / "data.parquet")
    arguments = ["--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", tmp_path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2 or result.parse_json()["cycle_count"] == 1


@mark_known_issue("a marker such as tx.stamp beside tx.edges has the same form")
def test_empty_file_with_an_unknown_label_is_refused(jobs, tmp_path):
    (tmp_path / "tx.cards").write_text("src,dst\n1,2\n")
    (tmp_path / "tx.wires").touch()
    result = jobs.client.run(
        "submit", tmp_path, "--job", create_job_name(), "--wait", expected_exit_code=None
    )
    assert result.exit_code == 2, result


@mark_known_issue("a download with the next index has the name of a complete Dask part")
def test_download_named_like_the_next_dask_part_is_refused(jobs, tmp_path):
    (tmp_path / "0.part").write_text("src,dst\n1,2\n2,1\n")
    (tmp_path / "1.part").write_text("src,dst\n3,4\n4,3\n")
    (tmp_path / "2.part").write_text("src,dst\n5,6\n")
    result = jobs.client.run(
        "submit", tmp_path, "--job", create_job_name(), "--wait", expected_exit_code=None
    )
    assert result.exit_code == 2, result


@mark_known_issue("a period that starts on February 28 ends on March 28, also if the next starts later")
def test_month_that_starts_at_the_end_of_february_reaches_the_next_directory(jobs, tmp_path):
    for index, date in enumerate(("2026-01-30", "2026-02-28", "2026-03-30")):
        (directory := tmp_path / f"month_start={date}").mkdir()
        (directory / "part.csv").write_text(f"src,dst\n{index},9\n")
    arguments = [
        "--job",
        create_job_name(),
        "--time-column",
        "month_start",
        "--since",
        "2026-03-29",
        "--wait",
    ]
    result = jobs.client.run("submit", tmp_path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2, result
