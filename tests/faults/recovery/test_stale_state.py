"""Requests that a node executes late, and metadata that is older than the blobs."""

import contextlib
import json
import shutil
import signal
import time
from functools import partial

import psutil
import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import Program
from tests.harness.recording_proxy import forward_request, run_recording_proxy, start_request
from tests.harness.waiting import wait_until

# Many scans of the garbage collector, and far more than a request takes.
OBSERVATION_SECONDS = 3
IMPORT_TIMEOUT_SECONDS = 60


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(Program(), tmp_path / "cluster", nodes=5, threads=1) as local_cluster:
        yield local_cluster


def write_input(directory, cycle_count):
    pairs = [(f"a{index}", f"b{index}") for index in range(cycle_count)]
    return write_edges(directory / "input.csv", pairs + [(target, source) for source, target in pairs])


def list_job_states(cluster):
    return [(job["job_id"], job["state"] == "cancelled") for job in cluster.client.run_json("jobs")["jobs"]]


def pause_node(node):
    """SIGSTOP takes effect only once one thread has handled it; until then, others can read a request."""
    node.send_signal(signal.SIGSTOP)
    wait_until(lambda: psutil.Process(node.pid).status() == psutil.STATUS_STOPPED, f"{node.id} is stopped")


def test_no_earlier_command_undoes_a_later_one(cluster, tmp_path):
    # The missing second file keeps the job open.
    submit = ["submit", write_input(tmp_path, 1), "--node-local", "--expect-files", 2, "--job"]
    commands = [submit, ["cancel"], ["resume"], ["cancel"], ["delete"], submit, ["cancel"]]
    node = cluster.list_workers()[0]
    requests = []
    with run_recording_proxy(partial(forward_request, cluster, node), requests) as endpoint:
        for command in commands:
            cluster.client.run(*command, "night", "--endpoint", endpoint)
            expected_states = list_job_states(cluster)
            for request in requests:
                assert forward_request(cluster, node, request).status in (200, 404, 409)
                assert list_job_states(cluster) == expected_states, f"{request[:2]} after {command[0]}"
    assert len(requests) == len(commands)


