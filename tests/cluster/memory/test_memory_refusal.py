"""A job that does not fit the nodes' memory, or fits it only once."""

import re

import pytest

from tests.cluster.jobs import check_complete
from tests.harness.cluster import LocalCluster
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.graphs import build_ring, write_edges
from tests.harness.waiting import wait_until


@pytest.mark.parametrize("account_count", [1_500_000, 4_000_000])
def test_refusal_names_a_node_memory_that_is_enough(program, tmp_path, account_count):
    path = write_edges(tmp_path / "ring.csv", build_ring(account_count))
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=2, node_memory="128MiB") as cluster:
        cluster.client.run("submit", path, "--job", "ring", "--wait", expected_exit_code=1)
        [node_memory] = re.findall(r"--node-memory (\d+MiB)", cluster.client.get_status("ring")["reason"])
    with LocalCluster(program, tmp_path / "cluster", node_memory=node_memory) as cluster:
        status = cluster.client.run_json("resume", "ring", "--wait")
        check_complete(status)
        assert status["largest_component_size"] == account_count


def test_refusal_names_a_node_memory_that_holds_a_hub(program, tmp_path):
    customers = range(1, 2_500_001)
    path = write_edges(
        tmp_path / "hub.csv", (edge for customer in customers for edge in [(0, customer), (customer, 0)])
    )
    options = ["--max-length", 2, "--strategy", "dfs", "--partitions", 30, "--count-only"]
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="128MiB") as cluster:
        cluster.client.run("submit", path, "--job", "hub", *options, "--wait", expected_exit_code=1)
        [node_memory] = re.findall(r"--node-memory (\d+MiB)", cluster.client.get_status("hub")["reason"])
    with LocalCluster(program, tmp_path / "cluster", node_memory=node_memory) as cluster:
        assert cluster.client.run_json("resume", "hub", "--wait")["cycle_count"] == len(customers)


def test_worker_that_is_down_in_the_partition_phase_does_not_fail_a_job_that_fits(program, tmp_path):
    customers = range(1, 2_500_001)
    path = write_edges(
        tmp_path / "hub.csv", (edge for customer in customers for edge in [(0, customer), (customer, 0)])
    )
    with LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1, node_memory="168MiB") as cluster:
        client, worker = cluster.client, cluster.list_nodes()[-1]
        client.submit_job("hub", path, max_length=2, strategy="dfs", partitions=12, count_only=True)
        wait_until(
            lambda: client.get_status("hub")["phase"] not in ("ingest", "scc"),
            "SCC ends",
            interval_seconds=0.01,
        )
        worker.kill()
        wait_until(lambda: client.get_status("hub")["state"] != "running", "the job stalls or ends")
        cluster.start()
        assert client.wait_for_job("hub")["cycle_count"] == len(customers)


@pytest.mark.parametrize(
    ("node_count", "cyclic_count", "cyclic_id_length", "acyclic_count", "acyclic_id_length"),
    [(10, 200_000, 250, 1_500_000, 0), (10, 1_000_000, 0, 60_000, 1000)],
)
def test_plan_uses_the_id_lengths_of_the_cyclic_accounts(
    program, tmp_path, node_count, cyclic_count, cyclic_id_length, acyclic_count, acyclic_id_length
):
    def format_id(index, length):
        return f"w{index}".ljust(length, "x") if length else index

    cycles = [(index, index ^ 1) for index in range(cyclic_count)]
    pairs = [(index, index + 1) for index in range(cyclic_count, cyclic_count + acyclic_count, 2)]
    edges = (
        (format_id(source, length), format_id(target, length))
        for numbered_edges, length in [(cycles, cyclic_id_length), (pairs, acyclic_id_length)]
        for source, target in numbered_edges
    )
    path = write_edges(tmp_path / "transfers.csv", edges)
    with LocalCluster(
        program, tmp_path / "cluster", nodes=node_count, threads=1, node_memory="128MiB"
    ) as cluster:
        # The mean length of all IDs would exceed one partition.
        options = ["--partitions", 1] if acyclic_id_length else []
        options += ["--max-length", 12, "--ids", "exact", "--count-only"]
        status = cluster.client.run_json("submit", path, "--job", "ids", *options, "--wait")
        assert status["cycle_count"] == cyclic_count // 2


def test_graph_that_fits_only_once_completes_and_says_so(program, tmp_path):
    path = generate_graph(program, "generated-10m", tmp_path / "input")
    expected = find_recorded_answer("generated-10m", 6)
    assert expected
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="128MiB") as cluster:
        status = cluster.client.run_json("submit", path, "--job", "once", "--max-length", 3, "--wait")
        check_complete(status)
        assert status["cycle_count_by_length"] == expected["cycle_count_by_length"][:3]
        assert status["fits_memory_once"]
        assert "second copy is on disk" in cluster.client.run("status", "once").stdout
