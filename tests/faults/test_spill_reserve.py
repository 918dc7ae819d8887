"""A job that is too large for the disks stalls and leaves the reserve free, and `cancel` frees its spill."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.disk import Disk, keep_node_logs
from tests.faults.sandbox import prepare_sandbox, run_module
from tests.harness.generated import generate_graph
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

RESERVE_BYTES = 256 << 20
AVAILABLE_BYTES = 32 << 20
# For etcd, the logs and concurrent writers.
TOLERANCE_BYTES = 16 << 20
INPUT_COPY_COUNT = 200


def test_spill_leaves_the_reserve_free(tmp_path):
    if reason := prepare_sandbox():
        pytest.skip(reason)
    run_module("tests.faults.test_spill_reserve", tmp_path, tmp_path)


def write_large_input(directory):
    source = generate_graph(
        Program(), "generated-1m", directory / "source", vertices=300_000, id_format="iban"
    )
    (directory / "large").mkdir()
    for index in range(INPUT_COPY_COUNT):
        for path in source.glob("*.csv"):
            (directory / "large" / f"{index}-{path.name}").hardlink_to(path)
    return directory / "large"


def run_in_sandbox(directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    small_input = write_edges(directory / "small.csv", [("a", "b"), ("b", "a")])
    large_input = write_large_input(directory)
    disks = [Disk(directory / "cluster" / f"node-{index}") for index in range(3)]

    def get_free_bytes_min():
        return min(shutil.disk_usage(disk.directory).free for disk in disks)

    with (
        keep_node_logs(disks, directory),
        NodeCluster(Program(), directory / "cluster", len(disks)) as cluster,
    ):
        client = cluster.get_client(0)
        client.submit_job("earlier", small_input, wait=True)
        earlier_answer = client.read_answer("earlier")
        for disk in disks:
            disk.set_free_bytes(RESERVE_BYTES + AVAILABLE_BYTES)

        client.submit_job("large", large_input, max_length=3)
        wait_until(
            lambda: client.get_status("large")["error_code"] == "disk_full",
            "the job stalls with disk_full",
        )
        assert get_free_bytes_min() > RESERVE_BYTES - TOLERANCE_BYTES
        assert client.read_answer("earlier") == earlier_answer

        client.run("cancel", "large")
        wait_until(
            lambda: get_free_bytes_min() > RESERVE_BYTES + AVAILABLE_BYTES - TOLERANCE_BYTES,
            "the spill is removed",
        )
        assert client.submit_job("later", small_input, wait=True)["cycle_count"] == 1


if __name__ == "__main__":
    run_in_sandbox(Path(sys.argv[1]))
