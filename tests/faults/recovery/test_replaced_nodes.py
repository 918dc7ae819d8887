"""A node's stored record describes a disk or a list of seeds that has been replaced since."""

import os
import shutil

from tests.faults.metadata_faults import replace_directory
from tests.faults.recovery.test_restored_seed_directories import (
    start_seeds_in_epoch,
    wait_for_stall,
    wait_for_witness,
)
from tests.harness.etcd_server import EtcdServer
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

TERM_WITHOUT_DISK_ID_BYTES = 32
TERM_EPOCH_SLICE = slice(16, 24)


def get_node_state(cluster, index):
    nodes = cluster.get_client(index).run_json("cluster", "status")["nodes"]
    return next(node["state"] for node in nodes if node["id"] == cluster.get_address(index))


def wait_for_saved_term(cluster, index):
    """The first version of the file has only the disk ID."""
    path = cluster.get_data_directory(index) / "term"
    wait_until(lambda: path.exists() and any(path.read_bytes()[TERM_EPOCH_SLICE]), "the term is saved")


def restart_node(cluster, index):
    wait_for_saved_term(cluster, index)
    cluster.kill_nodes(index)
    cluster.start_nodes(index)


def replace_and_restart_node(cluster, index):
    cluster.kill_nodes(index)
    shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_nodes(index)
    restart_node(cluster, index)


