"""A job that does not fit the nodes' memory, or fits it only once."""

import re

import pytest

from tests.cluster.jobs import check_complete
from tests.harness.cluster import LocalCluster
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.graphs import build_ring, write_edges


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
