"""The pings of one cluster do not stop another cluster that has the same credentials."""

import shutil
import subprocess

from tests.faults.named_machines import PEER_PORT, format_seeds, run_in_sandbox
from tests.faults.network import get_host
from tests.faults.recovery.test_seed_backups import generate_token_option
from tests.harness.etcd_server import EtcdServer
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


@run_in_sandbox
def test_address_of_a_lost_worker_becomes_a_seed_of_a_new_cluster(cluster):
    former_seeds = cluster.start_seeds()
    node = cluster.start_node(3, advertise="node3")
    former_seeds[0].wait_for_nodes(4)
    node.kill()
    shutil.rmtree(node.data_directory)
    node.options = {"seeds": format_seeds([3, 4, 5])}
    node.start()

    def is_node_pinged():
        condition = f"sport = :{PEER_PORT} and not dst {get_host(3)}"
        connections = subprocess.check_output([*cluster.prefixes[3], "ss", "-Htn", condition])
        return connections or any("other --seeds" in seed.read_log() for seed in former_seeds)

    wait_until(is_node_pinged, "the former cluster pings the node")
    seeds = [node, *(cluster.start_node(machine, **node.options) for machine in (4, 5))]

    def is_cluster_ready():
        assert not any("metadata_rolled_back" in seed.read_log() for seed in seeds)
        return node.is_healthy()

    wait_until(is_cluster_ready, "the new cluster has a coordinator")
    node.run_job("job")


def test_restored_copy_of_an_external_etcd_does_not_stop_the_original(tmp_path):
    path, backup_path = write_edges(tmp_path / "input.csv", [("a", "a")]), tmp_path / "backup.db"
    with (
        EtcdServer(tmp_path / "etcd") as etcd,
        EtcdServer(tmp_path / "restored-etcd") as restored_etcd,
        NodeCluster(Program(), tmp_path / "original", 3, seed_count=1, etcd_endpoints=etcd.url) as original,
    ):
        client = original.get_client(1)
        client.submit_job("before", path, wait=True)
        subprocess.run(["etcdctl", "--endpoints", etcd.url, "snapshot", "save", backup_path], check=True)
        restored_etcd.kill()
        shutil.rmtree(restored_path := tmp_path / "restored-etcd/data")
        subprocess.run(
            [
                "etcdctl",
                "snapshot",
                "restore",
                backup_path,
                "--data-dir",
                restored_path,
                generate_token_option(),
            ],
            check=True,
        )
        restored_etcd.start()
        shutil.copytree(original.credentials, tmp_path / "copy/credentials")
        with NodeCluster(
            Program(), tmp_path / "copy", 1, seed_count=1, etcd_endpoints=restored_etcd.url
        ) as copy:
            # This pings the original's nodes, which the restored metadata lists, with a higher epoch.
            assert len(copy.get_client(0).run_json("cluster", "status")["nodes"]) == 4
        assert client.submit_job("after", path, wait=True)["cycle_count"] == 1
