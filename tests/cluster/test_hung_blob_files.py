"""Jobs complete and results stay readable while reads of some copies hang."""

import dataclasses
import os
import signal

import psutil
import pytest

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT, JobRunner, draw_sample_edges
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.processes import send_signal
from tests.harness.program import Program
from tests.harness.waiting import wait_until

NODES = range(3)


def hang_files(directory, pattern):
    paths = list(directory.glob(pattern))
    assert paths
    for path in paths:
        # Opening a FIFO without a writer blocks.
        path.unlink()
        os.mkfifo(path)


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


# Not strict: it needs two hung reads on each node.
@pytest.mark.xfail(strict=False, reason="a copy with two hung reads is not read again before they end")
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
