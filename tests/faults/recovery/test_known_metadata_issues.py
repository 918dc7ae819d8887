"""Open bugs of the metadata. journal/bugs has a file for each."""

import pytest

from tests.faults.named_machines import format_seeds, run_in_sandbox
from tests.faults.recovery.test_flipped_revision import (
    advance_log_past_snapshot,
    commit_empty_entries,
    get_database_path,
)
from tests.faults.recovery.test_metadata_recovery import read_job_log, wait_for_witness
from tests.faults.recovery.test_replaced_nodes import (
    get_node_state,
    restore_metadata_after_replacement_without_disk_id,
)
from tests.harness.graphs import write_edges
from tests.harness.known_issues import mark_known_issue
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@mark_known_issue("the list of witnesses shrinks to the last two workers, and a restart then needs both")
def test_cluster_whose_workers_stopped_in_turn_starts_without_one_of_them(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 5, seed_count=1) as cluster:
        for worker in (1, 2, 3, 4):
            wait_for_witness(cluster, 0, worker)
        for worker in (1, 2):
            address = cluster.get_address(worker).encode()
            cluster.kill_nodes(worker)
            wait_until(lambda address=address: address not in read_job_log(cluster, 0), "the list shrinks")
        cluster.kill_nodes(0, 3, 4)
        cluster.start_nodes(0, 1, 2, 3)
        cluster.get_client(0).submit_job("night", write_edges(tmp_path / "input.csv", [("a", "a")]))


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


@mark_known_issue("a seed accepts the first heartbeat of an address without a probe")
@run_in_sandbox
def test_new_coordinator_refuses_a_second_process_with_the_address_of_a_worker(cluster):
    [seed] = cluster.start_seeds([0])
    # The worker answers probes, but its seed's name leads to an idle machine. So it sends no heartbeat.
    cluster.write_hosts([1], node0=3)
    worker = cluster.start_node(1, seeds=format_seeds([0]), advertise="node1")
    wait_until(lambda: "node_started" in worker.read_log(), "the worker listens")
    duplicate = cluster.start_node(2, seeds=format_seeds([0]), advertise="node1")
    wait_until(
        lambda: "node_up node=node1" in seed.read_log() or "leads to another process" in duplicate.read_log(),
        "the seed accepts or refuses the duplicate",
    )
    assert "node_up node=node1" not in seed.read_log()
