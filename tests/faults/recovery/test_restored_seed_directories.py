"""The seeds' whole data directories are restored while the nodes that know of a later completion are down."""

import shutil

import pytest

from tests.faults.metadata_faults import find_member_directory, move_and_copy_directory, replace_directory
from tests.faults.recovery.test_metadata_recovery import (
    SEEDS,
    WORKERS,
    apply_override,
    list_manifest_paths,
    read_job_log,
    read_seed_logs,
    wait_for_witness,
    wait_for_witnesses,
)
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

TERM_EPOCH_SLICE = slice(16, 24)


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        wait_for_witnesses(cluster, WORKERS)
        yield cluster


def back_up_seeds(cluster):
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        move_and_copy_directory(cluster.get_data_directory(seed), cluster.directory.parent / f"backup-{seed}")
    cluster.start_nodes(*SEEDS)
    # The reply follows the commit of the new epoch's records.
    cluster.get_client(0).run("jobs")


def restore_seeds(cluster, restore_directory, subdirectory="."):
    for seed in SEEDS:
        backup = cluster.directory.parent / f"backup-{seed}"
        restore_directory(backup / subdirectory, cluster.get_data_directory(seed) / subdirectory)


def read_term_epoch(path):
    """0 if the file `term` is absent, or has only the disk ID."""
    return int.from_bytes(path.read_bytes()[TERM_EPOCH_SLICE], "little") if path.exists() else 0


def read_last_saved_epoch(cluster):
    """After an unplanned election it exceeds the epoch of the last status."""
    return max(map(read_term_epoch, cluster.directory.glob("node-*/term")), default=0)


def start_seeds_in_epoch(cluster, epoch_min):
    """A returning worker that knows a later epoch would stop the cluster until the override."""
    epoch_min = max(epoch_min, read_last_saved_epoch(cluster))
    cluster.start_nodes(*cluster.seed_indices)
    while (cluster.get_client(0).run_json("cluster", "status")["epoch"] or 0) < epoch_min:
        cluster.kill_nodes(*cluster.seed_indices)
        cluster.start_nodes(*cluster.seed_indices)


def complete_job_after_backup(cluster, second_edge, after_backup=lambda: None):
    """Return the status of the job `night`, which is open in the backup. All nodes are then stopped."""
    client, directory = cluster.get_client(0), cluster.directory.parent / "input"
    write_edges(directory / "first.csv", [("a", "b")])
    client.submit_job("night", directory, expect_files=2)
    back_up_seeds(cluster)
    after_backup()
    write_edges(directory.parent / "second.csv", [second_edge]).rename(directory / "second.csv")
    status = client.wait_for_job("night")
    cluster.kill_nodes(*range(len(cluster.peer_ports)))
    return status


def move_blobs_to_worker(cluster, worker):
    for path in list(cluster.directory.glob("*/blobs/*.blob")):
        path.replace(cluster.get_data_directory(worker) / "blobs" / path.name)


def wait_for_stall(client, expected_reason):
    def is_stalled():
        status = client.get_status("night")
        assert status["state"] != "complete", "the job ran again"
        return expected_reason in (status["reason"] or "")

    wait_until(is_stalled, f"the reason has {expected_reason!r}")


@pytest.mark.parametrize("restore_directory", [replace_directory, move_and_copy_directory])
def test_job_that_was_open_in_a_backup_waits_for_its_workers(cluster, tmp_path, restore_directory):
    client = cluster.get_client(0)
    epoch = complete_job_after_backup(cluster, ("b", "a"))["epoch"]
    write_edges(tmp_path / "input/second.csv", [("x", "y")])
    move_blobs_to_worker(cluster, WORKERS[0])
    restore_seeds(cluster, restore_directory)
    for _ in range(2):
        start_seeds_in_epoch(cluster, epoch)
        wait_for_stall(client, "may have been restored")
        cluster.kill_nodes(*SEEDS)
    cluster.start_nodes(*SEEDS, *WORKERS)
    assert client.wait_for_job("night")["cycle_count"] == 1


@pytest.mark.parametrize("restore_directory", [replace_directory, move_and_copy_directory])
def test_name_of_a_job_that_a_backup_lacks_is_refused(cluster, tmp_path, restore_directory):
    client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
    client.submit_job("earlier", path, wait=True)
    back_up_seeds(cluster)
    status = client.submit_job("night", path, wait=True)
    cluster.kill_nodes(*SEEDS, *WORKERS)
    move_blobs_to_worker(cluster, WORKERS[0])
    restore_seeds(cluster, restore_directory)
    start_seeds_in_epoch(cluster, status["epoch"])
    result = client.run("submit", "--job", "night", path, expected_exit_code=5)
    assert cluster.get_address(WORKERS[0]) in result.stderr
    cluster.start_nodes(*WORKERS)
    wait_until(lambda: "job_imported" in read_seed_logs(cluster), "the job is imported")
    assert client.get_status("night")["job_id"] == status["job_id"]


