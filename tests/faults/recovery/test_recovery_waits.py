"""For which nodes a cluster waits after the override, and after an upgrade."""

import lzma
import os
import shutil
import subprocess

import pytest

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT
from tests.faults.metadata_faults import move_and_copy_directory, replace_directory
from tests.faults.override_fixture import ARCHIVE_PATH, open_stopped_cluster
from tests.faults.recovery.test_metadata_recovery import apply_override
from tests.faults.recovery.test_restored_seed_directories import move_blobs_to_worker, start_seeds_in_epoch
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


def test_reading_an_archived_job_of_a_removed_worker_stops_no_job(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        names = {f"night-{index}" for index in range(UNARCHIVED_JOB_COUNT + 1)}

        def list_archived_jobs():
            jobs = {job["job"] for job in client.run_json("jobs")["jobs"]}
            return jobs == names and {name for name in names if not client.get_status(name)["partitions"]}

        # Node 2 gets a copy of every blob.
        cluster.kill_nodes(1)
        for name in names:
            client.submit_job(name, path, wait=True)
        cluster.start_nodes(1)
        client.run("cluster", "decommission", cluster.get_address(2), "--wait")
        cluster.kill_nodes(0, 1, 2)
        shutil.rmtree(cluster.get_data_directory(0) / "metadata")
        cluster.spawn_nodes(0, 1)
        log_path = cluster.get_data_directory(0) / "node.log"
        wait_until(lambda: "metadata_rolled_back" in log_path.read_text(), "the seed reports the loss")
        apply_override(cluster)
        wait_until(lambda: "job_imported" in log_path.read_text(), "a job is imported")
        [archived_name] = wait_until(list_archived_jobs, "the jobs are rebuilt, and one is archived")
        for name in names - {archived_name}:
            client.run("delete", name)
        cluster.kill_nodes(0)
        cluster.start_nodes(0)
        if any(
            node["id"] == cluster.get_address(2) for node in client.run_json("cluster", "status")["nodes"]
        ):
            client.run("cluster", "decommission", cluster.get_address(2))
        client.submit_job("before-read", path, wait=True)
        client.run("cycles", archived_name)
        for index in range(2):
            client.submit_job(f"after-read-{index}", path)
            client.run("wait", f"after-read-{index}", "--timeout", 30)


def extract_release_cluster(directory, modification_time=None):
    """Without `modification_time`, no file is created after that time, as in an upgrade in place."""
    content = lzma.decompress(ARCHIVE_PATH.read_bytes())
    subprocess.run(
        ["tar", "--extract", "--no-same-owner", "--touch"], input=content, cwd=directory, check=True
    )
    if modification_time:
        for path in directory.rglob("*"):
            os.utime(path, (modification_time, modification_time))


@pytest.mark.parametrize("modification_time", [None, 1], ids=["in-place", "restored-backup"])
def test_upgrade_waits_for_one_of_two_workers(tmp_path, modification_time):
    """An upgrade in place cannot be told from the restore of an earlier release's backup."""
    extract_release_cluster(tmp_path, modification_time)
    with open_stopped_cluster(Program(), tmp_path) as cluster:
        cluster.start_nodes(0, 1)
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        result = client.run("submit", "--job", "night", path, expected_exit_code=5)
        assert f"start or decommission {cluster.get_address(2)}" in result.stderr
        client.run("cluster", "decommission", cluster.get_address(2))
        assert client.submit_job("night", path, wait=True)["cycle_count"] == 1


@pytest.mark.parametrize("restore_directory", [replace_directory, move_and_copy_directory])
def test_name_of_a_job_that_a_backup_of_a_release_lacks_is_refused(tmp_path, restore_directory):
    """The backup has no list of witnesses."""
    extract_release_cluster(tmp_path)
    with open_stopped_cluster(Program(), tmp_path) as cluster:
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        move_and_copy_directory(cluster.get_data_directory(0), tmp_path / "backup")
        cluster.start_nodes(0, 1, 2)
        status = client.submit_job("night", path, wait=True)
        cluster.kill_nodes(0, 1, 2)
        move_blobs_to_worker(cluster, 1)
        restore_directory(tmp_path / "backup", cluster.get_data_directory(0))
        start_seeds_in_epoch(cluster, status["epoch"] + 1)
        result = client.run("submit", "--job", "night", path, expected_exit_code=5)
        assert cluster.get_address(1) in result.stderr
        cluster.start_nodes(1, 2)
        log_path = cluster.get_data_directory(0) / "node.log"
        wait_until(lambda: "job_imported" in log_path.read_text(), "the job is imported")
        assert client.wait_for_job("night")["job_id"] == status["job_id"]
