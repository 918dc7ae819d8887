"""`cluster start`, `cluster stop` and `run`, and clients of a cluster whose nodes fail."""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness import processes
from tests.harness.client import parse_csv, parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.generated import generate_graph
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_same_items
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.sanitized


@pytest.fixture
def own_cluster(program, tmp_path):
    with LocalCluster(program, tmp_path / "cluster", nodes=5, threads=1, node_memory="600MiB") as cluster:
        yield cluster


@contextlib.contextmanager
def start_process(command, program):
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=program.get_environment()
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_line(process, prefix):
    assert any(line.startswith(prefix) for line in process.stderr), f"no line starts with {prefix}"


def test_start_keeps_its_options_replaces_a_wiped_node_and_grows(own_cluster, tmp_path):
    jobs, edges = JobRunner(own_cluster.client, tmp_path), draw_sample_edges()
    job, nodes = jobs.check_graph(edges)["job"], own_cluster.list_nodes()
    nodes[1].kill()
    shutil.rmtree(nodes[1].data_directory)
    assert own_cluster.list_nodes()[1].state == "down"

    grown = own_cluster.client.run_json("cluster", "start", "--nodes", 9)["nodes"]
    assert [node["id"] for node in grown[:5]] == [node.id for node in nodes] and len(grown) == 9
    assert {(node["state"], node["threads"], node["memory_bytes"]) for node in grown} == {
        ("up", 1, 600 << 20)
    }
    assert [node["coordinator"] for node in grown].count(True) == 1
    jobs.check_result(jobs.client.get_status(job), edges)
    own_cluster.client.run("cluster", "start", "--nodes", 4, expected_exit_code=2)


def test_nodes_that_fill_the_machine_get_cores_of_their_own(program, tmp_path):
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


def test_start_names_a_node_that_fails(own_cluster):
    node = own_cluster.list_workers()[0]
    node.kill()
    host, port = node.id.split(":")
    with socket.create_server((host, int(port))):
        message = own_cluster.client.run("cluster", "start", expected_exit_code=1).stderr
    assert f"{node.data_directory}/node.log" in message and port in message


def test_concurrent_clusters_and_stop_leave_each_other_alone(program, tmp_path):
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


def test_stop_after_the_directory_was_deleted(own_cluster):
    own_cluster.data_directory.rename(own_cluster.data_directory.with_name("deleted"))
    assert "cluster stop" in own_cluster.client.run("cluster", "start", expected_exit_code=2).stderr
    own_cluster.stop()
    assert not processes.find_cluster_processes(own_cluster.data_directory)
    own_cluster.start()


def test_decommissioned_node_can_be_removed(own_cluster, tmp_path):
    jobs, edges = JobRunner(own_cluster.client, tmp_path), draw_sample_edges()
    job = jobs.check_graph(edges)["job"]
    for node in own_cluster.list_workers():
        assert (
            own_cluster.client.run_json("cluster", "decommission", node.id, "--wait")["state"]
            == "decommissioned"
        )
        node.kill()
    jobs.check_result(jobs.client.get_status(job), edges)
    own_cluster.start()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_wait_outlasts_the_node_that_it_asks(own_cluster, program, tmp_path, signal_number):
    write_edges(tmp_path / "input/first.csv", [("a", "b")])
    coordinator = own_cluster.find_coordinator()
    command = own_cluster.get_node_client(coordinator).get_command(
        "submit", tmp_path / "input", "--job", "job", "--node-local", "--expect-files", 2, "--wait", "--json"
    )
    with start_process(command, program) as process:
        wait_for_line(process, "stalled:")
        coordinator.send_signal(signal_number)
        write_edges(tmp_path / "second.csv", [("b", "a")]).rename(tmp_path / "input/second.csv")
        assert json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])["cycle_count"] == 1
        assert process.returncode == 0
    assert own_cluster.client.run("component", "job", "b").parse_json()[0]["component"] == "a"


