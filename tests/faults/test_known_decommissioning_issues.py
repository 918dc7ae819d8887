"""Open bugs of decommissioning. journal/bugs has a file for each."""

import shutil

from tests.cluster.test_known_issues import mark_known_issue
from tests.faults.metadata_faults import replace_directory
from tests.faults.test_metadata_recovery import apply_override
from tests.faults.test_replaced_nodes import get_node_state, replace_and_restart_node
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@mark_known_issue("a record that was made from a manifest describes no disk")
def test_restore_after_a_metadata_loss_does_not_decommission_a_replacement(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1) as cluster:
        client, metadata_directory = cluster.get_client(0), cluster.get_data_directory(0) / "metadata"
        cluster.kill_nodes(1)
        client.submit_job("night", write_edges(tmp_path / "input.csv", [("a", "a")]), wait=True)
        cluster.start_nodes(1)
        cluster.kill_nodes(2)
        cluster.kill_nodes(0, 1)
        shutil.rmtree(metadata_directory)
        cluster.spawn_nodes(0, 1)
        log_path = cluster.get_data_directory(0) / "node.log"
        wait_until(lambda: "metadata_rolled_back" in log_path.read_text(), "the seed reports the loss")
        apply_override(cluster)
        wait_until(lambda: "job_imported" in log_path.read_text(), "the job is imported")
        client.run("cluster", "decommission", cluster.get_address(2), "--wait")
        cluster.kill_nodes(0, 1)
        replace_directory(metadata_directory, tmp_path / "backup")
        cluster.start_nodes(0, 1)
        replace_and_restart_node(cluster, 2)
        assert get_node_state(cluster, 2) == "up"
        cluster.kill_nodes(0, 1, 2)
        replace_directory(tmp_path / "backup", metadata_directory)
        cluster.start_nodes(0, 1, 2)
        assert get_node_state(cluster, 2) == "up", "after the restore"
