"""Open bugs of the metadata. journal/bugs has a file for each."""

import contextlib
import re
import subprocess

import pytest

from tests.cluster.test_known_issues import mark_known_issue
from tests.faults.metadata_faults import replace_directory, restore_disk_snapshot
from tests.faults.named_machines import run_in_sandbox
from tests.faults.test_flipped_revision import (
    advance_log_past_snapshot,
    commit_empty_entries,
    get_database_path,
)
from tests.faults.test_metadata_recovery import SEEDS, WORKERS
from tests.faults.test_replaced_nodes import (
    get_node_state,
    restore_metadata_after_replacement_without_disk_id,
)
from tests.faults.test_restore_procedure import check_rolled_back_seed_rejoins, kill_nodes, restore_twice
from tests.faults.test_restored_seed_directories import (
    complete_job_after_backup,
    complete_job_after_backup_without_directory_ids,
    make_cluster_without_directory_ids,
    restore_seeds,
    start_seeds_in_epoch,
)
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.ports import reserve_port_block
from tests.harness.program import Program, format_options
from tests.harness.waiting import wait_until


@mark_known_issue("a restore of disk snapshots cannot be told from a power loss")
def test_job_that_was_open_in_a_backup_does_not_run_again_without_its_workers(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        expected_count = complete_job_after_backup(cluster, ("b", "a"))["cycle_count"]
        write_edges(tmp_path / "input/second.csv", [("x", "y")])
        restore_seeds(cluster, restore_disk_snapshot)
        cluster.start_nodes(*SEEDS)
        assert cluster.get_client(0).wait_for_job("night")["cycle_count"] == expected_count


@mark_known_issue("a backup without directory IDs and modification times counts as an upgrade in place")
def test_name_of_a_job_that_a_backup_without_directory_ids_and_times_lacks_is_refused(tmp_path):
    with make_cluster_without_directory_ids(tmp_path) as cluster:
        status = complete_job_after_backup_without_directory_ids(cluster)
        restore_seeds(cluster, replace_directory)
        for path in cluster.directory.rglob("*"):
            path.touch()
        start_seeds_in_epoch(cluster, status["epoch"])
        cluster.get_client(0).run("submit", "--job", "night", tmp_path / "input.csv", expected_exit_code=5)


@mark_known_issue("a term file without a disk ID does not tell the replacement from the decommissioned node")
def test_restore_does_not_decommission_a_replacement_without_a_disk_id(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        restore_metadata_after_replacement_without_disk_id(cluster)
        assert get_node_state(cluster, 2) == "up"


@pytest.mark.xfail(strict=True, reason="no log file has the entries that the only usable database lacks")
@run_in_sandbox
def test_two_uncorrectable_databases_need_no_operator_after_their_logs_were_purged(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    # 150 MB fill two log files.
    commit_empty_entries(cluster, 0, 200, encoded_key="eHh4" * 250_000)
    advance_log_past_snapshot(cluster)
    first_files = [seed.get_member_directory() / f"data/member/wal/{0:016}-{0:016}.wal" for seed in seeds[:2]]
    wait_until(lambda: not any(path.exists() for path in first_files), "etcd purges the first log file")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: seeds[2].is_in_quorum() or "an operator must decide" in seeds[2].read_log(), "the start ends"
    )
    assert "an operator must decide" not in seeds[2].read_log()


@mark_known_issue("the logs of two restores with one cluster token have the same etcd cluster ID")
@run_in_sandbox
def test_comparison_discards_a_log_of_an_earlier_restore_with_the_same_cluster_token(cluster):
    seeds = cluster.start_seeds()
    job_id = restore_twice(seeds, "etcd-cluster", "etcd-cluster")
    kill_nodes(seeds)
    for seed in seeds[:-1]:
        seed.start()
    check_rolled_back_seed_rejoins(seeds[-1], job_id)


@pytest.mark.xfail(strict=False, reason="a seed accepts the first heartbeat of an address without a probe")
def test_new_coordinator_refuses_a_second_process_with_the_address_of_a_worker(tmp_path):
    with (
        NodeCluster(Program(), tmp_path / "cluster", 4) as cluster,
        contextlib.ExitStack() as resources,
    ):
        options = format_options(
            data_dir=tmp_path / "duplicate",
            seeds=",".join(map(cluster.get_address, SEEDS)),
            listen=f"0.0.0.0:{reserve_port_block(resources)}",
            advertise=cluster.get_address(3),
            credentials=cluster.credentials,
            threads=1,
            node_memory="512MiB",
        )
        command = cluster.program.get_command("node", *options)
        process = resources.enter_context(subprocess.Popen(command, env=cluster.program.get_environment()))
        resources.callback(process.kill)

        def read_log(seed):
            return (cluster.get_data_directory(seed) / "node.log").read_text()

        def get_last_epoch(seed):
            return max(map(int, re.findall(r"coordinator_started epoch=(\d+)", read_log(seed))), default=0)

        for _ in range(8):
            coordinator = max(SEEDS, key=get_last_epoch)
            cluster.kill_nodes(coordinator)
            cluster.get_client(3).run("jobs")
            cluster.start_nodes(coordinator)
            assert not re.findall(f"{cluster.get_address(3)}.*it restarted", "".join(map(read_log, SEEDS)))
