"""`cluster restore` refuses a backup that could fill the disks of the seeds' quorum."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.disk import Disk, keep_node_logs
from tests.faults.sandbox import prepare_sandbox, run_module
from tests.faults.test_metadata_reserve import FILE_COUNT, SEED_COUNT, write_long_file_list
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program

MARGIN_BYTES = 110 << 20
# For what the nodes write or delete meanwhile.
TOLERANCE_BYTES = 8 << 20


def test_restore_needs_free_space_on_a_majority_of_the_seeds(tmp_path):
    if reason := prepare_sandbox():
        pytest.skip(reason)
    run_module("tests.faults.recovery.test_restore_space", tmp_path, tmp_path)


def check_restore(directory):
    path = directory / "metadata.backup"
    disks = [Disk(directory / "cluster" / f"node-{index}") for index in range(SEED_COUNT)]
    with (
        keep_node_logs(disks, directory),
        NodeCluster(Program(), directory / "cluster", SEED_COUNT) as cluster,
    ):
        client = cluster.get_client(0)
        client.submit_job("job", write_long_file_list(directory), wait=True)
        client.run("cluster", "backup", path)
        assert path.stat().st_size > 2 << 20
        required_bytes = 4 * path.stat().st_size + MARGIN_BYTES

        for disk in disks[1:]:
            disk.set_free_bytes(required_bytes - TOLERANCE_BYTES)
        refusal = client.run("cluster", "restore", path, "--overwrite", expected_exit_code=1)
        assert "free disk space on a majority of the seeds" in refusal.stderr, refusal
        named_indexes = [
            index for index in range(SEED_COUNT) if f"{cluster.get_address(index)} has" in refusal.stderr
        ]
        assert named_indexes == [1, 2], refusal

        disks[1].set_free_bytes(required_bytes + TOLERANCE_BYTES)
        client.run("cluster", "restore", path, "--overwrite")
        assert client.get_status("job")["cycle_count"] == FILE_COUNT // 2


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    check_restore(Path(sys.argv[1]))
