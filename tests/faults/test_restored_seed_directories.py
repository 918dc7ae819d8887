"""The seeds' whole data directories are restored while the nodes that know of a later completion are down."""

import shutil

import pytest

from tests.faults.metadata_faults import find_member_directory, replace_directory, restore_disk_snapshot
from tests.faults.test_metadata_recovery import (
    SEEDS,
    WORKERS,
    apply_override,
    list_manifest_paths,
    read_seed_logs,
)
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        yield cluster
    shutil.rmtree(tmp_path)


def back_up_seeds(cluster):
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed), cluster.directory.parent / f"backup-{seed}")
    cluster.start_nodes(*SEEDS)


def restore_seeds(cluster, restore_directory, subdirectory="."):
    for seed in SEEDS:
        backup = cluster.directory.parent / f"backup-{seed}"
        restore_directory(backup / subdirectory, cluster.get_data_directory(seed) / subdirectory)


def start_seeds_in_epoch(cluster, epoch_min):
    """A returning worker that knows a later epoch would stop the cluster until the override."""
    cluster.start_nodes(*cluster.seed_indices)
    while (cluster.get_client(0).run_json("cluster", "status")["epoch"] or 0) < epoch_min:
        cluster.kill_nodes(*cluster.seed_indices)
        cluster.start_nodes(*cluster.seed_indices)


def complete_job_after_backup(cluster, second_edge):
    """Return the status of the job `night`, which is open in the backup. All nodes are then stopped."""
    client, directory = cluster.get_client(0), cluster.directory.parent / "input"
    write_edges(directory / "first.csv", [("a", "b")])
    client.submit_job("night", directory, expect_files=2)
    back_up_seeds(cluster)
    write_edges(directory.parent / "second.csv", [second_edge]).rename(directory / "second.csv")
    status = client.wait_for_job("night")
    cluster.kill_nodes(*SEEDS, *WORKERS)
    return status


def move_blobs_to_first_worker(cluster):
    for path in list(cluster.directory.glob("*/blobs/*.blob")):
        path.replace(cluster.get_data_directory(WORKERS[0]) / "blobs" / path.name)


def wait_for_stall(client, expected_reason):
    def is_stalled():
        status = client.get_status("night")
        assert status["state"] != "complete", "the job ran again"
        return expected_reason in (status["reason"] or "")

    wait_until(is_stalled, f"the reason has {expected_reason!r}")


def test_job_that_was_open_in_a_file_backup_waits_for_its_workers(cluster, tmp_path):
    client = cluster.get_client(0)
    epoch = complete_job_after_backup(cluster, ("b", "a"))["epoch"]
    write_edges(tmp_path / "input/second.csv", [("x", "y")])
    move_blobs_to_first_worker(cluster)
    restore_seeds(cluster, replace_directory)
    for _ in range(2):
        start_seeds_in_epoch(cluster, epoch)
        wait_for_stall(client, "may have been restored")
        cluster.kill_nodes(*SEEDS)
    cluster.start_nodes(*SEEDS, *WORKERS)
    assert client.wait_for_job("night")["cycle_count"] == 1


def test_name_of_a_job_that_a_file_backup_lacks_is_refused(cluster, tmp_path):
    client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
    client.submit_job("earlier", path, wait=True)
    back_up_seeds(cluster)
    status = client.submit_job("night", path, wait=True)
    cluster.kill_nodes(*SEEDS, *WORKERS)
    move_blobs_to_first_worker(cluster)
    restore_seeds(cluster, replace_directory)
    start_seeds_in_epoch(cluster, status["epoch"])
    result = client.run("submit", "--job", "night", path, expected_exit_code=5)
    assert cluster.get_address(WORKERS[0]) in result.stderr
    cluster.start_nodes(*WORKERS)
    wait_until(lambda: "job_imported" in read_seed_logs(cluster), "the job is imported")
    assert client.get_status("night")["job_id"] == status["job_id"]


def make_cluster_without_directory_ids(directory):
    """A seed that cannot create its stamp reports no directory ID, as in the earlier releases."""
    cluster = NodeCluster(Program(), directory / "cluster", len(SEEDS + WORKERS))
    for seed in SEEDS:
        (cluster.get_data_directory(seed) / "directory-stamp.new").mkdir(parents=True)
    return cluster


def complete_job_after_backup_without_directory_ids(cluster):
    """Return the status of the job `night`, which the backup lacks. All nodes are then stopped."""
    client, path = cluster.get_client(0), write_edges(cluster.directory.parent / "input.csv", [("a", "a")])
    client.submit_job("earlier", path, wait=True)
    for seed in SEEDS:
        (cluster.get_data_directory(seed) / "directory-stamp.new").rmdir()
    back_up_seeds(cluster)
    status = client.submit_job("night", path, wait=True)
    cluster.kill_nodes(*SEEDS, *WORKERS)
    return status


# restore_disk_snapshot keeps the later stamp, as a restore that deletes no files does.
@pytest.mark.parametrize("restore_directory", [replace_directory, restore_disk_snapshot])
def test_name_of_a_job_that_a_file_backup_without_directory_ids_lacks_is_refused(tmp_path, restore_directory):
    with make_cluster_without_directory_ids(tmp_path) as cluster:
        client, status = cluster.get_client(0), complete_job_after_backup_without_directory_ids(cluster)
        move_blobs_to_first_worker(cluster)
        restore_seeds(cluster, restore_directory)
        start_seeds_in_epoch(cluster, status["epoch"])
        result = client.run("submit", "--job", "night", tmp_path / "input.csv", expected_exit_code=5)
        assert cluster.get_address(WORKERS[0]) in result.stderr
        cluster.start_nodes(*WORKERS)
        wait_until(lambda: "job_imported" in read_seed_logs(cluster), "the job is imported")
        assert client.get_status("night")["job_id"] == status["job_id"]
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("uses_override", [False, True])
def test_worker_that_missed_the_completion_does_not_end_the_wait(cluster, tmp_path, uses_override):
    client = cluster.get_client(0)
    cluster.kill_nodes(WORKERS[1])
    epoch = complete_job_after_backup(cluster, ("b", "a"))["epoch"]
    write_edges(tmp_path / "input/second.csv", [("x", "y")])
    move_blobs_to_first_worker(cluster)
    restore_seeds(cluster, restore_disk_snapshot)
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
    blob_directory = cluster.get_data_directory(WORKERS[0]) / "blobs"
    first_manifests = [path.replace(blob_directory / path.name) for path in list_manifest_paths(cluster)]
    restore_seeds(cluster, restore_disk_snapshot)
    start_seeds_in_epoch(cluster, first_status["epoch"])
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
