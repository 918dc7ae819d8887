"""A job survives the loss of a node, and results survive a restart."""

import contextlib
import itertools
import os
import shutil
import signal
import threading

import pytest

from tests.cluster.jobs import STRATEGIES, JobRunner, check_complete, draw_sample_edges
from tests.harness import processes
from tests.harness.api import REQUEST_ERRORS
from tests.harness.cluster import LocalCluster
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_fields
from tests.harness.waiting import wait_until

JOB = "recovery"


@pytest.fixture(scope="session")
def long_search(program, tmp_path_factory):
    """The input and the answer of a job whose search takes seconds."""
    name = "generated-1m" if program.is_sanitized() else "generated-10m"
    return generate_graph(program, name, tmp_path_factory.mktemp(name)), find_recorded_answer(name, 6)


@pytest.fixture
def private_cluster(program, tmp_path):
    """Overrides the fixture of conftest.py with one more worker."""
    with LocalCluster(program, tmp_path / "cluster", nodes=6, threads=1) as cluster:
        yield cluster


class StatusRecorder:
    def __init__(self, api):
        self.api = api
        self.history = []
        self.earlier_segments = set()

    def wait_for_status(self, is_expected, description):
        def poll_status():
            with contextlib.suppress(*REQUEST_ERRORS):
                self.history.append(status := self.api.get_status(JOB))
                return status if is_expected(status) or status["state"] in ("complete", "failed") else None

        return wait_until(poll_status, description, interval_seconds=0.01)

    def list_segments(self):
        segments = self.api.get_json(f"/v1/jobs/{JOB}/segments")["segments"]
        return {(segment["id"], segment["size"], segment["checksum"]) for segment in segments}


def check_in_search(status):
    assert status["phase"] == "search" and status["finished_range_count"] < status["range_count"], status


@contextlib.contextmanager
def start_search(cluster, observer, directory, **options):
    """Submit JOB, and yield a StatusRecorder on the node `observer` once some cycles are committed."""
    cluster.client.submit_job(JOB, directory, partitions=2, **options)
    with cluster.connect_api(observer) as api:
        recorder = StatusRecorder(api)
        check_in_search(
            recorder.wait_for_status(lambda status: status["cycle_count"] > 0, "cycles are committed")
        )
        recorder.earlier_segments = recorder.list_segments()
        yield recorder


def kill_at_once(cluster, nodes):
    """Finding all processes of the cluster can outlast the search, so the known ones stop first."""
    for node in nodes:
        os.kill(node.pid, signal.SIGSTOP)
    cluster.kill_all_nodes()


def check_recovered_job(cluster, recorder, expected):
    status = recorder.wait_for_status(lambda _: False, "the job ends")
    check_complete(status)
    check_fields(status, expected)
    progress = [status["finished_range_count"] for status in recorder.history]
    assert all(earlier <= later for earlier, later in itertools.pairwise(progress))
    assert recorder.earlier_segments and recorder.earlier_segments <= recorder.list_segments()
    verified = cluster.client.run_json("verify", JOB)
    check_fields(verified, {key: expected[key] for key in ("cycle_count", "cycle_digest")})


@pytest.mark.sanitized
@pytest.mark.parametrize("role", ["worker", "coordinator"])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_kill_in_mid_search(private_cluster, long_search, strategy, role):
    directory, expected = long_search
    coordinator, workers = private_cluster.find_coordinator(), private_cluster.list_workers()
    observer = next(node for node in private_cluster.list_nodes() if node not in (coordinator, *workers))
    # Finding a node's processes can outlast the search.
    process_trees = {node: processes.get_process_tree(node.pid) for node in (coordinator, *workers)}
    with start_search(private_cluster, observer, directory, strategy=strategy) as recorder:
        busiest_worker = max(workers, key=lambda node: processes.read_cpu_seconds(node.pid))
        processes.kill_processes(process_trees[coordinator if role == "coordinator" else busiest_worker])
        # Progress never goes backward, so an unfinished search now proves that the kill came before its end.
        check_in_search(recorder.wait_for_status(lambda _: True, "a coordinator answers"))
        check_recovered_job(private_cluster, recorder, expected)


