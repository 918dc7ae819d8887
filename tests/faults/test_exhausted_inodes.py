"""A disk without free inodes counts as full, so jobs use the other disks."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.disk import Disk, keep_node_logs
from tests.faults.oracle import generate_edges
from tests.faults.sandbox import prepare_sandbox, run_module
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


def test_jobs_avoid_a_disk_without_free_inodes(tmp_path):
    if reason := prepare_sandbox():
        pytest.skip(reason)
    run_module("tests.faults.test_exhausted_inodes", tmp_path, tmp_path)


def run_in_sandbox(directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    input_path = write_edges(directory / "input.csv", generate_edges(0))
    disks = [Disk(directory / "cluster" / f"node-{index}") for index in range(4)]
    with (
        keep_node_logs(disks, directory),
        NodeCluster(Program(), directory / "cluster", len(disks)) as cluster,
    ):
        client = cluster.get_client(0)
        expected = client.submit_job("earlier", input_path, wait=True)
        usage = os.statvfs(disks[3].directory)
        options = f"remount,nr_inodes={usage.f_files - usage.f_ffree + 1000}"
        subprocess.run(["mount", "-o", options, disks[3].directory], check=True)
        with pytest.raises(OSError, match="No space left"):
            for index in range(1_000_000):
                (disks[3].directory / f"empty-{index}").touch()

        def is_reported_full():
            nodes = client.run_json("cluster", "status")["nodes"]
            return any(
                node["id"] == cluster.get_address(3) and node["load"]["available_disk_bytes"] == 0
                for node in nodes
            )

        wait_until(is_reported_full, "the node reports no available bytes")
        for index in range(3):
            status = client.submit_job(f"job-{index}", input_path, strategy="dfs", partitions=4, wait=True)
            assert status["cycle_digest"] == expected["cycle_digest"]


if __name__ == "__main__":
    run_in_sandbox(Path(sys.argv[1]))
