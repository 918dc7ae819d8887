"""deploy/roundtrip.service does not restart a node after exit code 2, so a held lock must not give it."""

from tests.harness.node_cluster import NodeCluster
from tests.harness.program import format_options


def test_node_exits_as_unavailable_while_its_directory_is_locked(program, tmp_path):
    with NodeCluster(program, tmp_path / "cluster", node_count=3, seed_count=1) as cluster:
        # The second process takes this node's port, so that only the lock prevents its start.
        cluster.kill_nodes(2)
        options = format_options(
            data_dir=cluster.get_data_directory(1),
            seeds=cluster.get_address(0),
            listen=cluster.get_address(2),
            credentials=cluster.credentials,
            threads=1,
        )
        result = program.run("node", *options, expected_exit_code=5)
        assert str(cluster.get_data_directory(1)) in result.stderr and "in use" in result.stderr
