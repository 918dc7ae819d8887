"""The README's known issues. Each test asserts the promise, and is expected to fail until that holds."""

import itertools

import pytest

from tests.cluster.test_hub_shapes import make_reciprocal
from tests.cluster.test_search_work import CPU_TIME_RATIO_MAX, make_bank_chain, measure_cpu_seconds
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

LONG_PATH = "/".join(["d" * 250] * 14)


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_issue("the path search gives up on many cycles, and the kernel's slices then multiply")
def test_hub_with_many_cycles_does_not_multiply_the_slices_of_its_chain(program, tmp_path):
    shared_customers = itertools.product(("main0", "partner"), (f"shared{index}" for index in range(8000)))
    path = write_edges(tmp_path / "banks.csv", make_bank_chain() + make_reciprocal(shared_customers))
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="128MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(cluster, "short", path, max_length=4)
        assert measure_cpu_seconds(cluster, "long", path, seconds_max, max_length=16) <= seconds_max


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
