"""A node's stored record describes a disk or a list of seeds that has been replaced since."""

import os
import shutil

from tests.faults.metadata_faults import replace_directory
from tests.faults.recovery.test_metadata_recovery import wait_for_witness
from tests.faults.recovery.test_restored_seed_directories import (
    read_last_saved_epoch,
    read_term_epoch,
    start_seeds_in_epoch,
    wait_for_stall,
)
from tests.harness.etcd_server import EtcdServer
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

TERM_WITHOUT_DISK_ID_BYTES = 32


def get_node_state(cluster, index):
    """The node runs, but a status omits it or has it as down while its heartbeat is late."""

    def find_state():
        nodes = cluster.get_client(index).run_json("cluster", "status")["nodes"]
        states = (node["state"] for node in nodes if node["id"] == cluster.get_address(index))
        return next((state for state in states if state != "down"), None)

    return wait_until(find_state, f"node {index} has reported")


def wait_for_saved_term(cluster, index):
    wait_until(lambda: read_term_epoch(cluster.get_data_directory(index) / "term"), "the term is saved")


def back_up_seed_metadata(cluster):
    """Node 0 is the only seed, and is stopped."""
    directory = cluster.get_data_directory(0)
    replace_directory(directory / "metadata", cluster.directory.parent / "backup")
    shutil.copy(directory / "term", cluster.directory.parent / "backup-term")


def restore_seed_metadata(cluster):
    """Node 0 stays stopped. No node has saved a later epoch than that of its next election."""
    directory, term_path = cluster.get_data_directory(0), cluster.directory.parent / "backup-term"
    replace_directory(cluster.directory.parent / "backup", directory / "metadata")
    # The tests plan one election after the backup. Another one would stop the cluster until the override.
    if read_last_saved_epoch(cluster) > read_term_epoch(term_path) + 1:
        shutil.copy(term_path, directory / "term")
        start_seeds_in_epoch(cluster, 0)
        cluster.kill_nodes(0)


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
        cluster.get_client(0).run("cluster", "decommission", cluster.get_address(2), "--wait")
        restart_node(cluster, 2)
        assert get_node_state(cluster, 2) == "decommissioned"
        cluster.kill_nodes(0, 1, 2)
        back_up_seed_metadata(cluster)
        cluster.start_nodes(0, 1)
        replace_and_restart_node(cluster, 2)
        cluster.kill_nodes(0, 1, 2)
        restore_seed_metadata(cluster)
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
    cluster.get_client(0).run("cluster", "decommission", cluster.get_address(2), "--wait")
    cluster.kill_nodes(0, 1, 2)
    back_up_seed_metadata(cluster)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(0, 1, 2)
    epoch = cluster.get_client(2).run_json("cluster", "status")["epoch"]
    stop_node_and_remove_disk_id(cluster, 2)
    cluster.kill_nodes(0, 1)
    restore_seed_metadata(cluster)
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
