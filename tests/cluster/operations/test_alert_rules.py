"""Evaluates deploy/alerts.yml with Prometheus's promtool, on the metrics of real clusters."""

import shutil
import subprocess

import pytest
import yaml

from tests.harness.api import REQUEST_ERRORS
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT
from tests.harness.waiting import wait_until


@pytest.fixture(scope="module")
def check_alerts(tmp_path_factory):
    """Asserts which alerts fire once `metrics` have stayed the same for `minutes`."""
    promtool = shutil.which("promtool")
    directory = tmp_path_factory.mktemp("alerts")
    if not promtool:
        script = REPOSITORY_ROOT / "scripts/unpack_debian_package.sh"
        promtool = (
            subprocess.check_output([script, "prometheus"], cwd=directory, text=True).strip() + "/promtool"
        )

    def check(metrics, minutes, expected_alerts):
        samples = [line.rsplit(" ", 1) for line in metrics.splitlines() if line.startswith("roundtrip_")]
        query = {
            "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{minutes}m",
            "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts],
        }
        series = [{"series": name, "values": f"{value}+0x{minutes}"} for name, value in samples]
        test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
        path = directory / "test.yml"
        path.write_text(
            yaml.dump({"rule_files": [str(REPOSITORY_ROOT / "deploy/alerts.yml")], "tests": [test]})
        )
        result = subprocess.run(
            [promtool, "test", "rules", path], capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, result.stdout + result.stderr

    return check


def wait_for_metrics(cluster, is_expected):
    def read_metrics():
        try:
            with cluster.connect_api(cluster.find_coordinator()) as api:
                metrics = api.send_request("GET", "/metrics").body.decode()
        except REQUEST_ERRORS:
            return None
        return metrics if "roundtrip_cluster_epoch" in metrics and is_expected(metrics) else None

    return wait_until(read_metrics, "the coordinator's metrics have the expected values")


def test_alerts_are_silent_in_a_normal_night_and_fire_for_each_fault(program, tmp_path, check_alerts):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="256MiB") as cluster:
        cluster.client.submit_job("night", path, wait=True)
        metrics = wait_for_metrics(cluster, lambda text: "cluster_under_replicated_blobs 0\n" in text)
        check_alerts(metrics, 90, [])

        cluster.client.submit_job("waiting", tmp_path / "absent.csv", node_local=True, expect_files=1)
        check_alerts(
            wait_for_metrics(cluster, lambda text: 'state="stalled"' in text), 10, ["RoundtripJobStalled"]
        )
        cluster.client.run("cancel", "waiting")

        seed = next(node for node in cluster.list_nodes() if not node.is_coordinator)
        seed.kill()
        metrics = wait_for_metrics(cluster, lambda text: f'cluster_seed_up{{node="{seed.id}"}} 0' in text)
        check_alerts(metrics, 10, ["RoundtripSeedOut"])
    check_alerts("roundtrip_node_ready 0", 10, ["RoundtripNoCoordinator"])


def test_alert_fires_for_blobs_with_one_copy(program, tmp_path, check_alerts):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="256MiB") as cluster:
        cluster.client.submit_job("night", path, wait=True)
        wait_for_metrics(cluster, lambda text: "cluster_single_copy_blobs 0\n" in text)
        # The other node has two of the three etcd members.
        node = next(node for node in cluster.list_nodes() if node.data_directory.name == "node-1")
        node.kill()
        seed_sample = f'cluster_seed_up{{node="{node.id}"}} 0'
        metrics = wait_for_metrics(
            cluster, lambda text: seed_sample in text and "cluster_single_copy_blobs 0\n" not in text
        )
        check_alerts(metrics, 10, ["RoundtripSeedOut", "RoundtripSingleCopyBlobs"])
