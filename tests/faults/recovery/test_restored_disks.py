"""A restore of disks or of an input file changes no answer."""

import os
import shutil

import pytest

from tests.faults.metadata_faults import find_member_directory, replace_directory
from tests.faults.recovery.test_metadata_recovery import wait_for_witnesses
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

SEEDS = (0, 1, 2)
WORKERS = (3, 4)
CYCLE_EDGES = [("a", "b"), ("b", "a")]


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        wait_for_witnesses(cluster, WORKERS)
        yield cluster


def take_seed_snapshots(cluster):
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed), cluster.directory.parent / f"snapshot-{seed}")
    cluster.start_nodes(*SEEDS)


def restore_seed_snapshots(cluster):
    """Leave the seeds stopped."""
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.directory.parent / f"snapshot-{seed}", cluster.get_data_directory(seed))
    (find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss").touch()


def delete_metadata(cluster):
    for seed in SEEDS:
        shutil.rmtree(cluster.get_data_directory(seed) / "metadata")


def delete_terms(cluster, *indices):
    cluster.kill_nodes(*indices)
    for index in indices:
        (cluster.get_data_directory(index) / "term").unlink()


@pytest.mark.parametrize("is_metadata_deleted", [False, True])
def test_seed_snapshots_do_not_restore_a_deleted_job(cluster, tmp_path, is_metadata_deleted):
    client = cluster.get_client(0)
    client.submit_job("night", write_edges(tmp_path / "input.csv", CYCLE_EDGES), wait=True)
    wait_until(
        lambda: any(cluster.directory.glob("node-[012]/blobs/*manifest*.blob")), "a seed has a manifest"
    )
    take_seed_snapshots(cluster)
    client.run("delete", "night")
    wait_until(lambda: not any(cluster.directory.glob("*/blobs/*.blob")), "no blob remains")
    restore_seed_snapshots(cluster)
    if is_metadata_deleted:
        delete_metadata(cluster)
        delete_terms(cluster, *SEEDS, *WORKERS)
        cluster.spawn_nodes(*WORKERS)
    cluster.start_nodes(*SEEDS)
    client.run("status", "latest", expected_exit_code=4)
    wait_until(lambda: not any(cluster.directory.glob("*/blobs/*.blob")), "no restored blob remains")


def test_no_lookup_is_answered_from_the_run_before_a_restore(cluster, tmp_path):
    client, directory = cluster.get_client(WORKERS[0]), tmp_path / "input"
    write_edges(directory / "first.csv", CYCLE_EDGES[:1])
    client.submit_job("night", directory, node_local=True, expect_files=2)
    take_seed_snapshots(cluster)
    write_edges(tmp_path / "second.csv", [("x", "y")]).rename(directory / "second.csv")
    client.wait_for_job("night")
    assert client.run_json("component", "night", "b")[0]["component"] == "b"
    cluster.kill_nodes(*SEEDS, *WORKERS)
    backup = tmp_path / "first-run"
    backup.mkdir()
    for path in cluster.directory.glob("*/blobs/*.blob"):
        shutil.copy(path, backup)
    restore_seed_snapshots(cluster)
    # With a manifest or a logged completion, the job would not run again.
    # If the coordinator collected a blob of the first run, it would not import that run.
    for path in cluster.directory.glob("*/blobs/*.blob"):
        path.unlink()
    for path in cluster.directory.glob("*/job-log"):
        path.unlink()
    write_edges(directory / "second.csv", CYCLE_EDGES[1:])
    cluster.start_nodes(*SEEDS, *WORKERS)
    assert client.wait_for_job("night")["cycle_count"] == 1
    assert client.run_json("component", "night", "b")[0]["component"] == "a"

    # The client's node keeps running, with the second run in its caches, while the first run returns.
    cluster.kill_nodes(WORKERS[1])
    shutil.copytree(backup, cluster.get_data_directory(WORKERS[1]) / "blobs", dirs_exist_ok=True)
    cluster.start_nodes(WORKERS[1])
    wait_until(lambda: client.get_status("night")["cycle_count"] == 0, "the first run is imported")
    assert client.run_json("component", "night", "b")[0]["component"] == "b"


def test_open_job_waits_for_the_only_worker_after_all_seeds_restart(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS) + 1) as cluster:
        wait_for_witnesses(cluster, WORKERS[:1])
        client, directory = cluster.get_client(0), tmp_path / "input"
        write_edges(directory / "first.csv", CYCLE_EDGES[:1])
        client.submit_job("night", directory, expect_files=2)
        cluster.kill_nodes(*SEEDS, WORKERS[0])
        write_edges(directory / "second.csv", CYCLE_EDGES[1:])
        cluster.start_nodes(*SEEDS)

        def is_waiting():
            status = client.get_status("night")
            assert status["state"] != "complete"
            return "too few witnesses" in (status["reason"] or "")

        wait_until(is_waiting, "the job waits for the worker")
        cluster.start_nodes(WORKERS[0])
        assert client.wait_for_job("night")["cycle_count"] == 1


def test_workers_rejoin_wiped_seeds_that_have_run_a_job(cluster, tmp_path):
    client = cluster.get_client(0)
    client.submit_job("old", write_edges(tmp_path / "old.csv", CYCLE_EDGES), wait=True)
    expected_answer = client.read_answer("old")
    cluster.kill_nodes(*WORKERS)
    delete_terms(cluster, *SEEDS)
    delete_metadata(cluster)
    for path in list(cluster.directory.glob("node-[012]/blobs/*.blob")):
        path.rename(cluster.get_data_directory(WORKERS[0]) / "blobs" / path.name)
    cluster.start_nodes(*SEEDS)
    client.submit_job("new", write_edges(tmp_path / "new.csv", [("x", "x")]), wait=True)
    cluster.spawn_nodes(*WORKERS)
    log_path = cluster.get_data_directory(WORKERS[0]) / "node.log"
    wait_until(lambda: "names cluster" in log_path.read_text(), "the worker refuses the new cluster")
    delete_terms(cluster, *WORKERS)
    cluster.start_nodes(*WORKERS)
    wait_until(lambda: len(client.run_json("jobs")["jobs"]) == 2, "the old job is imported")
    assert client.read_answer("old") == expected_answer
    assert client.get_status("latest")["job"] == "new"


def test_large_node_local_file_is_identified_by_its_whole_content(cluster):
    client, path = cluster.get_client(0), cluster.get_data_directory(WORKERS[0]) / "input.csv"
    padding = (b"x,y," + b"p" * 1019 + b"\n") * (129 << 10)  # 129 MiB
    header = b"source,target,note\na,b,p\n"
    with path.open("wb") as file:
        file.writelines([header, padding, b"b,c,p\n", padding])
    assert (
        client.submit_job("night", path.name, node_local=True, expect_files=1, wait=True)["cycle_count"] == 0
    )
    old_status = path.stat()
    with path.open("r+b") as file:
        file.seek(len(header) + len(padding))
        file.write(b"b,a")
    os.utime(path, ns=(old_status.st_atime_ns, old_status.st_mtime_ns))
    command = ["submit", path.name, "--job", "night", "--node-local", "--expect-files", 1]
    assert "has changed" in client.run(*command, expected_exit_code=2).stderr
