"""Open bugs of the metadata. journal/bugs has a file for each."""

import contextlib

import pytest

from tests.cluster.test_known_issues import mark_known_issue
from tests.faults.metadata_faults import find_member_directory, replace_directory
from tests.faults.named_machines import run_in_sandbox
from tests.faults.test_flipped_revision import get_database_path
from tests.faults.test_metadata_recovery import SEEDS, WORKERS
from tests.faults.test_seed_backups import submit_waiting_job
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@pytest.mark.xfail(strict=True, reason="a member without a database cannot send its log")
@run_in_sandbox
def test_two_uncorrectable_databases_beside_a_lagging_member_need_no_operator(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    job_id = submit_waiting_job(seeds[0], "job")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: seeds[2].is_in_quorum() or "an operator must decide" in seeds[2].read_log(), "the start ends"
    )
    assert seeds[2].try_get_json("/v1/jobs/job").get("job_id") == job_id


@mark_known_issue("a restore of whole data directories cannot be told from a power loss")
def test_job_that_was_open_in_a_backup_does_not_run_again_without_its_workers(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        client, directory = cluster.get_client(0), tmp_path / "input"
        write_edges(directory / "first.csv", [("a", "b")])
        client.submit_job("night", directory, expect_files=2)
        cluster.kill_nodes(*SEEDS)
        for seed in SEEDS:
            replace_directory(cluster.get_data_directory(seed), tmp_path / f"backup-{seed}")
        cluster.start_nodes(*SEEDS)
        write_edges(tmp_path / "second.csv", [("b", "a")]).rename(directory / "second.csv")
        expected_count = client.wait_for_job("night")["cycle_count"]

        cluster.kill_nodes(*SEEDS, *WORKERS)
        write_edges(directory / "second.csv", [("x", "y")])
        for seed in SEEDS:
            replace_directory(tmp_path / f"backup-{seed}", cluster.get_data_directory(seed))
        cluster.start_nodes(*SEEDS)
        assert client.wait_for_job("night")["cycle_count"] == expected_count


# Not strict: the two runs need not have the same commits.
@pytest.mark.xfail(
    strict=False, reason="only the restored metadata knew that the collected manifest had the same result"
)
def test_second_restore_of_a_job_with_two_equal_runs_awaits_no_manifest(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        client, directory = cluster.get_client(0), tmp_path / "input"
        write_edges(directory / "first.csv", [("a", "b")])
        client.submit_job("night", directory, expect_files=2)
        cluster.kill_nodes(*SEEDS)
        for seed in SEEDS:
            replace_directory(cluster.get_data_directory(seed), tmp_path / f"backup-{seed}")
        cluster.start_nodes(*SEEDS)
        write_edges(tmp_path / "second.csv", [("b", "c")]).rename(directory / "second.csv")
        client.wait_for_job("night")

        cluster.kill_nodes(*SEEDS, *WORKERS)
        blob_directory = cluster.get_data_directory(WORKERS[0]) / "blobs"
        manifests = list(cluster.directory.glob("*/blobs/*manifest*.blob"))
        first_manifests = [path.replace(blob_directory / path.name) for path in manifests]
        for seed in SEEDS:
            replace_directory(tmp_path / f"backup-{seed}", cluster.get_data_directory(seed))
        cluster.start_nodes(*SEEDS)
        client.wait_for_job("night")
        cluster.start_nodes(*WORKERS)
        wait_until(
            lambda: not any(path.exists() for path in first_manifests), "the first manifest is collected"
        )

        cluster.kill_nodes(*SEEDS, *WORKERS)
        for seed in SEEDS:
            replace_directory(
                tmp_path / f"backup-{seed}/metadata", cluster.get_data_directory(seed) / "metadata"
            )
        (find_member_directory(cluster.get_data_directory(0)) / "accept-data-loss").touch()
        cluster.start_nodes(*SEEDS, *WORKERS)
        client.wait_for_job("night")

        def is_replicated():
            return client.run_json("cluster", "status")["under_replicated_blob_count"] == 0

        with contextlib.suppress(TimeoutError):
            wait_until(is_replicated, "all copies exist", timeout_seconds=15)
        assert is_replicated()
