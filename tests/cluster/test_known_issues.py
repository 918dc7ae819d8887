"""The README's known issues. Each test asserts the promise, and is expected to fail until that holds."""

import itertools

import pytest

from tests.cluster.test_hub_shapes import make_reciprocal
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

# CPU time counts work, whatever the machine's load.
CPU_TIME_RATIO_MAX = 8
LONG_PATH = "/".join(["d" * 250] * 14)


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@mark_known_issue("walks that revisit a hub multiply the slices with the depth")
def test_search_with_a_small_answer_does_not_grow_with_the_maximum_length(program, tmp_path):
    path = write_edges(tmp_path / "banks.csv", make_bank_chain())
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="128MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(cluster, "short", path, max_length=4)
        assert measure_cpu_seconds(cluster, "long", path, seconds_max, max_length=16) <= seconds_max


def make_linked_banks(clearing_account_count, bank_count=700):
    links = itertools.product(range(bank_count), range(clearing_account_count))
    customers = itertools.product(range(bank_count), range(bank_count * 5 // 4))
    return make_reciprocal(
        [
            *((f"bank{bank}", f"clearing{index}") for bank, index in links),
            *((f"bank{bank}", f"c{bank}x{index}") for bank, index in customers),
        ]
    )


@mark_known_issue("each hub with two links expands the neighbors of all later hubs")
def test_second_link_of_each_hub_does_not_multiply_the_work(program, tmp_path):
    paths = [write_edges(tmp_path / f"links-{count}.csv", make_linked_banks(count)) for count in (1, 2)]
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="512MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(cluster, "one", paths[0])
        assert measure_cpu_seconds(cluster, "two", paths[1], seconds_max) <= seconds_max


@mark_known_issue("the limit of the file list counts fewer copies of a long path than the coordinator holds")
def test_longest_accepted_file_list_fits_the_node_memory(program, tmp_path):
    for index in range(12_500):
        write_edges(tmp_path / LONG_PATH / f"{index}.csv", [(index, index ^ 1)])
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="256MiB") as cluster:
        cluster.client.run("submit", tmp_path / LONG_PATH, "--job", "job", "--wait", expected_exit_code=None)
        assert processes.read_peak_rss_bytes(cluster.list_nodes()[0].pid) <= 256 << 20


@mark_known_issue("an archive is one metadata record, which has the job's input paths")
def test_job_with_many_input_paths_is_archived(program, tmp_path):
    path = write_edges(tmp_path / LONG_PATH / "transfers.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        client = cluster.client
        client.submit_job("long", *[path] * 200, wait=True)
        for index in range(5):
            client.submit_job(f"short-{index}", path, wait=True)
        wait_until(lambda: not client.get_status("short-0")["partitions"], "a later job is archived")
        assert not client.get_status("long")["partitions"]