def test_open_job_waits_for_the_witnesses_that_joined_after_the_backup(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS) + 1) as cluster:
        wait_for_witnesses(cluster, WORKERS[:1])
        client, new_workers = cluster.get_client(0), []

        def add_workers_and_stop_the_first():
            new_workers.extend(cluster.add_node(cluster.credentials) for _ in range(2))
            for worker in new_workers:
                wait_for_witness(cluster, WORKERS[0], worker)
            cluster.kill_nodes(WORKERS[0])

        status = complete_job_after_backup(cluster, ("b", "a"), add_workers_and_stop_the_first)
        write_edges(tmp_path / "input/second.csv", [("x", "y")])
        move_blobs_to_worker(cluster, new_workers[0])
        restore_seeds(cluster, move_and_copy_directory)
        start_seeds_in_epoch(cluster, status["epoch"])
        cluster.start_nodes(WORKERS[0])
        wait_for_stall(client, cluster.get_address(new_workers[0]))
        cluster.start_nodes(*new_workers)
        assert client.wait_for_job("night")["cycle_count"] == 1


@pytest.mark.parametrize("is_replacement_lost", [False, True])
def test_restored_decommissioning_does_not_give_up_a_later_witness(cluster, tmp_path, is_replacement_lost):
    client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
    lagging_worker, replaced_worker = WORKERS
    address = cluster.get_address(replaced_worker)
    wait_for_witness(cluster, lagging_worker, replaced_worker)
    client.run("cluster", "decommission", address, "--wait")
    cluster.kill_nodes(replaced_worker)
    wait_until(lambda: address.encode() not in read_job_log(cluster, lagging_worker), "the list has changed")
    back_up_seeds(cluster)
    shutil.rmtree(cluster.get_data_directory(replaced_worker))
    cluster.start_nodes(replaced_worker)
    wait_for_witness(cluster, lagging_worker, replaced_worker)
    cluster.kill_nodes(lagging_worker)
    status = client.submit_job("night", path, wait=True)
    cluster.kill_nodes(*SEEDS, replaced_worker)
    move_blobs_to_worker(cluster, replaced_worker)
    restore_seeds(cluster, replace_directory)
    start_seeds_in_epoch(cluster, status["epoch"])
    cluster.start_nodes(lagging_worker)
    assert address in client.run("submit", "--job", "night", path, expected_exit_code=5).stderr
    if is_replacement_lost:
        client.run("cluster", "decommission", address)
        client.submit_job("later", path, wait=True)
    else:
        cluster.start_nodes(replaced_worker)
        wait_until(lambda: "job_imported" in read_seed_logs(cluster), "the job is imported")
        assert client.get_status("night")["job_id"] == status["job_id"]


def test_completion_waits_visibly_until_most_witnesses_return(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 4, seed_count=1) as cluster:
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        client.submit_job("earlier", path, wait=True)
        for worker in (1, 2, 3):
            wait_for_witness(cluster, 0, worker)
        cluster.kill_nodes(2, 3)
        client.submit_job("night", path)
        wait_for_stall(client, "too few witnesses")
        assert cluster.get_address(2) in client.run("delete", "earlier", expected_exit_code=5).stderr
        cluster.start_nodes(2)
        assert client.wait_for_job("night")["cycle_count"] == 1
        client.run("delete", "earlier")


def test_wiped_seeds_wait_for_the_worker_that_reported_the_loss(cluster, tmp_path):
    client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
    job_id = client.submit_job("night", path, wait=True)["job_id"]
    cluster.kill_nodes(*SEEDS, *WORKERS)
    move_blobs_to_worker(cluster, WORKERS[0])
    for seed in SEEDS:
        shutil.rmtree(cluster.get_data_directory(seed))
    cluster.spawn_nodes(*SEEDS, WORKERS[0])
    wait_until(lambda: "metadata_rolled_back" in read_seed_logs(cluster), "the seeds report the loss")
    cluster.kill_nodes(WORKERS[0])
    apply_override(cluster)
    wait_until(lambda: "witnesses_awaited" in read_seed_logs(cluster), "the coordinator waits")
    result = client.run("submit", "--job", "night", path, expected_exit_code=5)
    assert cluster.get_address(WORKERS[0]) in result.stderr
    cluster.start_nodes(*WORKERS)
    assert client.wait_for_job("night")["job_id"] == job_id