def test_paused_node_drops_an_unversioned_request_whose_client_has_closed(cluster, tmp_path):
    client, path = cluster.client, write_input(tmp_path, 2)
    client.submit_job("night", path, wait=True)
    node = cluster.list_workers()[-1]
    pause_node(node)
    with (
        start_request(cluster, node, "DELETE", "/v1/jobs/night"),
        start_request(cluster, node, "POST", "/v1/jobs/night/cancel"),
    ):
        client.run("delete", "night")
    # The missing second file keeps the job open.
    job_id = client.submit_job("night", path, node_local=True, expect_files=2)["job_id"]
    node.send_signal(signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    assert list_job_states(cluster) == [(job_id, False)]


def test_paused_node_drops_an_unversioned_decommission_whose_client_has_closed(cluster):
    leaving_node, asked_node = cluster.list_workers()
    pause_node(asked_node)
    with start_request(cluster, asked_node, "POST", f"/v1/nodes/{leaving_node.id}/decommission"):
        pass
    asked_node.send_signal(signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    assert not any(node.state.startswith("decommission") for node in cluster.list_nodes())


def test_delayed_unversioned_requests_on_open_connections(cluster, tmp_path):
    client, path = cluster.client, write_input(tmp_path, 1)
    # The missing second file keeps a job open.
    options = {"node_local": True, "expect_files": 2}
    for job in ("replaced", "resumed", "cancelled", "deleted", "unchanged"):
        client.submit_job(job, path, **options)
    client.run("cancel", "cancelled")
    node = cluster.list_workers()[-1]
    pause_node(node)
    requests = [
        ("POST", "/v1/jobs/replaced/cancel"),
        ("POST", "/v1/jobs/resumed/cancel"),
        ("POST", "/v1/jobs/cancelled/resume"),
        ("PUT", "/v1/jobs/deleted", json.dumps({"inputs": [str(path)]})),
        ("POST", "/v1/jobs/unchanged/cancel"),
    ]
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(start_request(cluster, node, *request)) for request in requests]
        time.sleep(0.5)
        for command, job in [
            ("delete", "replaced"),
            ("resume", "resumed"),
            ("cancel", "cancelled"),
            ("delete", "deleted"),
        ]:
            client.run(command, job)
        client.submit_job("replaced", path, **options)
        node.send_signal(signal.SIGCONT)
        assert [connection.getresponse().status for connection in connections] == [409, 409, 503, 409, 200]
    is_cancelled = {job["job"]: job["state"] == "cancelled" for job in client.run_json("jobs")["jobs"]}
    assert is_cancelled == {"replaced": False, "resumed": False, "cancelled": True, "unchanged": True}


def wait_until_complete(cluster, job):
    def get_complete_status():
        result = cluster.client.run("status", job, "--json", expected_exit_code=None)
        status = json.loads(result.stdout) if result.exit_code == 0 else {}
        return status if status.get("state") == "complete" else None

    return wait_until(get_complete_status, f"job {job} is complete", IMPORT_TIMEOUT_SECONDS)


def test_metadata_from_an_open_job_keeps_its_result(cluster, tmp_path):
    client, nodes = cluster.client, cluster.list_nodes()
    directories = [node.data_directory / "metadata" for node in nodes if node.is_metadata_member]
    input_directory = write_input(tmp_path / "input", 100).parent
    client.submit_job("night", input_directory, node_local=True, expect_files=2)
    cluster.stop()
    for index, directory in enumerate(directories):
        shutil.copytree(directory, tmp_path / f"snapshot-{index}")
    cluster.start()
    write_edges(tmp_path / "late.csv", [("x", "x")]).rename(input_directory / "late.csv")
    client.wait_for_job("night")
    expected = client.read_answer("night")
    wait_until(lambda: any(cluster.data_directory.glob("**/*+manifest-*.blob")), "the job has a manifest")
    cluster.stop()
    shutil.rmtree(input_directory)
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        (tmp_path / f"snapshot-{index}").rename(directory)
    (next(directories[0].glob("member-*")) / "accept-data-loss").touch()
    cluster.start()
    wait_until_complete(cluster, "night")
    time.sleep(OBSERVATION_SECONDS)
    assert client.read_answer("night") == expected


@pytest.mark.parametrize("is_resubmitted", [True, False])
def test_deleted_job_stays_deleted_after_the_metadata_is_given_up(cluster, tmp_path, is_resubmitted):
    client, nodes = cluster.client, cluster.list_nodes()
    client.submit_job("night", write_input(tmp_path, 1), wait=True)
    wait_until(
        lambda: [node for node in nodes if any(node.data_directory.glob("blobs/*+manifest-*.blob"))],
        "the job has a manifest",
    )[-1].kill()
    client.run("delete", "night")
    if is_resubmitted:
        client.submit_job("night", write_input(tmp_path, 2), wait=True)
    expected_states = list_job_states(cluster)
    time.sleep(OBSERVATION_SECONDS)
    cluster.stop()
    for node in nodes:
        shutil.rmtree(node.data_directory / "metadata", ignore_errors=True)
        (node.data_directory / "term").unlink()
    cluster.start()
    assert list_job_states(cluster) == expected_states
    path = tmp_path / "input.csv" if is_resubmitted else write_input(tmp_path, 2)
    assert client.submit_job("night", path, wait=True)["cycle_count"] == 2
    [(job_id, _)] = list_job_states(cluster)
    wait_until(
        lambda: all(path.name.startswith(job_id) for path in cluster.data_directory.glob("**/*.blob")),
        "the deleted job has no blobs",
        IMPORT_TIMEOUT_SECONDS,
    )
