"""Only a disk that joins after the decommissioning of a worker's address ends it."""

import shutil
import signal
import socket
from urllib.parse import urlsplit

import psutil
import pytest

from tests.faults.recovery.test_metadata_recovery import apply_override, wait_for_witness
from tests.faults.recovery.test_replaced_nodes import (
    back_up_seed_metadata,
    get_node_state,
    replace_and_restart_node,
    restart_node,
    restore_seed_metadata,
    wait_for_saved_term,
)
from tests.faults.recovery.test_restored_seed_directories import start_seeds_in_epoch
from tests.harness import processes
from tests.harness.graphs import write_edges
from tests.harness.known_issues import mark_known_issue
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        # A reply follows the commit of the nodes' records.
        cluster.get_client(0).run("jobs")
        yield cluster


def decommission_worker(cluster):
    def are_other_nodes_up():
        nodes = cluster.get_client(0).run_json("cluster", "status")["nodes"]
        return {node["id"] for node in nodes if node["state"] == "up"} >= set(
            map(cluster.get_address, (0, 1))
        )

    wait_until(are_other_nodes_up, "two nodes remain")
    cluster.get_client(0).run("cluster", "decommission", cluster.get_address(2), "--wait")


def back_up_metadata(cluster):
    cluster.kill_nodes(0, 1)
    back_up_seed_metadata(cluster)
    cluster.start_nodes(0, 1)


def restore_metadata(cluster):
    epoch = wait_until(
        lambda: cluster.get_client(0).run_json("cluster", "status")["epoch"], "an epoch begins"
    )
    cluster.kill_nodes(0, 1)
    restore_seed_metadata(cluster)
    start_seeds_in_epoch(cluster, epoch + 1)
    cluster.start_nodes(1)


def wait_for_reported_state(cluster):
    """Return the state of node 2 once the coordinator has accepted a heartbeat of its present process."""

    def find_state():
        nodes = cluster.get_client(0).run_json("cluster", "status")["nodes"]
        states = (node["state"] for node in nodes if node.get("pid") == cluster.get_pid(2))
        return next((state for state in states if state != "down"), None)

    return wait_until(find_state, "the worker has reported")


def test_first_process_of_a_disk_stays_decommissioned_after_a_restore(cluster):
    cluster.kill_nodes(2)
    back_up_metadata(cluster)
    shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(2)
    wait_for_saved_term(cluster, 2)
    worker_processes = processes.get_process_tree(cluster.get_pid(2))
    processes.send_signal(worker_processes, signal.SIGSTOP)
    restore_metadata(cluster)
    decommission_worker(cluster)
    processes.send_signal(worker_processes, signal.SIGCONT)
    assert wait_for_reported_state(cluster).startswith("decommission")


@pytest.mark.parametrize("is_predecessor_decommissioned", [False, True])
def test_disk_stays_decommissioned_if_the_record_describes_its_predecessor(
    cluster, is_predecessor_decommissioned
):
    if is_predecessor_decommissioned:
        decommission_worker(cluster)
    cluster.kill_nodes(2)
    back_up_metadata(cluster)
    replace_and_restart_node(cluster, 2)
    cluster.kill_nodes(2)
    restore_metadata(cluster)
    decommission_worker(cluster)
    cluster.start_nodes(2)
    assert wait_for_reported_state(cluster).startswith("decommission")
    restart_node(cluster, 2)
    assert wait_for_reported_state(cluster).startswith("decommission")
    replace_and_restart_node(cluster, 2)
    assert wait_for_reported_state(cluster) == "up"


def test_disk_that_could_not_save_its_term_stays_decommissioned(cluster):
    directory = cluster.get_data_directory(2)
    cluster.kill_nodes(2)
    shutil.rmtree(directory)
    (directory / "term.new").mkdir(parents=True)
    cluster.spawn_nodes(2)
    wait_until(lambda: "term.new" in (directory / "node.log").read_text(), "the write fails")
    decommission_worker(cluster)
    cluster.kill_nodes(2)
    (directory / "node.log").unlink()
    cluster.spawn_nodes(2)
    wait_until(lambda: "term.new" in (directory / "node.log").read_text(), "the write fails again")
    nodes = cluster.get_client(0).run_json("cluster", "status")["nodes"]
    assert {node["id"]: node["state"] for node in nodes}.get(cluster.get_address(2)) != "up"
    # The disk has never joined, so it is a replacement.
    (directory / "term.new").rmdir()
    assert wait_for_reported_state(cluster) == "up"


def test_restore_after_a_metadata_loss_does_not_decommission_a_replacement(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        client, metadata_directory = cluster.get_client(0), cluster.get_data_directory(0) / "metadata"
        wait_for_witness(cluster, 0, 2)
        cluster.kill_nodes(1)
        client.submit_job("night", write_edges(tmp_path / "input.csv", [("a", "a")]), wait=True)
        cluster.start_nodes(1)
        cluster.kill_nodes(2)
        cluster.kill_nodes(0, 1)
        shutil.rmtree(metadata_directory)
        cluster.spawn_nodes(0, 1)
        log_path = cluster.get_data_directory(0) / "node.log"
        wait_until(lambda: "metadata_rolled_back" in log_path.read_text(), "the seed reports the loss")
        apply_override(cluster)
        wait_until(lambda: "witnesses_awaited" in log_path.read_text(), "the seed waits for node 2")
        decommission_worker(cluster)
        wait_until(lambda: "job_imported" in log_path.read_text(), "the job is imported")
        cluster.kill_nodes(0, 1)
        back_up_seed_metadata(cluster)
        cluster.start_nodes(0, 1)
        replace_and_restart_node(cluster, 2)
        assert get_node_state(cluster, 2) == "up"
        cluster.kill_nodes(0, 1, 2)
        restore_seed_metadata(cluster)
        cluster.start_nodes(0, 1, 2)
        assert get_node_state(cluster, 2) == "up", "after the restore"


@mark_known_issue("`term` has only the ID of the last decommissioning that the disk has ended")
def test_restore_does_not_decommission_the_second_replacement_of_an_unreported_worker(cluster):
    cluster.kill_nodes(2, 0)
    cluster.start_nodes(0)
    decommission_worker(cluster)
    back_up_metadata(cluster)
    replace_and_restart_node(cluster, 2)
    decommission_worker(cluster)
    replace_and_restart_node(cluster, 2)
    restore_metadata(cluster)
    assert wait_for_reported_state(cluster) == "up"


def test_replacement_joins_after_starts_that_found_the_api_port_in_use(cluster):
    cluster.kill_nodes(0, 2)
    cluster.start_nodes(0)
    decommission_worker(cluster)
    shutil.rmtree(cluster.get_data_directory(2))
    url = urlsplit(cluster.get_endpoint(2))
    with socket.create_server((url.hostname, url.port)):
        for _ in range(10):
            cluster.spawn_nodes(2)
            wait_until(
                lambda: psutil.Process(cluster.get_pid(2)).status() == psutil.STATUS_ZOMBIE, "the start fails"
            )
            cluster.kill_nodes(2)
    cluster.start_nodes(2)
    assert wait_for_reported_state(cluster) == "up"