@pytest.mark.parametrize("uses_override", [False, True])
def test_worker_that_missed_the_completion_does_not_end_the_wait(cluster, tmp_path, uses_override):
    client = cluster.get_client(0)
    epoch = complete_job_after_backup(cluster, ("b", "a"), lambda: cluster.kill_nodes(WORKERS[1]))["epoch"]
    write_edges(tmp_path / "input/second.csv", [("x", "y")])
    move_blobs_to_worker(cluster, WORKERS[0])
    restore_seeds(cluster, move_and_copy_directory)
    if uses_override:
        apply_override(cluster)
    start_seeds_in_epoch(cluster, epoch)
    cluster.start_nodes(WORKERS[1])
    wait_for_stall(client, f"start or decommission {cluster.get_address(WORKERS[0])}")
    cluster.start_nodes(WORKERS[0])
    assert client.wait_for_job("night")["cycle_count"] == 1


def test_second_restore_of_a_job_with_two_equal_runs_awaits_no_manifest(cluster):
    client = cluster.get_client(0)
    first_status = complete_job_after_backup(cluster, ("b", "c"))
    move_blobs_to_worker(cluster, WORKERS[0])
    first_manifests = list_manifest_paths(cluster)
    restore_seeds(cluster, move_and_copy_directory)
    start_seeds_in_epoch(cluster, first_status["epoch"])
    # This gives up every log that has the completion, so the job runs again.
    for worker in WORKERS:
        client.run("cluster", "decommission", cluster.get_address(worker))
    second_status = client.wait_for_job("night")
    # Commits are compared by task, segment ID and digest, and a run without cycles has no segments.
    assert first_status["cycle_count"] == second_status["cycle_count"] == 0
    for field in ("range_count", "cycle_digest", "edge_count", "component_digest"):
        assert second_status[field] == first_status[field], field
    cluster.start_nodes(*WORKERS)

    def is_first_manifest_processed():
        logs = read_seed_logs(cluster)
        is_collected = not any(path.exists() for path in first_manifests)
        return is_collected or "job_imported" in logs or "manifest_diverges" in logs

    wait_until(is_first_manifest_processed, "the first manifest is imported, kept or collected")
    cluster.kill_nodes(*SEEDS, *WORKERS)
    restore_seeds(cluster, replace_directory, "metadata")
    apply_override(cluster)
    cluster.start_nodes(*SEEDS, *WORKERS)
    client.wait_for_job("night")
    wait_until(
        lambda: client.run_json("cluster", "status")["under_replicated_blob_count"] == 0,
        "all copies exist",
        timeout_seconds=15,
    )
    client.run("verify", "night")


def test_decommission_wait_names_the_unreported_nodes_after_the_override(cluster):
    client = cluster.get_client(0)
    first_address, second_address = map(cluster.get_address, WORKERS)
    client.run("jobs")
    cluster.kill_nodes(*SEEDS, *WORKERS)
    apply_override(cluster)
    cluster.start_nodes(*SEEDS)
    override_path = find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss"
    wait_until(lambda: not override_path.exists(), "the override is applied")
    wait_until(
        lambda: (client.run_json("cluster", "status")["epoch"] or 0) > 100_000, "the epochs are skipped"
    )
    with client.start("cluster", "decommission", first_address, "--wait") as process:
        message = process.stderr.readline()
        assert "it may hold the last copy" in message
        assert f"start or decommission {second_address}" in message
        client.run("cluster", "decommission", second_address)
        wait_until(lambda: process.poll() is not None, "the first command ends")
        assert process.returncode == 0


def test_deleted_job_is_not_read_while_the_only_witness_is_down(tmp_path):
    worker = len(SEEDS)
    with NodeCluster(Program(), tmp_path / "cluster", worker + 1) as cluster:
        wait_for_witnesses(cluster, [worker])
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        client.submit_job("night", path, wait=True)
        back_up_seeds(cluster)
        client.run("delete", "night")
        status = client.submit_job("night", write_edges(path, [("x", "x"), ("y", "y")]), wait=True)
        cluster.kill_nodes(*SEEDS, worker)
        restore_seeds(cluster, replace_directory)
        start_seeds_in_epoch(cluster, status["epoch"])
        client.run("cycles", "night", expected_exit_code=5)
        cluster.start_nodes(worker)
        assert client.wait_for_job("night")["job_id"] == status["job_id"]
        assert client.read_answer("night").cycles == [("x",), ("y",)]
