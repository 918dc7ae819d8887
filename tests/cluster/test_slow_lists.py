"""A node may take any time to assemble a list, and the command waits for as long as it answers probes."""

import threading
import time

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.graphs import write_edges
from tests.harness.recording_proxy import forward_request, run_recording_proxy
from tests.harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize(
    ("command", "path_suffix", "delay_seconds"), [("jobs", "/v1/jobs", 25), ("cycles", "/segments", 65)]
)
def test_command_waits_for_a_slow_list(jobs, cluster, command, path_suffix, delay_seconds):
    job, node = create_job_name(), cluster.list_nodes()[0]
    jobs.client.submit_job(job, write_edges(jobs.directory / "edges.csv", [(job, job)]), wait=True)

    def delay_list(request):
        if request.target.partition("?")[0].endswith(path_suffix):
            time.sleep(delay_seconds)
        return forward_request(cluster, node, request)

    arguments = [command] if command == "jobs" else [command, job]
    with run_recording_proxy(delay_list, []) as endpoint:
        assert job in jobs.client.run(*arguments, "--endpoint", endpoint).stdout


def test_jobs_fails_over_from_a_node_that_stops_answering_during_the_request(cluster):
    node = cluster.list_nodes()[0]
    list_requested, test_ended = threading.Event(), threading.Event()

    def pause_at_list(request):
        if request.target == "/v1/jobs":
            list_requested.set()
        if list_requested.is_set():
            test_ended.wait(2 * TIMEOUT_SECONDS)
            raise ConnectionError
        return forward_request(cluster, node, request)

    def serve_after_pause(request):
        if not list_requested.is_set():
            raise ConnectionError
        return forward_request(cluster, node, request)

    with (
        run_recording_proxy(pause_at_list, []) as first,
        run_recording_proxy(serve_after_pause, []) as second,
    ):
        try:
            assert "jobs" in cluster.client.run_json("jobs", "--endpoint", f"{first},{second}")
        finally:
            test_ended.set()
