"""Around hubs whose customers lead back to them, the work of a search follows the size of its answer."""

import itertools

import pytest

from tests.cluster.jobs import STRATEGIES
from tests.cluster.search.test_hub_shapes import make_reciprocal
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

# CPU time counts work, whatever the machine's load.
CPU_TIME_RATIO_MAX = 8


def measure_cpu_seconds(cluster, job, path, cpu_seconds_max=float("inf"), **options):
    """Run the job until it is complete or has used `cpu_seconds_max`."""
    pids = [node.pid for node in cluster.list_nodes()]
    initial_seconds = sum(map(processes.read_cpu_seconds, pids))

    def get_cpu_seconds():
        return sum(map(processes.read_cpu_seconds, pids)) - initial_seconds

    cluster.client.submit_job(job, path, count_only=True, **options)
    wait_until(
        lambda: get_cpu_seconds() > cpu_seconds_max or not cluster.client.get_status(job)["partial"],
        f"{job} ends",
        interval_seconds=0.2,
    )
    return get_cpu_seconds()


def make_bank_chain():
    edges = make_reciprocal((f"main{bank}", f"main{bank + 1}") for bank in range(3))
    for bank, index in itertools.product(range(4), range(40_000)):
        customer = f"c{bank}x{index}"
        edges += [(f"main{bank}", customer), (f"fee{bank}", customer), (customer, f"main{bank}")]
    return edges + [(f"main{bank}", f"fee{bank}") for bank in range(4)]


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_search_with_a_small_answer_does_not_grow_with_the_maximum_length(program, tmp_path, strategy):
    path = write_edges(tmp_path / "banks.csv", make_bank_chain())
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="128MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(
            cluster, "short", path, max_length=4, strategy=strategy
        )
        assert (
            measure_cpu_seconds(cluster, "long", path, seconds_max, max_length=16, strategy=strategy)
            <= seconds_max
        )
        assert cluster.client.get_status("long")["cycle_count"] == 2 * 4 * 40_000 + 3


def make_chain_with_shared_customers():
    """Each shared customer is a path to the second bank, and a neighbor of it that leads to a cycle."""
    links = itertools.product(("main0", "main1"), (f"shared{index}" for index in range(2000)))
    return make_bank_chain() + make_reciprocal(links), 2 * 4 * 40_000 + 3 + 2000 * (4 + 1999)


def make_chain_with_branches():
    """Each branch is a path to its bank, and blocks the customers who pay into it."""
    edges = make_reciprocal((f"main{bank}", f"main{bank + 1}") for bank in range(3))
    for bank, index in itertools.product(range(4), range(200_000)):
        customer = f"c{bank}x{index}"
        edges += [(f"main{bank}", customer), (customer, f"branch{bank}x{index % 600}")]
    for bank, index in itertools.product(range(4), range(600)):
        edges.append((f"branch{bank}x{index}", f"main{bank}"))
        if bank > 0:
            edges.append((f"main{bank - 1}", f"branch{bank}x{index}"))
    return edges, 4 * 200_000 + 3 * 601


@pytest.mark.parametrize("make_graph", [make_chain_with_shared_customers, make_chain_with_branches])
def test_hub_with_many_paths_to_it_does_not_multiply_the_work(program, tmp_path, make_graph):
    edges, expected_cycle_count = make_graph()
    path = write_edges(tmp_path / "banks.csv", edges)
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="128MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(
            cluster, "short", path, max_length=4, strategy="join"
        )
        assert (
            measure_cpu_seconds(cluster, "long", path, seconds_max, max_length=16, strategy="join")
            <= seconds_max
        )
        assert cluster.client.get_status("long")["cycle_count"] == expected_cycle_count


def make_linked_banks(clearing_account_count, bank_count=700):
    links = itertools.product(range(bank_count), range(clearing_account_count))
    customers = itertools.product(range(bank_count), range(bank_count * 5 // 4))
    return make_reciprocal(
        [
            *((f"bank{bank}", f"clearing{index}") for bank, index in links),
            *((f"bank{bank}", f"c{bank}x{index}") for bank, index in customers),
        ]
    )


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_second_link_of_each_hub_does_not_multiply_the_work(program, tmp_path, strategy):
    paths = [write_edges(tmp_path / f"links-{count}.csv", make_linked_banks(count)) for count in (1, 2)]
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="512MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(cluster, "one", paths[0], strategy=strategy)
        assert measure_cpu_seconds(cluster, "two", paths[1], seconds_max, strategy=strategy) <= seconds_max
        assert cluster.client.get_status("two")["cycle_count"] == 700 * (875 + 2 + 699)
