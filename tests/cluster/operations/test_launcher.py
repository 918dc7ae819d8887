"""The commands that manage local clusters: `cluster` and `run`."""

import contextlib
import dataclasses
import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.cluster.jobs import JobRunner, check_complete, draw_sample_edges
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_fields, solve_by_brute_force
from tests.harness.waiting import TIMEOUT_SECONDS, wait_for_line, wait_until

pytestmark = pytest.mark.sanitized


def test_start_keeps_its_options_replaces_a_wiped_node_and_grows(private_cluster, tmp_path):
    jobs, edges = JobRunner(private_cluster.client, tmp_path), draw_sample_edges()
    job, nodes = jobs.check_graph(edges)["job"], private_cluster.list_nodes()
    nodes[1].kill()
    shutil.rmtree(nodes[1].data_directory)
    assert private_cluster.list_nodes()[1].state == "down"

    grown = private_cluster.client.run_json("cluster", "start", "--nodes", 9)["nodes"]
    assert [node["id"] for node in grown[:5]] == [node.id for node in nodes] and len(grown) == 9
    assert {(node["state"], node["threads"], node["memory_bytes"]) for node in grown} == {
        ("up", 1, 600 << 20)
    }
    assert [node["coordinator"] for node in grown].count(True) == 1
    jobs.check_result(jobs.client.get_status(job), edges)
    private_cluster.client.run("cluster", "start", "--nodes", 4, expected_exit_code=2)


def test_nodes_that_use_every_core_are_bound_to_disjoint_cores(program, tmp_path):
    all_cores = os.sched_getaffinity(0)
    cores = sorted(all_cores)[-2:]
    if len(cores) < 2:
        pytest.skip("needs two cores")
    os.sched_setaffinity(0, cores)
    try:
        with LocalCluster(program, tmp_path / "cluster", nodes=2, node_memory="600MiB") as cluster:
            JobRunner(cluster.client, tmp_path).check_graph(draw_sample_edges())
            for node, core in zip(cluster.list_nodes(), cores, strict=True):
                core_sets = set()
                for thread in psutil.Process(node.pid).threads():
                    with contextlib.suppress(ProcessLookupError):
                        core_sets.add(frozenset(os.sched_getaffinity(thread.id)))
                assert core_sets == {frozenset([core]), frozenset(cores)}
    finally:
        os.sched_setaffinity(0, all_cores)


def test_start_names_a_node_that_fails(private_cluster):
    node = private_cluster.list_workers()[0]
    node.kill()
    host, port = node.id.split(":")
    with socket.create_server((host, int(port))):
        message = private_cluster.client.run("cluster", "start", expected_exit_code=1).stderr
    assert f"{node.data_directory}/node.log" in message and port in message


def test_stop_does_not_affect_concurrent_clusters(program, tmp_path):
    clusters = [LocalCluster(program, tmp_path / name, nodes=3, threads=1) for name in ("a", "ab", "a/b")]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        list(pool.map(stack.enter_context, clusters))
        nodes = clusters[0].list_nodes()
        stopped_processes = [process for node in nodes for process in processes.get_process_tree(node.pid)]
        for node in nodes[:2]:
            node.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: [node.state for node in clusters[0].list_nodes()[:2]] == ["paused"] * 2, "nodes pause"
        )
        clusters[0].stop()
        assert not any(map(processes.is_running, stopped_processes))
        assert all(node.is_running() for cluster in clusters[1:] for node in cluster.list_nodes())


def test_stop_after_the_directory_was_deleted(private_cluster):
    private_cluster.data_directory.rename(private_cluster.data_directory.with_name("deleted"))
    assert "cluster stop" in private_cluster.client.run("cluster", "start", expected_exit_code=2).stderr
    private_cluster.stop()
    assert not processes.find_cluster_processes(private_cluster.data_directory)
    private_cluster.start()


def test_decommissioned_node_can_be_removed(private_cluster, tmp_path):
    jobs, edges = JobRunner(private_cluster.client, tmp_path), draw_sample_edges()
    job = jobs.check_graph(edges)["job"]
    for node in private_cluster.list_workers():
        assert (
            private_cluster.client.run_json("cluster", "decommission", node.id, "--wait")["state"]
            == "decommissioned"
        )
        node.kill()
    jobs.check_result(jobs.client.get_status(job), edges)
    private_cluster.start()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL, None])
def test_run_leaves_no_process_after_a_signal_or_an_error(program, tmp_path, signal_number):
    temporary_directory, path = tmp_path / "temporary", tmp_path / "edges.csv"
    temporary_directory.mkdir()
    path.write_text("source,target\na,\n")
    program = dataclasses.replace(program, extra_environment={"TMPDIR": str(temporary_directory)})
    stall_options = ["--node-local", "--expect-files", 2] if signal_number else []
    with program.start("run", path, "--nodes", 3, *stall_options) as process:
        if signal_number:
            wait_for_line(process.stderr, "stalled:")
            process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == (-signal_number if signal_number else 2)
    wait_until(lambda: not processes.find_cluster_processes(temporary_directory), "the nodes have exited")
    assert signal_number == signal.SIGKILL or not any(temporary_directory.iterdir())


@pytest.mark.parametrize("node_count", [1, 2])
def test_run_starts_and_stops_its_own_cluster(program, tmp_path, node_count):
    edges = draw_sample_edges()
    path = write_edges(tmp_path / "edges.csv", edges)
    options = ["--data-dir", tmp_path / "cluster", "--nodes", node_count, "--output", tmp_path / "output"]
    try:
        status = program.run("run", path, *options, "--json").parse_json()
    finally:
        remaining = processes.find_cluster_processes(tmp_path)
        processes.kill_processes(remaining)
    assert not remaining
    check_complete(status)
    check_fields(status, solve_by_brute_force(edges, 6).compute_status_fields(6))
    assert (tmp_path / "output/_SUCCESS").exists()


def test_start_restarts_only_the_nodes_that_are_down(private_cluster, tmp_path):
    nodes = private_cluster.list_nodes()
    killed_nodes = [private_cluster.find_coordinator(), private_cluster.list_workers()[0]]
    for node in killed_nodes:
        node.kill()
    private_cluster.start()
    for before, after in zip(nodes, private_cluster.list_nodes(), strict=True):
        assert (after.id, after.state) == (before.id, "up")
        assert (after.pid != before.pid) == (before in killed_nodes)
    JobRunner(private_cluster.client, tmp_path).check_graph(draw_sample_edges(), partitions=3)
