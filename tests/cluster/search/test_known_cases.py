"""Inputs on which published algorithms or other tools give a wrong answer; see cases/README.md."""

import json
import random
from pathlib import Path

import pytest

from tests.cluster.jobs import STRATEGIES
from tests.harness.graphs import ID_KINDS, assign_ids, read_edges
from tests.harness.oracle import check_fields, solve_by_brute_force, solve_with_networkx

CASE_DIRECTORY = Path(__file__).with_name("cases")
EXPECTED = json.loads((CASE_DIRECTORY / "expected.json").read_text())
SMALL_CASES = [name for name, expected in EXPECTED.items() if expected["account_count"] <= 8]


@pytest.mark.parametrize("name", SMALL_CASES)
@pytest.mark.parametrize("solve", [solve_by_brute_force, solve_with_networkx])
def test_oracle_matches_the_recorded_answer(name, solve):
    max_length = EXPECTED[name]["max_length"]
    check_fields(
        EXPECTED[name], solve(read_edges(CASE_DIRECTORY / name), max_length).compute_status_fields(max_length)
    )


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=[] if "blowup" in name else [pytest.mark.sanitized]) for name in EXPECTED],
)
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_case(jobs, strategy, name):
    max_length = EXPECTED[name]["max_length"]
    status = jobs.run_job(CASE_DIRECTORY / name, max_length=max_length, strategy=strategy, partitions=3)
    check_fields(status, EXPECTED[name])
    jobs.check_result(status, read_edges(CASE_DIRECTORY / name), max_length=max_length)


@pytest.mark.parametrize("name", [*SMALL_CASES, "chain_of_rings.csv"])
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_case_with_shuffled_ids(jobs, strategy, name):
    """Most cases have fewer accounts than the cluster has nodes, and than the job has partitions."""
    edges = read_edges(CASE_DIRECTORY / name)
    for id_kind, partitions in zip(ID_KINDS, (8, 1, 5), strict=True):
        shuffled = assign_ids(random.Random(f"{name} {strategy} {id_kind}"), edges, id_kind)
        jobs.check_graph(
            shuffled, None, EXPECTED[name]["max_length"], strategy=strategy, partitions=partitions
        )


@pytest.mark.parametrize("name", SMALL_CASES)
@pytest.mark.parametrize("strategy", STRATEGIES)
def test_case_in_many_vertex_orders(jobs, strategy, name):
    """A pruning fault depends on the order of the vertices, which degrees and IDs decide."""
    generator = random.Random(name)
    case_edges = read_edges(CASE_DIRECTORY / name)
    accounts = sorted({account for edge in case_edges for account in edge})
    edges = []
    for copy in range(100):
        edges += [((copy, source), (copy, target)) for source, target in case_edges]
        for index, account in enumerate(generator.choices(accounts, k=copy % 10)):
            edges += [((copy, account), (copy, index)), ((copy, index), (copy, account))]
    shuffled = assign_ids(generator, edges, "integer")
    jobs.check_graph(shuffled, None, EXPECTED[name]["max_length"], strategy=strategy, partitions=4)
