"""Keys of date directories that contradict each other or state a period."""

import pytest

from tests.harness.graphs import write_edges


@pytest.mark.parametrize("key", ["business_date", "ds", "txn_dt", "postingDateKey"])
def test_second_directory_with_a_packed_date_is_compared(jobs, tmp_path, key):
    for day in (5, 6):
        write_edges(tmp_path / f"dt=20260107/{key}=2026010{day}/part.csv", [(str(day), "9")])
    assert f"--time-column {key}" in jobs.expect_rejection(tmp_path, since="20260106")
    assert jobs.run_job(tmp_path, since="20260106", time_column=key)["edge_count"] == 1
    assert jobs.run_job(tmp_path, since="20260105")["edge_count"] == 2


@pytest.mark.parametrize(
    "key", ["batch", "account", "created_by", "mandate", "load_date", "run_ts", "week_date"]
)
def test_number_that_is_no_transfer_date_is_ignored(jobs, tmp_path, key):
    write_edges(tmp_path / f"dt=20260107/{key}=20260105/part.csv", [("1", "2")])
    assert jobs.run_job(tmp_path, since="20260106")["edge_count"] == 1


def test_packed_date_does_not_contradict_its_hours(jobs, tmp_path):
    for hour in (10, 11):
        write_edges(tmp_path / f"ds=20260105/dt=2026-01-05/hour={hour}/part.csv", [(str(hour), "9")])
    jobs.check_result(jobs.run_job(tmp_path, since="2026-01-05T11:00:00"), [("11", "9")])


@pytest.mark.parametrize(
    ("key", "dates", "second_start", "inner_bound"),
    [
        ("quarter", ("2026-03-31", "2026-06-30"), "2026-04-01", "2026-03-31"),
        ("month", ("2026-04-30", "2026-05-31"), "2026-05-01", "2026-04-30"),
        ("year", ("2023-12-31", "2024-12-31"), "2024-01-01", "2023-12-31"),
        ("quarter", ("2026-03-31",), "2026-04-01", "2026-02-01"),
        ("quarter_start", ("2025-12-31", "2026-03-31"), "2026-03-31", "2026-01-01"),
        ("month_start", ("2026-01-31", "2026-02-28", "2026-03-31"), "2026-02-28", "2026-03-29"),
        ("quarter_begin", ("2026-09-30", "2026-12-31"), "2026-12-31", "2026-12-30"),
        ("period_start", ("2026-01-31", "2026-02-28", "2026-03-31"), "2026-02-28", "2026-03-01"),
        ("month_start", ("2026-01-30", "2026-02-28", "2026-03-30"), "2026-02-28", "2026-03-29"),
        ("month", ("2026-01-28", "2026-02-28", "2026-03-28"), "2026-02-28", "2026-03-01"),
    ],
)
def test_period_key_with_the_last_day_of_a_month(jobs, tmp_path, key, dates, second_start, inner_bound):
    for index, date in enumerate(dates):
        write_edges(tmp_path / f"{key}={date}/part.csv", [(str(index), "9")])
    assert jobs.run_job(tmp_path, time_column=key, until=second_start)["edge_count"] == 1
    assert jobs.run_job(tmp_path, time_column=key, since=second_start)["edge_count"] == len(dates) - 1
    assert "inside the directory's period" in jobs.expect_rejection(
        tmp_path, time_column=key, until=inner_bound
    )


@pytest.mark.parametrize("key", ["month_start", "period_start"])
def test_start_key_with_packed_last_days_of_months(jobs, tmp_path, key):
    for index, date in enumerate((20260131, 20260228, 20260331)):
        write_edges(tmp_path / f"{key}={date}/part.csv", [(str(index), "9")])
    assert jobs.run_job(tmp_path, time_column=key, since="20260228")["edge_count"] == 2
    assert jobs.run_job(tmp_path, time_column=key, until="20260331")["edge_count"] == 2
    assert "period" in jobs.expect_rejection(tmp_path, time_column=key, since="20260301").replace(key, "")


def test_closed_dates_make_sparse_directories_days(jobs, tmp_path):
    for day in (5, 7):
        write_edges(tmp_path / f"in/dt=2026-01-0{day}/part.csv", [(str(day), "9")])
    (closed_dates := tmp_path / "closed.txt").write_text("2026-01-06\r\n")
    bounds = {"since": "2026-01-05", "until": "2026-01-08"}
    assert "inside the directory's period" in jobs.expect_rejection(tmp_path / "in", **bounds)
    status = jobs.run_job(tmp_path / "in", **bounds, closed_dates=closed_dates)
    assert (status["edge_count"], status["specification"]["closed_dates"]) == (2, ["2026-01-06"])
    closed_dates.write_text("06.01.2026\n")
    assert "YYYY-MM-DD" in jobs.expect_rejection(tmp_path / "in", **bounds, closed_dates=closed_dates)
