"""The strategy dfs within a memory limit, answers under both strategies, and the planner's choice of one."""

import dataclasses
import itertools
import re

import pytest

from tests.cluster.jobs import STRATEGIES, JobRunner, check_complete, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.oracle import check_fields, check_same_items
from tests.harness.waiting import wait_until

WORKER_MEMORY_BYTES = 16 << 20
NODE_MEMORY_BYTES = 160 << 20
BLOCK_WIDTH = 300_000
BLOCK_DEGREE = 10
CHAIN_LENGTH = 7
MAX_LENGTH = 16
ANSWER_FIELDS = ("cycle_count_by_length", "cycle_digest", "component_digest")


def list_side_edges(first: int) -> list[tuple[int, int]]:
    """Vertex 0 reaches a bipartite block directly, and through a hub from each vertex of a chain."""
    hub, sink, *chain = range(first + 2 * BLOCK_WIDTH, first + 2 * BLOCK_WIDTH + 2 + CHAIN_LENGTH)
    edges = [*itertools.pairwise([0, *chain]), *((vertex, hub) for vertex in [0, *chain])]
    for index in range(BLOCK_WIDTH):
        edges += [(0, first + index), (hub, first + index), (first + BLOCK_WIDTH + index, sink)]
        edges += [
            (first + index, first + BLOCK_WIDTH + (index - step) % BLOCK_WIDTH)
            for step in range(BLOCK_DEGREE)
        ]
    return edges


def list_side_paths(first: int) -> list[list[int]]:
    """The paths over those edges to the block's first target, without vertex 0."""
    hub, _, *chain = range(first + 2 * BLOCK_WIDTH, first + 2 * BLOCK_WIDTH + 2 + CHAIN_LENGTH)
    prefixes = [[], *([*chain[:length], hub] for length in range(CHAIN_LENGTH + 1))]
    return [
        [*prefix, first + step, first + BLOCK_WIDTH] for prefix in prefixes for step in range(BLOCK_DEGREE)
    ]


def test_start_whose_layers_are_ten_times_the_memory_of_a_worker(program, tmp_path):
    """All layers but the first of each side contain a whole block, so not even a node could gather them."""
    layer_bytes = (MAX_LENGTH - 2) * BLOCK_WIDTH * BLOCK_DEGREE * 4
    assert layer_bytes >= max(10 * WORKER_MEMORY_BYTES, NODE_MEMORY_BYTES)
    forward, backward = 1_000_000, 2_000_000
    # A path too long for any cycle joins the sinks, and keeps both blocks in the component of vertex 0.
    long_path = [forward + 2 * BLOCK_WIDTH + 1, *range(1, MAX_LENGTH), backward + 2 * BLOCK_WIDTH + 1]
    edges = itertools.chain(
        list_side_edges(forward),
        (edge[::-1] for edge in list_side_edges(backward)),
        [(forward + BLOCK_WIDTH, backward + BLOCK_WIDTH), *itertools.pairwise(long_path)],
    )
    path = write_edges(tmp_path / "edges.csv", edges)
    expected_cycles = [
        tuple(map(str, [0, *head, *reversed(tail)]))
        for head, tail in itertools.product(list_side_paths(forward), list_side_paths(backward))
        if len(head) + len(tail) < MAX_LENGTH
    ]
    options = {"nodes": 6, "threads": 1, "node_memory": f"{NODE_MEMORY_BYTES >> 20}MiB"}
    with LocalCluster(program, tmp_path / "cluster", **options) as cluster:
        status = JobRunner(cluster.client, tmp_path).run_job(
            path, max_length=MAX_LENGTH, strategy="dfs", partitions=3, search_memory_limit=WORKER_MEMORY_BYTES
        )
        check_same_items("cycles", cluster.client.read_answer(status["job"]).cycles, expected_cycles)
    assert status["estimate"]["heaviest_accounts"][0]["account"] == "0"
    assert status["phase_costs"]["search"]["spilled_bytes"] > 0
    assert max(usage["peak_resident_bytes"] for usage in status["node_usage"]) <= NODE_MEMORY_BYTES


@pytest.fixture
def community_graph(jobs, tmp_path):
    options = ("--vertices", 80_000, "--edges", 700_000, "--communities", 4, "--mixing", 0.1)
    jobs.client.program.run("generate", tmp_path / "graph", *map(str, options))
    return tmp_path / "graph"


