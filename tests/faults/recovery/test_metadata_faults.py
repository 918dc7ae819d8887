"""Damaged, misplaced, restored and wiped metadata is never served."""

import contextlib
import json
import shutil
import subprocess
import time

import pytest

from tests.cluster.jobs import draw_sample_edges
from tests.faults.metadata_faults import (
    DATABASE_FIELDS,
    REVISION_FIELDS,
    find_member_directory,
    flip_database_field,
    replace_directory,
)
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program, format_options
from tests.harness.waiting import wait_until

SEEDS = (0, 1, 2)
WORKERS = (3, 4)
TIMEOUT_SECONDS = 60
# etcd writes its database every 0.1 s.
DATABASE_FLUSH_SECONDS = 1


@pytest.fixture
def cluster(tmp_path):
    """A cluster with the complete job `first`, whose input is deleted."""
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        run_job(cluster, "first")
        yield cluster
    # etcd preallocates 128 MB for each log.
    for log_directory in list(tmp_path.rglob("wal")):
        shutil.rmtree(log_directory)


def run_job(cluster, job):
    path = cluster.directory / f"{job}.csv"
    write_edges(path, draw_sample_edges())
    status = cluster.get_client(0).submit_job(job, path, wait=True)
    assert status["state"] == "complete"
    path.unlink()


def read_log(cluster, index):
    return (cluster.get_data_directory(index) / "node.log").read_text()


def get_epoch(cluster):
    return cluster.get_client(WORKERS[0]).run_json("cluster", "status")["epoch"]


def is_healthy(cluster, index):
    with contextlib.suppress(ConnectionError), cluster.connect_api(index, None) as api:
        return api.send_request("GET", "/health").status == 200
    return False


def restart_nodes(cluster, *indices):
    cluster.kill_nodes(*indices)
    cluster.start_nodes(*indices)


def has_same_entries(cluster, *seeds):
    """Whether the seeds' members return the same keys, values and revisions at a recent revision."""

    def read_entries(seed, revision):
        host, port = cluster.get_address(seed).rsplit(":", 1)
        options = format_options(
            endpoints=f"https://{host}:{int(port) + 2}",
            cacert=cluster.credentials / "ca.pem",
            cert=cluster.credentials / "node.pem",
            key=cluster.credentials / "node-key.pem",
            rev=revision,
            write_out="json",
        )
        return json.loads(subprocess.check_output(["etcdctl", *options, "get", "--prefix", "roundtrip/"]))

    with contextlib.suppress(subprocess.CalledProcessError):
        revision = read_entries(seeds[0], 0)["header"]["revision"]
        first, second = (read_entries(seed, revision)["kvs"] for seed in seeds)
        return first == second
    return False


def require_repair(cluster, damage_member, is_overwritten_by_election=False, is_correctable=False):
    client = cluster.get_client(WORKERS[0])
    expected, status = client.read_answer("first"), client.run_json("cluster", "status")
    failed_node = int(status["coordinator"] == cluster.get_address(0))
    time.sleep(DATABASE_FLUSH_SECONDS)
    cluster.kill_nodes(failed_node)
    member_directory = find_member_directory(cluster.get_data_directory(failed_node))
    damage_member(member_directory)
    cluster.spawn_nodes(failed_node)

    def is_repaired():
        is_discarded = (member_directory / "data.discarded").exists()
        is_corrected = "database_repaired" in read_log(cluster, failed_node)
        assert is_correctable or not is_corrected, "only a revision can be corrected in place"
        # A correction in place must restore every value and revision.
        if is_corrected and not is_discarded:
            return has_same_entries(cluster, failed_node, 1 - failed_node)
        return is_discarded or (is_overwritten_by_election and get_epoch(cluster) > status["epoch"])

    wait_until(is_repaired, "the damaged data is gone", TIMEOUT_SECONDS)
    restart_nodes(cluster, 1 - failed_node)
    run_job(cluster, "second")
    assert client.read_answer("first") == expected


@pytest.mark.parametrize("field", DATABASE_FIELDS)
def test_member_with_a_flipped_bit_is_refilled(cluster, field):
    require_repair(
        cluster,
        lambda directory: flip_database_field(directory, field),
        field.startswith("term"),
        field in REVISION_FIELDS,
    )


@pytest.mark.parametrize("subdirectory", ["data", "."])
def test_member_with_the_data_of_another_member_is_refilled(cluster, tmp_path, subdirectory):
    cluster.kill_nodes(2)
    replace_directory(find_member_directory(cluster.get_data_directory(2)) / subdirectory, tmp_path / "copy")
    cluster.start_nodes(2)
    require_repair(cluster, lambda directory: replace_directory(tmp_path / "copy", directory / subdirectory))


