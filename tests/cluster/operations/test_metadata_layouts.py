"""The alternatives to three seeds that supervise etcd: five seeds, and an external etcd."""

import re
import shutil
from collections import Counter

import pytest

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.cluster import list_nodes
from tests.harness.etcd_server import EtcdServer
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.sanitized


def find_coordinator_index(cluster, client):
    address = client.run_json("cluster", "status")["coordinator"]
    return cluster.peer_ports.index(int(address.rpartition(":")[2]))


def is_in_quorum(cluster, index):
    log = (cluster.get_data_directory(index) / "node.log").read_text()
    return re.findall(r"metadata.member_status .* wait_reason=(.*)", log)[-1:] == ['""']


def wait_for_three_copies(cluster):
    def has_three_copies():
        paths = cluster.directory.glob("*/blobs/*.blob")
        counts = Counter(path.name for path in paths if re.search("segment|components", path.name))
        return counts and min(counts.values()) >= 3

    wait_until(has_three_copies, "every result has three copies, and so survives the loss of two nodes")


def send_submission(cluster, index, job, path):
    """Return the HTTP status. Unlike the command line, this makes a single attempt."""
    with cluster.connect_api(index, (cluster.credentials / "operator-token").read_text().strip()) as api:
        return api.send_request("PUT", f"/v1/jobs/{job}", {"inputs": [str(path)]}).status


def test_five_seeds_tolerate_the_loss_of_two_but_not_of_three(program, tmp_path):
    worker_index, edges = 5, draw_sample_edges()
    with NodeCluster(program, tmp_path / "cluster", node_count=6, seed_count=5) as cluster:
        client = cluster.get_client(worker_index)
        jobs = JobRunner(client, tmp_path)
        seed_addresses = {node.id for node in list_nodes(client) if node.is_metadata_member}
        assert seed_addresses == set(map(cluster.get_address, range(5)))
        wait_until(lambda: all(is_in_quorum(cluster, index) for index in range(5)), "all five are admitted")
        first_job = jobs.check_graph(edges, partitions=2)["job"]
        wait_for_three_copies(cluster)

        coordinator_index = find_coordinator_index(cluster, client)
        lost_indices = [coordinator_index, (coordinator_index + 1) % 5]
        cluster.kill_nodes(*lost_indices)
        second_job = jobs.check_graph(edges, partitions=2)["job"]
        jobs.check_result(client.get_status(first_job), edges)

        # Two replacement machines with empty disks. Each then belongs to the only possible quorum.
        for index in lost_indices:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_nodes(*lost_indices)
        wait_until(lambda: all(is_in_quorum(cluster, index) for index in lost_indices), "both are admitted")
        wait_for_three_copies(cluster)
        original_indices = [index for index in range(5) if index not in lost_indices]
        cluster.kill_nodes(*original_indices[:2])
        jobs.check_result(client.get_status(second_job), edges)

        cluster.kill_nodes(original_indices[2])
        path = write_edges(tmp_path / "edges.csv", edges)
        assert send_submission(cluster, worker_index, "no-quorum", path) == 503
        cluster.start_nodes(*original_indices)
        jobs.check_result(client.submit_job("no-quorum", path, wait=True), edges)
        jobs.check_result(client.get_status(first_job), edges)


@pytest.mark.parametrize("uses_tls", [False, True], ids=["http", "https"])
def test_external_etcd_holds_the_metadata(program, tmp_path, uses_tls):
    worker_index, edges = 2, draw_sample_edges()
    credentials = tmp_path / "cluster/credentials"
    credentials.parent.mkdir()
    program.run("credentials", "create", credentials)
    with (
        EtcdServer(tmp_path / "etcd", credentials if uses_tls else None) as etcd,
        NodeCluster(program, tmp_path / "cluster", 4, seed_count=2, etcd_endpoints=etcd.url) as cluster,
    ):
        client = cluster.get_client(worker_index)
        jobs = JobRunner(client, tmp_path)
        job = jobs.check_graph(edges, partitions=2)["job"]
        assert not list(cluster.directory.glob("*/metadata/member-*"))

        # The seeds are only candidates, so one of two is enough.
        coordinator_index = find_coordinator_index(cluster, client)
        cluster.kill_nodes(coordinator_index)
        jobs.check_result(client.get_status(job), edges)
        assert find_coordinator_index(cluster, client) == 1 - coordinator_index
        cluster.start_nodes(coordinator_index)

        etcd.kill()
        path = write_edges(tmp_path / "edges.csv", edges)
        assert send_submission(cluster, worker_index, "no-etcd", path) == 503
        etcd.start()
        jobs.check_result(client.submit_job("no-etcd", path, wait=True), edges)

        cluster.kill_nodes(*range(4))
        cluster.start_nodes(*range(4))
        jobs.check_result(client.get_status(job), edges)