def test_answer_depends_on_neither_strategy_nor_placement(jobs, community_graph):
    placed = jobs.run_job(community_graph, max_length=5, partitions=4)
    cut_percentages = re.findall(r"(\d+)% of the edges cross partitions", placed["strategy_reason"])
    assert int(cut_percentages[0]) < 30, "a placement by hash cuts 75%"
    for strategy, partition_count in itertools.product(STRATEGIES, (1, 3, 4)):
        status = jobs.run_job(community_graph, max_length=5, strategy=strategy, partitions=partition_count)
        check_fields(status, {field: placed[field] for field in ANSWER_FIELDS})


@pytest.fixture
def two_phase_graph(jobs, tmp_path):
    options = ("--vertices", 150_000, "--edges", 700_000, "--communities", 6, "--mixing", 0.05)
    jobs.client.program.run("generate", tmp_path / "graph", *map(str, options))
    return tmp_path / "graph"


@pytest.mark.parametrize("search_memory_limit", [0, 1 << 20])
def test_two_phases_give_the_answer_of_one_partition(jobs, two_phase_graph, tmp_path, search_memory_limit):
    expected = jobs.run_job(two_phase_graph, partitions=1)
    options = {"nodes": 4, "threads": 1, "node_memory": "256MiB"}
    with LocalCluster(jobs.client.program, tmp_path / "cluster", **options) as cluster:
        status = JobRunner(cluster.client, tmp_path).run_job(
            two_phase_graph, strategy="dfs", partitions=6, search_memory_limit=search_memory_limit
        )
        cluster.client.run("verify", status["job"])
    assert any("cut_index_built" in log.read_text() for log in tmp_path.glob("cluster/*/node.log"))
    check_fields(status, {field: expected[field] for field in ANSWER_FIELDS})
    assert max(usage["peak_resident_bytes"] for usage in status["node_usage"]) <= 256 << 20


def test_workers_of_a_broken_cell_keep_their_finished_batches(jobs, two_phase_graph, tmp_path):
    expected = jobs.run_job(two_phase_graph, partitions=1)
    program = jobs.client.program
    with NodeCluster(program, tmp_path / "cluster", node_count=5) as cluster:
        cluster.kill_nodes(4)
        crash_point = {"ROUNDTRIP_CRASH_POINT": "search.after_crossing_batch"}
        cluster.program = dataclasses.replace(program, extra_environment=crash_point)
        cluster.start_nodes(4)
        client = cluster.get_client(0)
        status = JobRunner(client, tmp_path).run_job(
            two_phase_graph, strategy="dfs", partitions=6, search_memory_limit=256 << 10
        )
        client.run("verify", status["job"])
        assert cluster.has_exited(4)
    assert any("finished_batches_kept" in log.read_text() for log in tmp_path.glob("cluster/*/node.log"))
    check_fields(status, {field: expected[field] for field in ANSWER_FIELDS})


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_ranges_keep_their_meaning_when_communities_are_placed_again(
    jobs, community_graph, tmp_path, monkeypatch, strategy
):
    """The nodes stop in the middle of the search, and every copy of one piece is deleted."""
    expected = jobs.run_job(community_graph, partitions=1)

    def is_logged(event):
        return any(event in log.read_text() for log in tmp_path.glob("cluster/*/node.log"))

    monkeypatch.setenv("ROUNDTRIP_PAUSE_POINT", "cluster.after_segment_sync:8")
    with LocalCluster(jobs.client.program, tmp_path / "cluster", nodes=4, threads=1) as cluster:
        monkeypatch.delenv("ROUNDTRIP_PAUSE_POINT")
        cluster.client.submit_job("job", community_graph, strategy=strategy, partitions=4)
        wait_until(lambda: is_logged("pause_point"), "a node has stopped")
        cluster.kill_all_nodes()
        earlier_segments = set(tmp_path.glob("cluster/*/blobs/*segment*.blob"))
        for piece in tmp_path.glob("cluster/*/blobs/*.piece-0.blob"):
            piece.unlink()
        cluster.start()
        status = cluster.client.wait_for_job("job")
        assert any(segment.exists() for segment in earlier_segments)
        cluster.client.run("verify", "job")
    assert is_logged("job_checkpoint_replaced")
    check_complete(status)
    check_fields(status, {field: expected[field] for field in ANSWER_FIELDS})


def test_status_explains_the_strategy_only_if_the_planner_chose_it(jobs):
    chosen = jobs.check_graph(draw_sample_edges())
    assert (chosen["specification"]["strategy"], chosen["strategy"]) == ("auto", "join")
    assert "the search is short" in chosen["strategy_reason"]
    assert f"join: {chosen['strategy_reason']}" in jobs.client.run("status", chosen["job"]).stdout
    named = jobs.check_graph(draw_sample_edges(), strategy="dfs")
    assert (named["strategy"], named["strategy_reason"]) == ("dfs", "")
