"""Compares full results with a brute force and with NetworkX. A test's parameters are its seed."""

import random

import pytest

from tests.cluster.jobs import STRATEGIES
from tests.harness.graphs import ID_KINDS, assign_ids, draw_graph, draw_subgraph, read_edges
from tests.harness.oracle import check_answer, solve_by_brute_force, solve_with_networkx


def check_random_graph(jobs, seed, strategy, max_length, partitions, min_length=1):
    generator = random.Random(f"{seed} {strategy} {max_length} {partitions} {min_length}")
    id_kind = ID_KINDS[(seed + max_length + partitions) % len(ID_KINDS)]
    edges = assign_ids(generator, draw_graph(generator, max_length), id_kind)
    expected = solve_by_brute_force(edges, max_length, min_length)
    check_answer(expected, solve_with_networkx(edges, max_length, min_length))
    assert any(len(cycle) == max_length for cycle in expected.cycles)
    options = {"strategy": strategy, "partitions": partitions, "min_length": min_length}
    status = jobs.check_graph(edges, expected, max_length, **options)
    assert status["partition_count"] == partitions


@pytest.mark.parametrize(
    ("max_length", "partitions"),
    [
        pytest.param(
            length, partitions, marks=[pytest.mark.sanitized] if partitions == length % 8 + 1 else []
        )
        for length in range(1, 11)
        for partitions in range(1, 9)
    ],
)
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_random_graph(jobs, strategy, max_length, partitions):
    check_random_graph(jobs, 0, strategy, max_length, partitions)


@pytest.mark.parametrize(("max_length", "partitions"), [(11, 2), (12, 5), (13, 1), (15, 8), (16, 3)])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_long_cycles(jobs, strategy, max_length, partitions):
    check_random_graph(jobs, 0, strategy, max_length, partitions)


@pytest.mark.parametrize(("min_length", "max_length"), [(2, 2), (2, 6), (3, 6), (4, 5), (6, 6), (5, 9)])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_min_length(jobs, strategy, min_length, max_length):
    check_random_graph(jobs, 0, strategy, max_length, 3, min_length)


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(1, 1001))
def test_further_seeds(jobs, seed):
    generator = random.Random(seed)
    check_random_graph(
        jobs, seed, generator.choice(STRATEGIES), generator.randint(1, 16), generator.randint(1, 8)
    )


@pytest.mark.sanitized
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_hub_on_most_cycles(jobs, strategy):
    generator = random.Random(1)
    edges = draw_subgraph(generator, range(1, 3000), 1)
    edges += [(0, vertex) for vertex in range(1, 3000)] + [(vertex, 0) for vertex in range(1, 3000, 7)]
    edges = assign_ids(generator, edges, "mixed")
    jobs.check_graph(edges, solve_with_networkx(edges, 4), 4, strategy=strategy, partitions=4)


@pytest.mark.parametrize(("strategy", "id_format"), [("dfs", "iban"), ("join", "integer"), (None, "iban")])
def test_generated_graph(jobs, program, tmp_path, strategy, id_format):
    directory = tmp_path / "graph"
    program.run("generate", directory, "--vertices", 1000, "--edges", 4000, "--id-format", id_format)
    edges = read_edges(*directory.glob("*.csv"))
    assert len(edges) == 4000
    jobs.check_result(jobs.run_job(directory, strategy=strategy), edges)
