"""Neither a read nor an upgrade restarts the wait for nodes that follows the override."""

import lzma
import os
import shutil
import subprocess

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT
from tests.faults.override_fixture import ARCHIVE_PATH, open_stopped_cluster
from tests.faults.test_metadata_recovery import apply_override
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


def test_upgrade_after_an_override_does_not_wait_for_one_worker(tmp_path):
    content = lzma.decompress(ARCHIVE_PATH.read_bytes())
    # As in an upgrade in place, no file is created after its modification time.
    subprocess.run(
        ["tar", "--extract", "--no-same-owner", "--touch"], input=content, cwd=tmp_path, check=True
    )
    with open_stopped_cluster(Program(), tmp_path) as cluster:
        cluster.start_nodes(0, 1)
        path = write_edges(tmp_path / "input.csv", [("a", "a")])
        assert cluster.get_client(0).submit_job("night", path, wait=True)["cycle_count"] == 1


def test_restored_backup_of_a_release_waits_for_one_worker(tmp_path):
    content = lzma.decompress(ARCHIVE_PATH.read_bytes())
    subprocess.run(["tar", "--extract", "--no-same-owner"], input=content, cwd=tmp_path, check=True)
    # The backup must be older than this machine's clock.
    for path in tmp_path.rglob("*"):
        os.utime(path, (1, 1))
    with open_stopped_cluster(Program(), tmp_path) as cluster:
        cluster.start_nodes(0, 1)
        client, path = cluster.get_client(0), write_edges(tmp_path / "input.csv", [("a", "a")])
        result = client.run("submit", "--job", "night", path, expected_exit_code=5)
        assert f"start or decommission {cluster.get_address(2)}" in result.stderr
        client.run("cluster", "decommission", cluster.get_address(2))
        assert client.submit_job("night", path, wait=True)["cycle_count"] == 1
