"""Open bugs of the metadata. journal/bugs has a file for each."""

from tests.cluster.test_known_issues import mark_known_issue
from tests.faults.metadata_faults import restore_disk_snapshot
from tests.faults.test_metadata_recovery import SEEDS, WORKERS
from tests.faults.test_restored_seed_directories import complete_job_after_backup, restore_seeds
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program


@mark_known_issue("a restore of disk snapshots cannot be told from a power loss")
def test_job_that_was_open_in_a_backup_does_not_run_again_without_its_workers(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", len(SEEDS + WORKERS)) as cluster:
        expected_count = complete_job_after_backup(cluster, ("b", "a"))["cycle_count"]
        write_edges(tmp_path / "input/second.csv", [("x", "y")])
        restore_seeds(cluster, restore_disk_snapshot)
        cluster.start_nodes(*SEEDS)
        assert cluster.get_client(0).wait_for_job("night")["cycle_count"] == expected_count
