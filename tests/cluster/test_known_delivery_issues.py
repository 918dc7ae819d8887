"""The README's known issues of file and directory names. Each input is expected to be read, wrongly."""

import pytest

from tests.cluster.jobs import create_job_name
from tests.cluster.test_known_issues import mark_known_issue
from tests.harness.graphs import write_edges


def check_refusal(jobs, directory, names, *options):
    for index, name in enumerate(names):
        write_edges(directory / name, [(index + 1, index + 2)])
    arguments = [directory, *options, "--job", create_job_name(), "--wait"]
    result = jobs.client.run("submit", *arguments, expected_exit_code=None)
    if result.exit_code not in (0, 2):
        pytest.fail(f"unexpected exit code: {result}")
    assert result.exit_code == 2, result


@mark_known_issue("the directories have the names of a daily table with gaps")
@pytest.mark.parametrize(
    "dates",
    [
        pytest.param(["2026-01-01", "2026-01-11", "2026-01-21"], id="ten_days"),
        pytest.param(["2025-12-31", "2026-01-31", "2026-02-28"], id="months_named_by_last_day"),
        pytest.param(["2026-01-01", "2026-02-01", "2026-02-02"], id="month_beside_days"),
        pytest.param(["2026-01-01"], id="single_month"),
    ],
)
def test_bound_inside_an_unrecognized_period_is_refused(jobs, tmp_path, dates):
    check_refusal(jobs, tmp_path / "in", [f"dt={date}/part.csv" for date in dates], "--since", "2026-01-15")


@mark_known_issue("the parts have the names of one set in which each part has its own time or origin")
@pytest.mark.parametrize(
    "labels", [("20260105_090000", "20260105_170000"), ("eur", "usd"), ("260105", "260106")], ids="-".join
)
def test_complementary_incomplete_deliveries_are_refused(jobs, tmp_path, labels):
    check_refusal(jobs, tmp_path / "in", [f"tx_{labels[0]}_1_of_2.csv", f"tx_{labels[1]}_2_of_2.csv"])


@mark_known_issue("the random suffix has the form of a date or a serial number")
@pytest.mark.parametrize("suffix", ["73920481", "ab204817"])
def test_unfinished_download_with_a_numeric_suffix_is_refused(jobs, tmp_path, suffix):
    check_refusal(jobs, tmp_path / "in", ["a.csv", f"b.csv.{suffix}"])
