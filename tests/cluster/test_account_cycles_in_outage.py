"""`cycles --account` while the component table is unreachable."""

from tests.harness.client import parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges


def test_reachable_only_needs_no_component_table(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a"), ("c", "c")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        client = cluster.client
        client.submit_job("job", path, wait=True)
        client.run("cycles", "job", "--account", "x", "--reachable-only", expected_exit_code=4)
        cluster.stop()
        shard_paths = list(cluster.data_directory.glob("*/blobs/*components-*.blob"))
        assert shard_paths
        for shard_path in shard_paths:
            shard_path.unlink()
        cluster.start()
        client.run("cycles", "job", "--account", "a", expected_exit_code=5)
        for account, expected_cycles in [("a", [("a", "b")]), ("x", [])]:
            result = client.run(
                "cycles", "job", "--account", account, "--reachable-only", expected_exit_code=3
            )
            assert parse_cycles(result.stdout) == expected_cycles


def test_export_of_components_needs_no_segment(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        cluster.client.submit_job("job", path, wait=True)
        cluster.stop()
        for segment_path in cluster.data_directory.glob("*/blobs/*segment*.blob"):
            segment_path.unlink()
        cluster.start()
        cluster.client.run("export", "job", tmp_path / "all", expected_exit_code=5)
        manifest = cluster.client.run_json("export", "job", tmp_path / "components", "--components-only")
        assert manifest["has_components"] and (tmp_path / "components/_SUCCESS").exists()
