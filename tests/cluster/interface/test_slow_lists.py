"""A node may take any time to assemble a list, and the command waits for as long as it answers probes."""

import http.client
import threading
import time

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.api import Response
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


@pytest.mark.parametrize(("is_every_node_busy", "expected_exit_code"), [(False, 0), (True, 5)])
def test_jobs_fails_over_after_a_late_refusal(cluster, is_every_node_busy, expected_exit_code):
    list_requests = []

    def refuse_list(request):
        if request.target == "/v1/jobs":
            list_requests.append(request)
            if len(list_requests) == 1:
                time.sleep(31)  # longer than kFailoverTimeout
            if len(list_requests) == 1 or is_every_node_busy:
                body = b'{"error": {"code": "unavailable", "message": "too many concurrent requests"}}'
                return Response(503, http.client.HTTPMessage(), body)
        return Response(200, http.client.HTTPMessage(), b'{"jobs": []}')

    with run_recording_proxy(refuse_list, []) as first, run_recording_proxy(refuse_list, []) as second:
        cluster.client.run("jobs", "--endpoint", f"{first},{second}", expected_exit_code=expected_exit_code)
    assert len(list_requests) == 2