def test_restore_does_not_decommission_the_replacement_of_a_decommissioned_worker(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        metadata_directory = cluster.get_data_directory(0) / "metadata"
        cluster.get_client(0).run("cluster", "decommission", cluster.get_address(2), "--wait")
        restart_node(cluster, 2)
        assert get_node_state(cluster, 2) == "decommissioned"
        cluster.kill_nodes(0, 1, 2)
        replace_directory(metadata_directory, tmp_path / "backup")
        cluster.start_nodes(0, 1)
        replace_and_restart_node(cluster, 2)
        cluster.kill_nodes(0, 1, 2)
        replace_directory(tmp_path / "backup", metadata_directory)
        cluster.start_nodes(0, 1, 2)
        assert get_node_state(cluster, 2) == "up"


def stop_node_and_remove_disk_id(cluster, index):
    """Leave the node's `term` as the releases without disk IDs wrote it."""
    path = cluster.get_data_directory(index) / "term"
    wait_for_saved_term(cluster, index)
    cluster.kill_nodes(index)
    os.truncate(path, TERM_WITHOUT_DISK_ID_BYTES)


def restore_metadata_after_replacement_without_disk_id(cluster):
    """Node 2 is decommissioned in the backup, and has been replaced since."""
    metadata_directory, backup = (
        cluster.get_data_directory(0) / "metadata",
        cluster.directory.parent / "backup",
    )
    cluster.get_client(0).run("cluster", "decommission", cluster.get_address(2), "--wait")
    cluster.kill_nodes(0, 1, 2)
    replace_directory(metadata_directory, backup)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(0, 1, 2)
    epoch = cluster.get_client(2).run_json("cluster", "status")["epoch"]
    stop_node_and_remove_disk_id(cluster, 2)
    cluster.kill_nodes(0, 1)
    replace_directory(backup, metadata_directory)
    start_seeds_in_epoch(cluster, epoch)
    cluster.start_nodes(1, 2)


def test_deleting_term_recommissions_a_replacement_without_a_disk_id(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        restore_metadata_after_replacement_without_disk_id(cluster)
        cluster.kill_nodes(2)
        (cluster.get_data_directory(2) / "term").unlink()
        cluster.start_nodes(2)
        wait_until(lambda: get_node_state(cluster, 2) == "up", "the replacement is up")
        restart_node(cluster, 2)
        write_edges(cluster.get_data_directory(2) / "input.csv", [("a", "b"), ("b", "a")])
        client = cluster.get_client(0)
        status = client.submit_job("night", "input.csv", node_local=True, expect_files=1, wait=True)
        assert status["cycle_count"] == 1


def test_repeated_submit_names_a_missing_file_after_a_replaced_node_has_restarted(tmp_path):
    """The file may have been restored and removed since the replacement."""
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        client = cluster.get_client(0)
        write_edges(cluster.get_data_directory(1) / "input/first.csv", [("a", "b")])
        write_edges(cluster.get_data_directory(2) / "input/second.csv", [("b", "a")])
        job_id = client.submit_job("night", "input", node_local=True, expect_files=2, wait=True)["job_id"]
        replace_and_restart_node(cluster, 2)
        command = ["submit", "input", "--job", "night", "--node-local", "--expect-files", 2]
        assert "second.csv" in client.run(*command, expected_exit_code=2).stderr
        assert client.wait_for_job("night")["job_id"] == job_id


def test_new_disk_id_does_not_excuse_a_removed_file_beside_others(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        directory = cluster.get_data_directory(2)
        write_edges(directory / "input/first.csv", [("a", "b")])
        path = write_edges(directory / "input/second.csv", [("b", "a")])
        command = ["submit", "input", "--job", "night", "--node-local", "--expect-files", 2, "--wait"]
        cluster.get_client(0).run(*command)
        cluster.kill_nodes(2)
        (directory / "term").unlink()
        path.unlink()
        cluster.start_nodes(2)
        assert "second.csv" in cluster.get_client(0).run(*command, expected_exit_code=2).stderr


def test_destroyed_former_seed_can_be_decommissioned(tmp_path):
    with (
        EtcdServer(tmp_path / "etcd") as etcd,
        NodeCluster(Program(), tmp_path / "cluster", 4, seed_count=1, etcd_endpoints=etcd.url) as cluster,
    ):
        client = cluster.get_client(1)
        client.run("cluster", "status")
        cluster.kill_nodes(0, 1, 2, 3)
        cluster.seed_indices = [1]
        cluster.start_nodes(1, 2, 3)
        refusal = client.run("cluster", "decommission", cluster.get_address(1), expected_exit_code=2)
        assert "is a seed" in refusal.stderr
        client.run("cluster", "decommission", cluster.get_address(0), "--wait")
        write_edges(cluster.get_data_directory(2) / "input.csv", [("a", "b"), ("b", "a")])
        status = client.submit_job("night", "input.csv", node_local=True, expect_files=1, wait=True)
        assert status["cycle_count"] == 1


def test_new_seed_does_not_end_the_restart_wait_at_a_failover(tmp_path):
    """Node 3 becomes a seed, and node 4, the other witness, stays down."""
    with EtcdServer(tmp_path / "etcd") as etcd:
        cluster = NodeCluster(Program(), tmp_path / "cluster", 5, etcd_endpoints=etcd.url)
        with cluster:
            client = cluster.get_client(3)
            wait_for_witness(cluster, 3, 4)
            write_edges(tmp_path / "input/first.csv", [("a", "b")])
            client.submit_job("night", tmp_path / "input", expect_files=2)
            cluster.kill_nodes(0, 1, 2, 3, 4)
            write_edges(tmp_path / "input/second.csv", [("b", "a")])
            cluster.seed_indices = [1, 2, 3]
            cluster.start_nodes(1)
            cluster.start_nodes(2, 3)
            wait_for_stall(client, cluster.get_address(4))
            epoch = client.get_status("night")["epoch"]
            cluster.kill_nodes(1)
            cluster.start_nodes(1)
            wait_until(lambda: client.get_status("night")["epoch"] > epoch, "a successor is elected")
            result = client.run("submit", "--job", "later", tmp_path / "input", expected_exit_code=5)
            assert f"start or decommission {cluster.get_address(4)}" in result.stderr
            wait_for_stall(client, cluster.get_address(4))
            cluster.start_nodes(4)
            assert client.wait_for_job("night")["cycle_count"] == 1
