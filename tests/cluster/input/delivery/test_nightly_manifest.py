"""The input of a nightly job: node-local files with a manifest of sizes, and a glob of daily directories."""

import pytest

from tests.cluster.jobs import create_job_name, draw_sample_edges
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.sanitized


def test_job_waits_for_a_file_in_transit_and_counts_files_without_rows(jobs, cluster, tmp_path):
    edges, job = draw_sample_edges(), create_job_name()
    paths = [node.data_directory / job / "transfers.csv" for node in cluster.list_nodes()[:6]]
    for path, rows in zip(paths, [edges[0::2], edges[1::2], [], [], [], []], strict=True):
        write_edges(path, rows)
    for path in paths[4:]:
        path.write_bytes(b"")
    manifest = tmp_path / "manifest.txt"
    manifest.write_text("".join(f"{path.stat().st_size} {path.name}\n" for path in paths))
    partial_path = paths[1].rename(paths[1].with_suffix(".csv.part"))

    jobs.client.submit_job(job, job, node_local=True, manifest=manifest)
    try:
        wait_until(
            lambda: jobs.client.get_status(job)["state"] not in ("queued", "running"), "the job stalls"
        )
        status = jobs.client.get_status(job)
        assert status["state"] == "stalled" and "found 5 of 6" in status["reason"], status
    finally:
        partial_path.rename(paths[1])
    jobs.check_result(jobs.client.wait_for_job(job), edges)
    jobs.client.submit_job(job, job, node_local=True, manifest=manifest)


def test_glob_with_a_slash_selects_only_directories(jobs, tmp_path):
    edges = draw_sample_edges()
    write_edges(tmp_path / "in/day/transfers.csv", edges)
    write_edges(tmp_path / "in/old.csv", [("old-1", "old-2")])
    jobs.check_result(jobs.run_job(f"{tmp_path}/in/*/"), edges)