def test_suspended_job_and_urgent_job_survive_the_coordinator(private_cluster, long_search, tmp_path):
    directory, expected = long_search
    client, coordinator = private_cluster.client, private_cluster.find_coordinator()
    observer = next(node for node in private_cluster.list_nodes() if node != coordinator)
    # The urgent job cannot end before the test delivers its second file.
    for node in private_cluster.list_nodes():
        write_edges(node.data_directory / "first.csv", [(1, 2), (2, 1), (3, 4)])
    (tmp_path / "through.txt").write_text("3\n")
    urgent_options = {"node_local": True, "expect_files": 2, "through_accounts": tmp_path / "through.txt"}
    with start_search(private_cluster, observer, directory) as recorder:
        client.submit_job("urgent", "*.csv", priority=1, series="alerts", **urgent_options)
        status = recorder.wait_for_status(lambda status: status["state"] == "queued", "the job is suspended")
        assert "waiting for job 'urgent'" in status["reason"]
        coordinator.kill()
        status = recorder.wait_for_status(lambda status: "stalled" in status["reason"], "the urgent job runs")
        check_in_search(status)
        partial = client.run("verify", JOB, "--json", expected_exit_code=3).parse_json()
        assert partial["cycle_count"] == status["cycle_count"] > 0
        write_edges(tmp_path / "second.csv", [(4, 3)]).rename(observer.data_directory / "second.csv")
        private_cluster.start()
        check_recovered_job(private_cluster, recorder, expected)
    assert client.read_answer("latest:alerts").cycles == [("3", "4")]


def test_every_node_killed_in_mid_search(private_cluster, long_search):
    directory, expected = long_search
    nodes = private_cluster.list_nodes()
    with start_search(private_cluster, nodes[0], directory) as recorder:
        kill_at_once(private_cluster, nodes)
        private_cluster.start()
        check_recovered_job(private_cluster, recorder, expected)


@pytest.mark.sanitized
def test_destroyed_pieces_and_table_are_recomputed_when_the_input_is_restored(
    private_cluster, long_search, tmp_path
):
    directory, expected = long_search
    input_directory = shutil.copytree(directory, tmp_path / "input")
    nodes = private_cluster.list_nodes()
    with start_search(private_cluster, nodes[0], input_directory) as recorder:
        kill_at_once(private_cluster, nodes)
        for pattern in ("*.piece-1.blob", "*+components-0.blob"):
            paths = list(private_cluster.data_directory.glob(f"*/blobs/{pattern}"))
            assert len(paths) >= 2, pattern
            for path in paths:
                path.unlink()
        input_directory.rename(tmp_path / "moved")
        private_cluster.start()

        status = recorder.wait_for_status(
            lambda status: "recomputing them has failed" in (status["reason"] or ""),
            "the job lacks its input",
        )
        assert (status["state"], status["missing_partitions"]) == ("stalled", [1])
        assert str(input_directory) in status["reason"]
        (tmp_path / "moved").rename(input_directory)
        check_recovered_job(private_cluster, recorder, expected)


@pytest.mark.sanitized
def test_restart_keeps_results(private_cluster, tmp_path):
    jobs, edges = JobRunner(private_cluster.client, tmp_path), draw_sample_edges()
    path = write_edges(tmp_path / "edges.csv", edges)
    job = jobs.run_job(path, partitions=2)["job"]
    path.unlink()
    private_cluster.stop()
    assert not processes.find_cluster_processes(private_cluster.data_directory)
    assert {node.state for node in private_cluster.list_nodes()} == {"down"}
    jobs.client.run("status", job, expected_exit_code=5)

    private_cluster.start()
    jobs.check_result(jobs.client.get_status(job), edges)
    jobs.check_graph(draw_sample_edges(seed=2))


def test_node_that_missed_a_deletion_does_not_answer_from_the_deleted_job(private_cluster, tmp_path):
    client, worker = private_cluster.client, private_cluster.list_workers()[0]
    coordinator = private_cluster.find_coordinator()
    client.submit_job(JOB, write_edges(tmp_path / "old.csv", [("1", "2"), ("2", "1")]), wait=True)
    with private_cluster.connect_api(worker) as api:
        assert api.get_components(JOB, "2")[0]["component"] == "1"
        worker.send_signal(signal.SIGSTOP)
        with private_cluster.connect_api(coordinator) as observer:
            wait_until(
                lambda: any(node["state"] == "down" for node in observer.get_json("/v1/cluster")["nodes"]),
                "the worker is down, and so gets no invalidation",
            )
        client.run("delete", JOB)
        client.submit_job(JOB, write_edges(tmp_path / "new.csv", [("1", "2")]), wait=True)
        # The lookup reaches the worker before any coordinator can.
        coordinator.send_signal(signal.SIGSTOP)
        threading.Timer(0.1, worker.send_signal, [signal.SIGCONT]).start()
        assert api.get_components(JOB, "2")[0]["component"] == "2"


def test_deletion_removes_the_files_of_corrupt_copies(private_cluster, tmp_path):
    private_cluster.client.submit_job(
        JOB, write_edges(tmp_path / "edges.csv", draw_sample_edges()), wait=True
    )
    node = next(
        node for node in private_cluster.list_nodes() if any(node.data_directory.glob("blobs/*segment*"))
    )
    node.kill()
    for path in node.data_directory.glob("blobs/*.blob"):
        path.write_bytes(b"damaged")
    private_cluster.client.run("delete", JOB)
    private_cluster.start()
    wait_until(
        lambda: not any(private_cluster.data_directory.glob("*/blobs/*+*")), "no file of the job remains"
    )
