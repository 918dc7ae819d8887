"""Jobs complete and results stay readable while reads of some copies hang."""

import contextlib
import dataclasses
import os
import signal
import socket
from urllib.parse import urlsplit

import psutil
import pytest

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT, JobRunner, draw_sample_edges
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.processes import send_signal
from tests.harness.program import Program
from tests.harness.waiting import wait_until

NODES = range(3)
SHARED_READ_THREAD_COUNT = 4


def hang_files(directory, pattern):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        # Opening a FIFO without a writer blocks.
        path.unlink()
        os.mkfifo(path)


def wait_for_event(cluster, node, event, count=1):
    log = cluster.get_data_directory(node) / "node.log"
    wait_until(
        lambda: log.read_text().count(event) >= count, f"node {node} logs {event}", timeout_seconds=120
    )


def terminate_node(cluster, node):
    process = psutil.Process(cluster.get_pid(node))
    process.terminate()
    assert process.wait(timeout=120) == 0


# The SCC phase runs on one of the shard's two holders.
@pytest.mark.parametrize("holder_index", range(2))
def test_job_completes_although_one_copy_of_a_shard_hangs(program, tmp_path, holder_index):
    edges = draw_sample_edges()
    path = write_edges(tmp_path / "input.csv", edges)
    # The first commit freezes the list of input files.
    pause_point = {"ROUNDTRIP_PAUSE_POINT": "cluster.after_phase_commit:2"}
    pausing_program = dataclasses.replace(program, extra_environment=pause_point)
    with NodeCluster(pausing_program, tmp_path / "cluster", len(NODES), seed_count=1) as cluster:
        client = cluster.get_client(0)
        coordinator, *workers = (psutil.Process(cluster.get_pid(node)) for node in NODES)
        with client.start("submit", path, "--job", "night"):
            wait_until(lambda: coordinator.status() == psutil.STATUS_STOPPED, "ingest has committed")
        # The next coordinator runs the SCC phase when the workers continue.
        send_signal(workers, signal.SIGSTOP)
        cluster.kill_nodes(0)
        cluster.program = program
        cluster.start_nodes(0)
        copies = sorted(cluster.directory.glob("node-*/blobs/*in-edges-0.blob"))
        hang_files(copies[holder_index].parent, "*in-edges-0.blob")
        send_signal(workers, signal.SIGCONT)
        JobRunner(client, tmp_path).check_result(client.wait_for_job("night"), edges)


