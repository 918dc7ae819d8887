"""DuckDB's COPY replaces NAME through tmp_NAME."""

from tests.harness.graphs import write_edges


def write_both_versions(directory):
    return (
        write_edges(directory / "day.csv", [("1", "2")]),
        write_edges(directory / "tmp_day.csv", [("2", "1")]),
    )


def test_temporary_file_beside_its_target_is_refused(jobs, tmp_path):
    write_both_versions(tmp_path)
    for path in (tmp_path, tmp_path / "*.csv"):
        assert "tmp_day.csv: the name shows that day.csv is still being written" in jobs.expect_rejection(
            path
        )


def test_explicit_files_are_read(jobs, tmp_path):
    final_path, temporary_path = write_both_versions(tmp_path / "in")
    assert jobs.run_job(final_path)["edge_count"] == 1
    assert jobs.run_job(final_path, temporary_path)["edge_count"] == 2
    (manifest_path := tmp_path / "manifest").write_text("day.csv\ntmp_day.csv\n")
    assert jobs.run_job(tmp_path / "in", manifest=manifest_path)["edge_count"] == 2


def test_prefix_without_a_target_and_excluded_directory_are_valid(jobs, tmp_path):
    write_edges(tmp_path / "dt=2026-01-05/tmp_day.csv", [("3", "4")])
    write_both_versions(tmp_path / "dt=2026-01-06")
    jobs.check_result(jobs.run_job(tmp_path, until="2026-01-06"), [("3", "4")])
