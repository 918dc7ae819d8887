"""S3 input on a server whose listings end early after delete markers."""

import pytest

from tests.cluster.input.listing.test_s3_listing import CYCLE_ROWS, PREFIX, cluster, jobs, server

__all__ = ["cluster", "jobs", "server"]


@pytest.mark.parametrize("marker_count", [3, 998])
def test_delete_markers_hide_no_part(jobs, server, marker_count):
    server.objects = {f"in/day/{index}.csv": f"{index},{index}\n".encode() for index in range(1001, 1006)}
    server.delete_marker_counts = {"in/day/": marker_count}
    for pattern in ("", "/day", "/*/*.csv"):
        assert jobs.run_job(PREFIX + pattern)["cycle_count"] == 5, pattern


def test_page_with_only_the_directory_marker_hides_no_part(jobs, server):
    server.objects = {"in/": b"", "in/a.csv": CYCLE_ROWS}
    server.delete_marker_counts = {"in/": 999}
    assert jobs.run_job(PREFIX)["cycle_count"] == 1


@pytest.mark.parametrize("denied_subresources", [set(), {"versioning"}])
@pytest.mark.parametrize("prefix", ["in/", "in/day/"])
def test_whole_page_of_delete_markers_hides_no_part(jobs, server, prefix, denied_subresources):
    server.objects = {"in/a.csv": b"1001,1001\n", "in/day/a.csv": b"1002,1002\n"}
    server.delete_marker_counts = {prefix: 1000, "in/_temporary/": 2}
    server.denied_subresources = denied_subresources
    assert jobs.run_job(PREFIX)["cycle_count"] == 2


@pytest.mark.parametrize("denied_subresources", [{"versions"}, {"versioning", "versions"}])
def test_versioned_bucket_that_denies_its_versions_needs_stated_files(
    jobs, server, tmp_path, denied_subresources
):
    server.objects = {"in/a.csv": CYCLE_ROWS}
    server.denied_subresources = denied_subresources
    assert jobs.run_job(PREFIX)["cycle_count"] == 1
    server.delete_marker_counts = {"other/": 1}
    assert "--skip-check versioned-bucket" in jobs.expect_rejection(PREFIX)
    (manifest := tmp_path / "manifest.txt").write_text("a.csv\n")
    assert jobs.run_job(PREFIX, manifest=manifest)["cycle_count"] == 1
    assert jobs.run_job(PREFIX, skip_check="versioned-bucket")["cycle_count"] == 1
    assert jobs.run_job(f"{PREFIX}/a.csv")["cycle_count"] == 1


def test_delete_markers_hide_no_table_log(jobs, server):
    server.objects = {"in/_delta_log/3.json": b"{}", "in/day/a.csv": CYCLE_ROWS}
    server.delete_marker_counts = {"in/_delta_log/": 3}
    assert "_delta_log" in jobs.expect_rejection(f"{PREFIX}/day")


def test_prefix_of_deleted_objects_is_no_empty_file(jobs, server):
    server.delete_marker_counts = {"in/": 3}
    assert "no such file" in jobs.expect_rejection(PREFIX)


@pytest.mark.parametrize("support", ["honored", "ignored", "refused"])
def test_check_of_the_last_page_repeats_no_file(jobs, server, support):
    server.objects = dict.fromkeys(["in/a.csv", "in/b/a.csv", "in/b/b.csv"], CYCLE_ROWS)
    server.start_after_support = support
    assert jobs.run_job(PREFIX)["input_file_count"] == 3
