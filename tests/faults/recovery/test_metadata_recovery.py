"""A complete job keeps its answer when most seeds have the same damage, and when the seeds are restored."""

import itertools
import re
import shutil
import time

import pytest

from tests.cluster.jobs import draw_sample_edges
from tests.faults.metadata_faults import find_member_directory, find_pattern_bits, replace_directory
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until

SEEDS = (0, 1, 2)
WORKERS = (3, 4)
TIMEOUT_SECONDS = 90
# etcd writes its database every 0.1 s.
DATABASE_FLUSH_SECONDS = 1
BLOB_PART_BYTES = 2 << 20
# Over two pages of a job log.
DELETION_COUNT = 4200

# The pattern's group is the byte to change in every stored version.
PATTERN_AND_BIT_BY_FIELD = {
    # The tag of submitted_unix_ms becomes that of is_deleted.
    "record_tag": (rb"\x48[\x80-\xff]{5}.\x50[\x80-\xff]{5}.(\x58)", 6),
    "record_key": (rb"(r)oundtrip/jobs/[0-9a-f]{16}/record", 0),
    "task_key": (rb"/data/(t)ask/0{16}", 0),
    "node_address": (rb"roundtrip/nodes/.{20,50}?\n.(1)27\.", 1),
}


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        wait_for_witnesses(cluster, WORKERS)
        yield cluster


def read_seed_logs(cluster):
    return "".join((cluster.get_data_directory(seed) / "node.log").read_text() for seed in SEEDS)


def read_job_log(cluster, node):
    path = cluster.get_data_directory(node) / "job-log"
    return path.read_bytes() if path.exists() else b""


def wait_for_witness(cluster, node, witness):
    address = cluster.get_address(witness)
    wait_until(
        lambda: address.encode() in read_job_log(cluster, node), f"node {node} logs the witness {address}"
    )


def wait_for_witnesses(cluster, workers):
    """A worker is ready before it is a witness, and a restored backup awaits only its own witnesses."""
    for seed, worker in itertools.product(cluster.seed_indices, workers):
        wait_for_witness(cluster, seed, worker)


def write_deletions_of_an_earlier_release(cluster, node):
    logged_ids = "".join(f"{index:016x}\n" for index in range(DELETION_COUNT))
    path = cluster.get_data_directory(node) / "deleted-jobs"
    path.write_text(f"roundtrip deleted jobs, version 1\n{logged_ids}")


def list_manifest_paths(cluster):
    return list(cluster.directory.glob("*/blobs/*manifest*.blob"))


def apply_override(cluster):
    (find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss").touch()


@pytest.mark.parametrize("field", PATTERN_AND_BIT_BY_FIELD)
def test_damage_that_two_seeds_share_changes_no_answer(cluster, tmp_path, field):
    """A Raft snapshot from a damaged leader has this effect."""
    client = cluster.get_client(WORKERS[0])
    client.submit_job("night", write_edges(tmp_path / "input.csv", draw_sample_edges()), wait=True)
    (tmp_path / "input.csv").unlink()
    expected_answer = client.read_answer("night")
    time.sleep(DATABASE_FLUSH_SECONDS)
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS[1:]:
        path = find_member_directory(cluster.get_data_directory(seed)) / "data/member/snap/db"
        content = bytearray(path.read_bytes())
        bits = find_pattern_bits(bytes(content), *PATTERN_AND_BIT_BY_FIELD[field])
        assert bits
        for offset, bit in bits:
            content[offset] ^= 1 << bit
        path.write_bytes(content)
    cluster.start_nodes(*SEEDS)
    assert client.read_answer("night") == expected_answer
    assert len(client.run_json("cluster", "status")["nodes"]) == len(SEEDS + WORKERS)
    assert not re.search("job_imported|job_deleted", read_seed_logs(cluster))
    assert not (find_member_directory(cluster.get_data_directory(0)) / "data.discarded").exists()


def test_restored_seeds_wait_for_the_workers_that_have_the_manifest(cluster, tmp_path):
    client, directory = cluster.get_client(0), tmp_path / "input"
    write_edges(directory / "first.csv", [("a", "b")])
    client.submit_job("night", directory, expect_files=2)
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed) / "metadata", tmp_path / f"snapshot-{seed}")
    cluster.start_nodes(*SEEDS)
    write_edges(tmp_path / "second.csv", [("b", "a")]).rename(directory / "second.csv")
    client.wait_for_job("night")
    expected_answer = client.read_answer("night")

    cluster.kill_nodes(*SEEDS, *WORKERS)
    write_edges(directory / "second.csv", [("x", "y")])
    for path in list_manifest_paths(cluster):
        path.rename(cluster.get_data_directory(WORKERS[0]) / "blobs" / path.name)
    for seed in SEEDS:
        replace_directory(tmp_path / f"snapshot-{seed}", cluster.get_data_directory(seed) / "metadata")
    apply_override(cluster)
    cluster.start_nodes(*SEEDS)

    def are_workers_awaited():
        status = client.get_status("night")
        assert status["state"] != "complete", "the job ran again"
        return "may have been restored" in (status.get("reason") or "")

    wait_until(are_workers_awaited, "the job waits for the workers", TIMEOUT_SECONDS)
    cluster.start_nodes(*WORKERS)
    client.wait_for_job("night")
    assert client.read_answer("night") == expected_answer


