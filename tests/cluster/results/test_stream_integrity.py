"""A client can tell a whole stream from a truncated one."""

import contextlib
import http.client
import json
import os
import signal
import urllib.request

import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.generated import generate_graph
from tests.harness.oracle import check_same_items
from tests.harness.waiting import TIMEOUT_SECONDS

pytestmark = pytest.mark.sanitized

# Six times the client's limit for a silent node.
PAUSED_NODE_TIMEOUT_SECONDS = 120


@pytest.mark.parametrize(
    ("path", "query", "row_count"),
    [
        ("cycles", {}, 3),
        ("cycles", {"format": "jsonl", "limit": 2}, 2),
        ("cycles", {"format": "jsonl", "limit": 0}, 0),
        ("cycles", {"account": "b"}, 2),
        ("cycles", {"account": "d"}, 0),
        ("components", {}, 5),
        ("ranks", {}, 4),
    ],
)
def test_stream_states_its_row_count(jobs, cluster, path, query, row_count):
    status = jobs.check_graph([("a", "b"), ("b", "a"), ("b", "c"), ("c", "b"), ("c", "d"), ("e", "e")])
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        response = api.send_request("GET", f"/v1/jobs/{status['job']}/{path}", **query)
        terminated = api.send_request("GET", f"/v1/jobs/{status['job']}/{path}", end_line="true", **query)
    assert len(response.body.splitlines()) == row_count + ("format" not in query)
    assert response.headers["Roundtrip-Row-Count"] == (None if "account" in query else str(row_count))
    assert response.headers["Roundtrip-Job-Id"] == status["job_id"]
    assert json.loads(terminated.body.removeprefix(response.body)) == {"end": {"row_count": row_count}}


def test_line_loop_raises_when_the_node_is_killed(program, tmp_path):
    directory = generate_graph(program, "generated-1m", tmp_path / "input")
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=2) as cluster:
        cluster.client.submit_job("job", directory, wait=True)
        headers = {"Authorization": f"Bearer {cluster.read_token()}"}
        # Until the socket buffers are full, the node is between two writes most of the time.
        for output_format in ("csv", "jsonl", "csv"):
            cluster.start()
            [node] = cluster.list_nodes()
            url = f"{node.endpoint}/v1/jobs/job/cycles?format={output_format}"
            request = urllib.request.Request(url, headers=headers)
            with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
                os.kill(node.pid, signal.SIGSTOP)
                node.kill()
                with pytest.raises((ConnectionError, http.client.IncompleteRead)):
                    sum(1 for _ in response)


def test_stream_commands_fail_when_their_node_pauses(private_cluster, program, tmp_path):
    directory = generate_graph(program, "generated-1m", tmp_path / "input")
    status = private_cluster.client.submit_job("job", directory, wait=True)
    account = status["estimate"]["heaviest_accounts"][0]["account"]
    commands = [["components", "job"], ["ranks", "job"], ["cycles", "job", "--account", account]]
    failed_node, survivor = private_cluster.list_workers()
    client = private_cluster.get_node_client(failed_node)
    expected_outputs = [sorted(client.run(*command).stdout.splitlines()) for command in commands]
    with contextlib.ExitStack() as stack:
        streaming = stack.enter_context(client.start("cycles", "job", "--limit", 10**9))
        assert streaming.stdout.readline()
        failed_node.send_signal(signal.SIGSTOP)
        processes = [streaming, *(stack.enter_context(client.start(*command)) for command in commands)]
        for command, expected in zip(commands, expected_outputs, strict=True):
            endpoints = f"{failed_node.endpoint},{survivor.endpoint}"
            output = private_cluster.client.run(*command, "--endpoint", endpoints).stdout
            check_same_items(command[0], output.splitlines(), expected)
        for process in processes:
            message = process.communicate(timeout=PAUSED_NODE_TIMEOUT_SECONDS)[1]
            assert process.returncode == 5, message