def require_stop_until_override(cluster, lost_epoch):
    def count_refusals():
        return sum(read_log(cluster, seed).count("metadata_rolled_back") for seed in SEEDS)

    # Each start holds an election, so the epoch passes `lost_epoch`.
    for _ in range(3):
        cluster.kill_nodes(*SEEDS)
        old_count = count_refusals()
        cluster.spawn_nodes(*SEEDS)
        wait_until(lambda count=old_count: count_refusals() > count, "the seeds refuse", TIMEOUT_SECONDS)
        wait_until(lambda: not any(is_healthy(cluster, index) for index in SEEDS + WORKERS), "no node serves")

    (find_member_directory(cluster.get_data_directory(1)) / "accept-data-loss").touch()
    require_service(cluster, lost_epoch)


def require_service(cluster, lost_epoch):
    wait_until(
        lambda: all(is_healthy(cluster, index) for index in SEEDS + WORKERS), "all serve", TIMEOUT_SECONDS
    )
    assert get_epoch(cluster) > lost_epoch
    restart_nodes(cluster, *SEEDS, *WORKERS)
    run_job(cluster, "second")


def restore_old_seeds(cluster, tmp_path):
    """Leave the seeds stopped, three epochs behind the workers, and return the workers' epoch."""
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed), tmp_path / f"snapshot-{seed}")
    for _ in range(3):
        restart_nodes(cluster, *SEEDS)
    restart_nodes(cluster, *WORKERS)
    lost_epoch = get_epoch(cluster)
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(tmp_path / f"snapshot-{seed}", cluster.get_data_directory(seed))
    return lost_epoch


def test_restored_seeds_stop_until_the_override(cluster, tmp_path):
    require_stop_until_override(cluster, restore_old_seeds(cluster, tmp_path))


def test_one_override_on_a_lagging_seed_passes_the_epoch_of_the_workers(cluster, tmp_path):
    lost_epoch = restore_old_seeds(cluster, tmp_path)
    (find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss").touch()
    for seed in SEEDS[1:]:
        shutil.rmtree(cluster.get_data_directory(seed))
    cluster.spawn_nodes(*SEEDS)
    require_service(cluster, lost_epoch)


@pytest.mark.parametrize("subdirectory", ["metadata", "."])
def test_wiped_seeds_stop_until_the_override(cluster, subdirectory):
    client = cluster.get_client(0)
    expected, lost_epoch = client.read_answer("first"), get_epoch(cluster)
    wait_until(lambda: list(cluster.directory.glob("*/blobs/*manifest*.blob")), "the manifest is stored")
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        shutil.rmtree(cluster.get_data_directory(seed) / subdirectory)
        cluster.get_data_directory(seed).mkdir(exist_ok=True)
        (cluster.get_data_directory(seed) / "node.log").touch()
    require_stop_until_override(cluster, lost_epoch)
    if subdirectory == "metadata":
        wait_until(lambda: "first" in client.run("jobs").stdout, "the job is imported", TIMEOUT_SECONDS)
        assert client.read_answer("first") == expected


def test_node_with_an_unreadable_term_rejoins_its_cluster(cluster):
    cluster.kill_nodes(3)
    path = cluster.get_data_directory(3) / "term"
    path.write_bytes(b"damaged")
    cluster.start_nodes(3)
    wait_until(lambda: path.read_bytes().startswith(b"RTTERM"), "the file is rewritten")


@pytest.mark.parametrize(("is_term_damaged", "reason"), [(True, "is unreadable"), (False, "names cluster")])
def test_node_of_another_cluster_is_refused_and_stops_nothing(cluster, tmp_path, is_term_damaged, reason):
    with NodeCluster(cluster.program, tmp_path / "other", len(SEEDS)) as other:
        run_job(other, "foreign")
        wait_until(lambda: list(other.directory.glob("node-0/blobs/*manifest*.blob")), "a manifest is stored")
    directory = cluster.get_data_directory(len(cluster.peer_ports))
    other.get_data_directory(0).rename(directory)
    if is_term_damaged:
        (directory / "term").write_bytes(bytes(32))
    index = cluster.add_node(cluster.credentials)
    wait_until(lambda: reason in read_log(cluster, index), "the node logs the refusal", TIMEOUT_SECONDS)
    assert not is_healthy(cluster, index)
    cluster.get_client(0).run("status", "foreign", expected_exit_code=4)
