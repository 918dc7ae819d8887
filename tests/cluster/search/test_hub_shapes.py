"""Graphs with far more walks than edges: the search stays exact, within its memory and cancellable."""

import itertools

import pytest

from tests.cluster.jobs import STRATEGIES, JobRunner
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until


def make_reciprocal(pairs):
    return [edge for first, second in pairs for edge in ((first, second), (second, first))]


def make_shared_hubs(size):
    return make_reciprocal(itertools.product((0, 1), range(2, size + 2)))


# Testing every closed walk of these would take hours.
@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize(
    ("make_edges", "max_length", "expected_count"),
    [
        pytest.param(lambda: make_shared_hubs(3000), 8, 3000 * 3001, id="shared_hubs"),
        pytest.param(
            lambda: make_reciprocal((v, (v - 1) // 100) for v in range(1, 10_000)), 16, 9999, id="tree"
        ),
    ],
)
def test_walks_that_repeat_a_hub_are_not_enumerated(jobs, strategy, make_edges, max_length, expected_count):
    path = write_edges(jobs.directory / "edges.csv", make_edges())
    status = jobs.run_job(path, max_length=max_length, strategy=strategy, count_only=True)
    assert status["cycle_count"] == expected_count


def test_funnel_fits_the_smallest_nodes(program, tmp_path):
    fan_size = 2000
    layers = [[0], *(range(10 + 6 * i, 16 + 6 * i) for i in range(7)), [1], range(1000, 1000 + fan_size), [0]]
    edges = [
        (0, 2),
        (2, 0),
        *(edge for pair in itertools.pairwise(layers) for edge in itertools.product(*pair)),
    ]
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="128MiB") as cluster:
        path = write_edges(tmp_path / "edges.csv", edges)
        status = JobRunner(cluster.client, tmp_path).run_job(path, max_length=16, count_only=True)
        assert status["cycle_count"] == 1 + 6**7 * fan_size
        assert max(processes.read_peak_rss_bytes(node.pid) for node in cluster.list_nodes()) <= 128 * 2**20


def test_cancel_stops_the_pairing_of_one_meeting_vertex(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", make_shared_hubs(1_000_000))
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1) as cluster:
        client, nodes = cluster.client, cluster.list_nodes()
        client.submit_job("hubs", path, count_only=True)
        wait_until(lambda: client.get_status("hubs")["committed_cycle_count"] > 10**7, "the pairing runs")
        assert client.run_json("cancel", "hubs")["state"] == "cancelled"
        samples = [0.0]

        def are_nodes_idle():
            samples.append(sum(processes.read_cpu_seconds(node.pid) for node in nodes))
            return samples[-1] - samples[-2] < 0.1

        wait_until(are_nodes_idle, "the nodes are idle", interval_seconds=1)
