"""The strategy dfs within a memory limit, and the planner's choice of a strategy."""

import itertools

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_same_items

WORKER_MEMORY_BYTES = 2 << 20
NODE_MEMORY_BYTES = 192 << 20
WIDTH = 1620


def test_start_whose_layers_are_ten_times_the_memory_of_a_worker(program, tmp_path):
    """0 -> a -> b and c -> d -> 0 over complete layers. Only vertex 3 and a long path join the two sides."""
    assert 2 * WIDTH**2 * 4 >= 10 * WORKER_MEMORY_BYTES
    a, b, c, d = (range(index * WIDTH, (index + 1) * WIDTH) for index in range(1, 5))
    layer_pairs = [*itertools.pairwise(([0], a, b, [1], [2], c, d, [0])), (a[:10], [3]), ([3], d)]
    edges = itertools.chain.from_iterable(itertools.starmap(itertools.product, layer_pairs))
    path = write_edges(tmp_path / "edges.csv", edges)
    expected_cycles = [("0", str(head), "3", str(tail)) for head, tail in itertools.product(a[:10], d)]
    options = {"nodes": 4, "threads": 1, "node_memory": f"{NODE_MEMORY_BYTES >> 20}MiB"}
    with LocalCluster(program, tmp_path / "cluster", **options) as cluster:
        status = JobRunner(cluster.client, tmp_path).run_job(
            path, max_length=4, strategy="dfs", partitions=2, search_memory_limit=WORKER_MEMORY_BYTES
        )
        check_same_items("cycles", cluster.client.read_answer(status["job"]).cycles, expected_cycles)
    assert status["estimate"]["heaviest_accounts"][0]["account"] == "0"
    assert max(usage["peak_resident_bytes"] for usage in status["node_usage"]) <= NODE_MEMORY_BYTES


def test_status_explains_the_strategy_only_if_the_planner_chose_it(jobs):
    chosen = jobs.check_graph(draw_sample_edges())
    assert (chosen["specification"]["strategy"], chosen["strategy"]) == ("auto", "join")
    assert "the search is short" in chosen["strategy_reason"]
    assert f"join: {chosen['strategy_reason']}" in jobs.client.run("status", chosen["job"]).stdout
    named = jobs.check_graph(draw_sample_edges(), strategy="dfs")
    assert (named["strategy"], named["strategy_reason"]) == ("dfs", "")
