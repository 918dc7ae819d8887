"""Writes the data directories of a cluster whose operator has used the override, with a released program:

    ./dev exec python -m tests.faults.override_fixture PROGRAM

Afterwards the seed and both workers have reported, and a job has completed.
"""

import contextlib
import fcntl
import lzma
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tests.faults.metadata_faults import find_member_directory
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.ports import PORTS_PER_BLOCK, get_lock_path
from tests.harness.program import Program
from tests.harness.waiting import wait_until

ARCHIVE_PATH = Path(__file__).with_name("888d8f9-override.tar.xz")
# The stored addresses fix the ports.
PEER_PORTS = range(4900, 4930, PORTS_PER_BLOCK)
SKIPPED_EPOCH_COUNT = 100_000


@contextlib.contextmanager
def open_stopped_cluster(program: Program, directory: Path) -> Iterator[NodeCluster]:
    with get_lock_path(PEER_PORTS[0]).open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with NodeCluster(program, directory, 0, seed_count=1) as cluster:
            cluster.peer_ports = list(PEER_PORTS)
            yield cluster


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        open_stopped_cluster(Program(Path(sys.argv[1]).resolve()), Path(directory)) as cluster,
    ):
        client = cluster.get_client(0)
        cluster.start_nodes(0, 1, 2)
        cluster.kill_nodes(0, 1, 2)
        (find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss").touch()
        cluster.start_nodes(0)
        wait_until(
            lambda: (client.run_json("cluster", "status")["epoch"] or 0) > SKIPPED_EPOCH_COUNT,
            "the override is applied",
        )
        cluster.start_nodes(1, 2)
        client.submit_job("earlier", write_edges(cluster.directory / "input.csv", [("a", "a")]), wait=True)
        cluster.kill_nodes(0, 1, 2)
        options = [
            "--sparse",
            "--hole-detection=raw",
            "--numeric-owner",
            "--exclude=*.log",
            "--exclude=*.pem",
        ]
        content = subprocess.check_output(["tar", "--create", *options, "node-0", "node-1"], cwd=directory)
        ARCHIVE_PATH.write_bytes(lzma.compress(content))


if __name__ == "__main__":
    main()
