"""A copy of a data directory has the original's addresses and tokens, but is another cluster."""

import shutil
import subprocess

from tests.cluster.jobs import JobRunner
from tests.harness.client import Client
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges


def test_copy_never_controls_the_original(program, tmp_path):
    with LocalCluster(program, tmp_path / "original", nodes=4, threads=1) as original:
        job = JobRunner(original.client, tmp_path).check_graph([("a", "b"), ("b", "a")])["job"]
        original.stop()
        copy = LocalCluster(program, tmp_path / "copy")
        subprocess.run(
            ["cp", "-a", "--sparse=always", original.data_directory, copy.data_directory], check=True
        )
        original.start()
        # Its port is free, so the copy's node could start and join the original.
        original.list_workers()[0].kill()
        try:
            assert "copy of its directory" in copy.client.run("cluster", "start", expected_exit_code=1).stderr
            assert [node.pid for node in copy.list_nodes()] == [None] * 4
        finally:
            copy.kill_all_nodes()
        for directory in (copy.data_directory, copy.data_directory / "node-0"):
            result = Client(program, ["--data-dir", directory]).run("delete", job, expected_exit_code=5)
            assert "uses another directory" in result.stderr
        (tmp_path / "link").symlink_to(original.data_directory)
        for directory in (tmp_path / "link", original.data_directory / "node-0"):
            assert Client(program, ["--data-dir", directory]).get_status(job)["state"] == "complete"

        original.stop()
        with copy:
            assert copy.client.get_status(job)["state"] == "complete"
            original.client.run("delete", job, expected_exit_code=5)


def test_no_local_cluster_is_created_in_the_directory_of_a_node(cluster, program, tmp_path):
    directory = tmp_path / "node"
    directory.mkdir()
    shutil.copy(cluster.data_directory / "node-0/client.json", directory)
    path = write_edges(tmp_path / "transfers.csv", [("a", "b")])
    try:
        for command in (("run", path), ("cluster", "start"), ("cluster", "stop")):
            result = program.run(*command, "--data-dir", directory, expected_exit_code=2)
            assert "the data directory of one node" in result.stderr
    finally:
        LocalCluster(program, directory).kill_all_nodes()
    assert [entry.name for entry in directory.iterdir()] == ["client.json"]
