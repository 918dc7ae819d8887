"""The SCC phase on graphs of large diameter, with and without gathering the remainder on one node."""

import random

import pytest

from tests.cluster.jobs import draw_sample_edges
from tests.harness import graphs
from tests.harness.oracle import solve_by_brute_force, solve_with_networkx

SHAPES = [
    graphs.build_ring,
    graphs.build_path,
    graphs.build_two_way_chain,
    graphs.build_ladder,
    graphs.build_chain_of_rings,
]


@pytest.mark.parametrize("length", [pytest.param(301, marks=pytest.mark.sanitized), 30_000])
@pytest.mark.parametrize("gather_limit", [0, None])
@pytest.mark.parametrize("build_shape", SHAPES)
def test_large_diameter(jobs, build_shape, gather_limit, length):
    edges = graphs.assign_ids(random.Random(length), build_shape(length), "integer")
    solve, max_length = (solve_by_brute_force, 6) if length < 1000 else (solve_with_networkx, 1)
    jobs.check_graph(edges, solve(edges, max_length), max_length, scc_gather_limit=gather_limit)


@pytest.mark.parametrize("seed", range(3))
def test_linked_shapes_without_gathering(jobs, seed):
    generator = random.Random(seed)
    shapes = [generator.choice(SHAPES)(generator.randint(2, 400)) for _ in range(30)]
    edges = [
        ((index, source), (index, target)) for index, shape in enumerate(shapes) for source, target in shape
    ]
    edges += [(generator.choice(edges)[0], generator.choice(edges)[1]) for _ in range(35)]
    edges = graphs.assign_ids(generator, edges, graphs.ID_KINDS[seed])
    jobs.check_graph(edges, solve_with_networkx(edges, 1), 1, scc_gather_limit=0)


@pytest.mark.parametrize("seed", range(10))
def test_random_graph_without_gathering(jobs, seed):
    jobs.check_graph(draw_sample_edges(seed=seed), scc_gather_limit=0)


@pytest.mark.sanitized
def test_every_node_gives_the_same_components(jobs, cluster):
    edges = draw_sample_edges()
    job = jobs.check_graph(edges)["job"]
    expected = [
        {"account": account, "component": label, "component_size": size}
        for account, (label, size) in solve_by_brute_force(edges, 1).components.items()
        if not account.startswith("-")
    ]
    for node in cluster.list_nodes():
        result = cluster.get_node_client(node).run("component", job, *(row["account"] for row in expected))
        assert result.parse_json() == expected
    cluster.client.run("component", job, "no such account", expected_exit_code=4)