@pytest.mark.parametrize("restored_path", ["metadata", "."], ids=["metadata", "data_directory"])
def test_logged_completion_stalls_the_job_until_an_unlisted_node_has_its_manifest(
    cluster, tmp_path, restored_path
):
    client, directory = cluster.get_client(0), tmp_path / "input"
    write_edges(directory / "first.csv", [("a", "b")])
    client.submit_job("night", directory, expect_files=2)
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed) / restored_path, tmp_path / f"snapshot-{seed}")
    cluster.start_nodes(*SEEDS)
    new_worker = cluster.add_node(cluster.credentials)
    write_edges(tmp_path / "second.csv", [("b", "a")]).rename(directory / "second.csv")
    client.wait_for_job("night")
    expected_answer = client.read_answer("night")
    nodes = (*SEEDS, *WORKERS, new_worker)
    wait_until(
        lambda: all(b"night" in read_job_log(cluster, node) for node in nodes), "the nodes log the completion"
    )

    cluster.kill_nodes(*nodes)
    write_edges(directory / "second.csv", [("x", "y")])
    for path in list_manifest_paths(cluster):
        path.rename(cluster.get_data_directory(new_worker) / "blobs" / path.name)
    for seed in SEEDS:
        # The seeds may hold every copy of a blob, which the restore of their data directories would destroy.
        for path in cluster.get_data_directory(seed).glob("blobs/*.blob"):
            shutil.copy(path, cluster.get_data_directory(WORKERS[0]) / "blobs")
        replace_directory(tmp_path / f"snapshot-{seed}", cluster.get_data_directory(seed) / restored_path)
    apply_override(cluster)
    cluster.start_nodes(*SEEDS, *WORKERS)

    def is_completion_awaited():
        status = client.get_status("night")
        assert status["state"] != "complete", "the job ran again"
        return "lost the completion" in (status.get("reason") or "")

    wait_until(is_completion_awaited, "the job waits for its manifest", TIMEOUT_SECONDS)
    cluster.start_nodes(new_worker)
    client.wait_for_job("night")
    assert client.read_answer("night") == expected_answer


def test_restore_does_not_undo_a_deletion_that_many_others_followed(cluster, tmp_path):
    client = cluster.get_client(0)
    client.submit_job("night", write_edges(tmp_path / "input.csv", [("a", "a")]), wait=True)
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(cluster.get_data_directory(seed), tmp_path / f"snapshot-{seed}")
    cluster.start_nodes(*SEEDS)
    client.run("delete", "night")
    cluster.kill_nodes(*WORKERS)
    for worker in WORKERS:
        write_deletions_of_an_earlier_release(cluster, worker)
    cluster.start_nodes(*WORKERS)
    client.submit_job("later", tmp_path / "input.csv", wait=True)
    client.run("delete", "later")

    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        replace_directory(tmp_path / f"snapshot-{seed}", cluster.get_data_directory(seed))
    apply_override(cluster)
    cluster.start_nodes(*SEEDS)
    assert client.run_json("jobs")["jobs"] == []


def test_node_with_a_full_page_of_deletions_receives_one_that_it_missed(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        cluster.kill_nodes(2)
        client = cluster.get_client(0)
        input_path = write_edges(tmp_path / "input.csv", [("a", "a")])
        job_id = client.submit_job("night", input_path, wait=True)["job_id"]
        client.run("delete", "night")
        # The name is free only after the coordinator has stopped sending the deletion to all nodes.
        client.submit_job("night", input_path, wait=True)
        write_deletions_of_an_earlier_release(cluster, 2)
        cluster.start_nodes(2)
        wait_until(lambda: job_id.encode() in read_job_log(cluster, 2), "node 2 logs the deletion")


def test_manifest_of_several_parts_rebuilds_its_job(cluster, tmp_path):
    client, directory = cluster.get_client(0), tmp_path.joinpath("input", *["d" * 250] * 12)
    file_count = 2000
    for index in range(file_count):
        write_edges(directory / f"{index}.csv", [(f"a{index}", f"a{index ^ 1}")])
    assert client.submit_job("night", directory, wait=True)["cycle_count"] == file_count // 2
    expected_answer = client.read_answer("night")
    assert max(path.stat().st_size for path in list_manifest_paths(cluster)) > 2 * BLOB_PART_BYTES
    cluster.kill_nodes(*SEEDS)
    for seed in SEEDS:
        shutil.rmtree(cluster.get_data_directory(seed) / "metadata")
    cluster.spawn_nodes(*SEEDS)
    wait_until(lambda: "metadata_rolled_back" in read_seed_logs(cluster), "the seeds refuse", TIMEOUT_SECONDS)
    apply_override(cluster)
    wait_until(lambda: "job_imported" in read_seed_logs(cluster), "the job is imported", TIMEOUT_SECONDS)
    assert client.read_answer("night") == expected_answer
