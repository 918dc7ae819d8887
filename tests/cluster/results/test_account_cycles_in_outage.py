"""`cycles --account` while the component table is unreachable."""

from tests.harness.client import parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges


def destroy_blobs(cluster, input_path, pattern):
    """The input and the stored graph are deleted too, because the cluster would recompute the blobs."""
    cluster.stop()
    blob_paths = list(cluster.data_directory.glob(f"*/blobs/{pattern}.blob"))
    assert blob_paths
    for path in (input_path, *blob_paths, *cluster.data_directory.glob("*/blobs/*piece-*.blob")):
        path.unlink()
    cluster.start()


def test_reachable_only_needs_no_component_table(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a"), ("c", "c")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        client = cluster.client
        client.submit_job("job", path, wait=True)
        client.run("cycles", "job", "--account", "x", "--reachable-only", expected_exit_code=4)
        destroy_blobs(cluster, path, "*components-*")
        client.run("cycles", "job", "--account", "a", expected_exit_code=5)
        for account, expected_cycles in [("a", [("a", "b")]), ("x", [])]:
            result = client.run(
                "cycles", "job", "--account", account, "--reachable-only", expected_exit_code=3
            )
            assert parse_cycles(result.stdout) == expected_cycles


def test_reachable_only_refuses_an_id_that_may_be_either_of_two_accounts(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("1.000,00", "5"), ("5", "1.000,00"), ("1", "1")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        cluster.client.submit_job("job", path, wait=True, ids="normalized", decimal_separator=".")
        destroy_blobs(cluster, path, "*components-*")
        command = ("cycles", "job", "--reachable-only", "--account")
        cluster.client.run(*command, "1.000", expected_exit_code=5)
        for account, expected_cycles in [("1.0", [("1",)]), ("1.000,00", [("5", "1.000")])]:
            result = cluster.client.run(*command, account, expected_exit_code=3)
            assert parse_cycles(result.stdout) == expected_cycles


def test_export_of_components_needs_no_segment(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        cluster.client.submit_job("job", path, wait=True)
        destroy_blobs(cluster, path, "*segment*")
        cluster.client.run("export", "job", tmp_path / "all", expected_exit_code=5)
        manifest = cluster.client.run_json("export", "job", tmp_path / "components", "--components-only")
        assert manifest["has_components"] and (tmp_path / "components/_SUCCESS").exists()