def test_archived_job_is_read_from_the_only_disk_that_answers(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a"), ("b", "c")])
    with NodeCluster(Program(), tmp_path / "cluster", len(NODES)) as cluster:
        client = cluster.get_client(0)
        statuses = [
            client.submit_job(f"job-{index}", path, wait=True)
            for index in range(len(NODES) + UNARCHIVED_JOB_COUNT)
        ]
        expected = client.read_answer("job-0")

        def are_jobs_archived():
            is_archived = not any(client.get_status(f"job-{index}")["partitions"] for index in NODES)
            return is_archived and client.run_json("cluster", "status")["under_replicated_blob_count"] == 0

        wait_until(are_jobs_archived, "the first jobs are archived with all copies")
        # The new coordinator has to read their manifests.
        cluster.kill_nodes(*NODES)
        cluster.start_nodes(*NODES)
        wait_until(are_jobs_archived, "every node has reported its copies")

        for healthy_node in NODES:
            for node in set(NODES) - {healthy_node}:
                pattern = f"blobs/{statuses[healthy_node]['job_id']}+*.blob"
                hang_files(cluster.get_data_directory(node), pattern)
            assert client.read_answer(f"job-{healthy_node}") == expected


def test_hung_copy_is_replaced(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with NodeCluster(Program(), tmp_path / "cluster", len(NODES)) as cluster:
        client = cluster.get_client(0)
        client.submit_job("night", path, wait=True)
        expected = client.read_answer("night")
        wait_until(
            lambda: client.run_json("cluster", "status")["under_replicated_blob_count"] == 0,
            "all copies exist",
        )
        with cluster.connect_api(0, (cluster.credentials / "operator-token").read_text().strip()) as api:
            segment_id = api.get_json("/v1/jobs/night/segments")["segments"][0]["id"]
        pattern = f"blobs/{segment_id.replace('/', '+')}.blob"

        def list_holders():
            return [node for node in NODES if (cluster.get_data_directory(node) / pattern).is_file()]

        holders = list_holders()
        hang_files(cluster.get_data_directory(holders[0]), pattern)
        assert cluster.get_client(holders[0]).read_answer("night") == expected
        wait_until(lambda: len(list_holders()) >= len(holders), "the copy is replaced", timeout_seconds=120)
        cluster.kill_nodes(holders[1])
        assert cluster.get_client(holders[0]).read_answer("night") == expected


def test_copies_are_read_again_although_earlier_reads_never_end(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with NodeCluster(Program(), tmp_path / "cluster", 2, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job("night", path, wait=True)
        contents = {copy: copy.read_bytes() for copy in cluster.directory.glob("*/blobs/*segment*.blob")}
        hang_files(cluster.directory, "*/blobs/*segment*.blob")
        with client.start("cycles", "night"), cluster.get_client(1).start("cycles", "night"):
            wait_until(
                lambda: client.run_json("cluster", "status")["unreachable_blob_count"] > 0,
                "the copies are unlisted",
            )
        for copy, content in contents.items():
            copy.unlink()
            copy.write_bytes(content)
        wait_until(
            lambda: client.run_json("cluster", "status")["unreachable_blob_count"] == 0,
            "the copies are listed",
            timeout_seconds=40,
        )


def test_node_starts_beside_a_hung_copy_and_serves_the_others(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with NodeCluster(Program(), tmp_path / "cluster", 1, seed_count=1, single_copy=True) as cluster:
        client = cluster.get_client(0)
        hung_id = client.submit_job("hung", path, wait=True)["job_id"]
        client.submit_job("intact", path, wait=True)
        expected = client.read_answer("intact")
        cluster.kill_nodes(0)
        hang_files(cluster.get_data_directory(0), f"blobs/{hung_id}+*segment*.blob")
        cluster.spawn_nodes(0)
        wait_for_event(cluster, 0, "api_listening", count=2)
        wait_until(
            lambda: client.run("status", "intact", expected_exit_code=None).exit_code == 0,
            "a coordinator answers",
        )
        assert client.read_answer("intact") == expected
        terminate_node(cluster, 0)


def test_node_exits_on_sigterm_while_its_start_hangs(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 2, seed_count=1) as cluster:
        cluster.kill_nodes(1)
        hang_files(cluster.get_data_directory(1), "term")
        (lock := cluster.get_data_directory(1) / "blobs/lock").unlink()
        cluster.spawn_nodes(1)
        wait_until(lock.exists, "the node has installed its signal handler and opened its store")
        terminate_node(cluster, 1)


def test_failed_start_exits_beside_a_hung_copy(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with NodeCluster(Program(), tmp_path / "cluster", 2, seed_count=1) as cluster:
        cluster.get_client(0).submit_job("job", path, wait=True)
        cluster.kill_nodes(1)
        hang_files(cluster.get_data_directory(1), "blobs/*segment*.blob")
        url = urlsplit(cluster.get_endpoint(1))
        with socket.create_server((url.hostname, url.port)):
            cluster.spawn_nodes(1)
            process = psutil.Process(cluster.get_pid(1))
            wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE, "the node exits")
        assert process.wait() == 5


def test_scrubber_continues_past_a_hung_copy(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with NodeCluster(Program(), tmp_path / "cluster", 2, seed_count=1, scrub_period=1) as cluster:
        client, directory = cluster.get_client(0), cluster.get_data_directory(1)
        hung_id, corrupt_id = (
            client.submit_job(job, path, wait=True)["job_id"] for job in ("hung", "corrupt")
        )
        # A copy that the scrubber finds missing would be dropped instead.
        os.mkfifo(fifo := tmp_path / "fifo")
        fifo.replace(next(directory.glob(f"blobs/{hung_id}+*segment*.blob")))
        wait_for_event(cluster, 1, "blob_read_hangs")
        next(directory.glob(f"blobs/{corrupt_id}+*segment*.blob")).write_bytes(b"corrupt")
        wait_for_event(cluster, 1, f"blob_copy_dropped blob={corrupt_id}")


def test_many_reads_of_a_hung_copy_leave_the_last_copies_of_other_blobs_readable(tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    with (
        NodeCluster(Program(), tmp_path / "cluster", 2, seed_count=1) as cluster,
        contextlib.ExitStack() as readers,
    ):
        client = cluster.get_client(0)
        hung_id = client.submit_job("hung", path, wait=True)["job_id"]
        client.submit_job("intact", path, wait=True)
        expected = client.read_answer("intact")
        hang_files(cluster.get_data_directory(1), f"blobs/{hung_id}+*segment*.blob")
        for copy in cluster.get_data_directory(0).glob("blobs/*segment*.blob"):
            copy.unlink()
        for _ in range(SHARED_READ_THREAD_COUNT + 2):
            readers.enter_context(client.start("cycles", "hung"))
        wait_for_event(cluster, 1, "blob_read_hangs", count=SHARED_READ_THREAD_COUNT)
        readers.close()
        assert client.read_answer("intact") == expected
