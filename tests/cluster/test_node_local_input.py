"""With --node-local, a relative input path starts at each node's data directory."""

import pytest

from tests.cluster.jobs import create_job_name, draw_sample_edges
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.sanitized


def test_input_is_the_union_of_equally_named_files(jobs, cluster):
    edges, name = draw_sample_edges(), f"{create_job_name()}.csv"
    nodes = cluster.list_nodes()
    for index, node in enumerate(nodes[:5]):
        write_edges(node.data_directory / name, edges[index::5])
    write_edges(nodes[5].data_directory / name, edges[0::5])  # a copy, which does not count
    jobs.check_result(jobs.run_job(name, node_local=True, expect_files=5), edges)
    assert "--expect-files" in jobs.expect_rejection(name, node_local=True)
    assert "--expect-files" in jobs.expect_rejection(name, node_local=True, expect_files=4)


def test_job_waits_for_a_missing_file(jobs, cluster, tmp_path):
    edges, job = draw_sample_edges(), create_job_name()
    name = f"{job}.csv"
    first, second, third = cluster.list_nodes()[-3:]
    write_edges(first.data_directory / name, edges[0::2])
    write_edges(second.data_directory / name, edges[0::2])
    jobs.client.submit_job(job, name, node_local=True, expect_files=2)
    try:
        wait_until(
            lambda: jobs.client.get_status(job)["state"] not in ("queued", "running"), "the job stalls"
        )
        status = jobs.client.get_status(job)
        assert (status["state"], status["phase"]) == ("stalled", "ingest") and status["reason"]
    finally:
        write_edges(tmp_path / name, edges[1::2]).rename(third.data_directory / name)
    jobs.check_result(jobs.client.wait_for_job(job), edges)
