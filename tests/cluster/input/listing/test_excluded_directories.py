"""Files in date directories that the filter excludes may change, unless a time column takes precedence."""

import pytest

from tests.cluster.jobs import create_job_name

BOUNDS = ("--since", "2026-01-06", "--until", "2026-01-07")


def write_day(directory, day, has_time_column=False, name="part.csv"):
    (path := directory / f"dt=2026-01-{day:02}/{name}").parent.mkdir(exist_ok=True)
    header, time = (",time", f",2026-01-{day:02} 09:00") if has_time_column else ("", "")
    path.write_text(f"src,dst{header}\n{day},{day}{time}\n")
    return path


@pytest.mark.parametrize("options", [(), ("--time-column", "dt")], ids=["default", "named_key"])
@pytest.mark.parametrize("days", [(6,), (4, 5, 6, 7)], ids=["one_day", "several_days"])
def test_repeated_submit_ignores_excluded_directories(jobs, tmp_path, days, options):
    paths = {day: write_day(tmp_path, day) for day in days}
    arguments = ("submit", tmp_path, "--job", create_job_name(), "--wait", *BOUNDS, *options)
    jobs.client.run(*arguments)
    write_day(tmp_path, 7).write_text("src,dst\n7,7\n8,")
    write_day(tmp_path, 8)
    if 4 in paths:
        paths[4].unlink()
    jobs.client.run(*arguments)
    write_day(tmp_path, 6, name="late.csv")
    assert "late.csv was added" in jobs.client.run(*arguments, expected_exit_code=2).stderr


def test_repeated_submit_compares_excluded_directories_with_a_time_column(jobs, tmp_path):
    write_day(tmp_path, 6, has_time_column=True)
    arguments = ("submit", tmp_path, "--job", create_job_name(), "--wait", *BOUNDS)
    jobs.client.run(*arguments)
    write_day(tmp_path, 7, has_time_column=True)
    assert "was added" in jobs.client.run(*arguments, expected_exit_code=2).stderr


def test_time_column_in_one_excluded_file_takes_precedence(jobs, tmp_path):
    for day in (6, 7):
        write_day(tmp_path, day)
    write_day(tmp_path, 7, name="z.csv").write_text("src,dst,time\n9,9,2026-01-06 23:00\n")
    jobs.check_result(jobs.run_job(tmp_path, *BOUNDS), [("6", "6"), ("9", "9")])