@pytest.mark.parametrize("arguments", [[], ["--limit", 10**9]], ids=["segments", "text"])
def test_node_dies_in_mid_stream(own_cluster, program, tmp_path, arguments):
    directory = generate_graph(program, "generated-1m", tmp_path / "input")
    cycle_count = own_cluster.client.submit_job("job", directory, wait=True)["cycle_count"]
    victim, survivor = own_cluster.list_workers()
    endpoints = f"{victim.endpoint},{survivor.endpoint}"
    command = own_cluster.client.get_command("cycles", "job", "--endpoint", endpoints, *arguments)
    with start_process(command, program) as process:
        # The output is far larger than the pipe and the socket buffers, so the client is blocked now.
        assert process.stdout.readline() and process.stdout.readline()
        victim.kill()
        row_count = 1 + sum(1 for _ in process.stdout)
        outcome = (process.wait(), row_count == cycle_count, "incomplete" in process.stderr.read())
    assert outcome == ((5, False, True) if arguments else (0, True, False))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_reads_right_after_a_node_fails(own_cluster, program, tmp_path, signal_number):
    client, directory = own_cluster.client, generate_graph(program, "generated-100k", tmp_path / "input")
    status = client.submit_job("job", directory, wait=True)
    cycles = parse_cycles(client.run("cycles", "job").stdout)
    account = cycles[-1][0]
    own_cluster.list_workers()[0].send_signal(signal_number)
    with ThreadPoolExecutor() as pool:
        export = pool.submit(client.run_json, "export", "job", tmp_path / "out")
        report = pool.submit(client.run_json, "verify", "job")
        selection = parse_cycles(client.run("cycles", "job", "--account", account).stdout)
    assert export.result()["cycle_digest"] == report.result()["cycle_digest"] == status["cycle_digest"]
    check_same_items(account, selection, (cycle for cycle in cycles if account in cycle))


def test_unreachable_segments(program, tmp_path):
    with LocalCluster(program, tmp_path / "cluster", nodes=10, threads=1) as cluster:
        client, workers = cluster.client, {node.id: node for node in cluster.list_workers()}
        client.submit_job("job", generate_graph(program, "generated-100k", tmp_path / "input"), wait=True)
        cycles = parse_cycles(client.run("cycles", "job").stdout)
        ranks = {account: int(rank) for account, rank in parse_csv(client.run("ranks", "job").stdout)[1:]}
        with cluster.connect_api(cluster.find_coordinator()) as api:
            segments = api.get_json("/v1/jobs/job/segments")["segments"]
        lost_nodes = set(
            min((segment["replicas"] for segment in segments), key=lambda ids: len(set(ids) - set(workers)))
        )
        lost_ids = [segment["id"] for segment in segments if set(segment["replicas"]) <= lost_nodes]
        victims = [node for node in cluster.list_nodes() if node.id in lost_nodes]
        # Pausing them first leaves the survivor no time to supply a new copy.
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for node in victims:
                node.send_signal(signal_number)

        for arguments in (["cycles"], ["cycles", "--limit", 10**9], ["verify"], ["export", tmp_path / "out"]):
            message = client.run(arguments[0], "job", *arguments[1:], expected_exit_code=5).stderr
            assert any(segment_id in message for segment_id in lost_ids), message
        result = client.run("cycles", "job", "--reachable-only", expected_exit_code=3)
        intervals = json.loads(result.stderr.removeprefix("partial result:"))["finished_ranges"]
        expected = [
            cycle
            for cycle in cycles
            if any(first <= min(map(ranks.get, cycle)) < end for first, end in intervals)
        ]
        check_same_items("reachable cycles", parse_cycles(result.stdout), expected)
        export = client.run(
            "export", "job", tmp_path / "out", "--reachable-only", "--json", expected_exit_code=3
        )
        assert export.parse_json()["cycle_count"] == len(expected) < len(cycles)
        assert not (tmp_path / "out/_SUCCESS").exists()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL, None])
def test_run_leaves_no_process_after_a_signal_or_an_error(program, tmp_path, signal_number):
    temporary_directory, path = tmp_path / "temporary", tmp_path / "edges.csv"
    temporary_directory.mkdir()
    path.write_text("source,target\na,\n")
    program = dataclasses.replace(program, extra_environment={"TMPDIR": str(temporary_directory)})
    stall_options = ["--node-local", "--expect-files", 2] if signal_number else []
    with start_process(program.get_command("run", path, "--nodes", 3, *stall_options), program) as process:
        if signal_number:
            wait_for_line(process, "stalled:")
            process.send_signal(signal_number)
        assert process.wait(TIMEOUT_SECONDS) == (-signal_number if signal_number else 2)
    wait_until(lambda: not processes.find_cluster_processes(temporary_directory), "the nodes have exited")
    assert signal_number == signal.SIGKILL or not any(temporary_directory.iterdir())
