"""How a disk fault appears to operators. tests/faults/disk_faults.py tests the recovery."""

import re

from tests.harness.waiting import wait_until


def test_status_health_and_metrics_name_a_failed_disk(private_cluster):
    worker = private_cluster.list_workers()[0]
    blob_directory = worker.data_directory / "blobs"

    def list_faulty_nodes():
        nodes = private_cluster.client.run_json("cluster", "status")["nodes"]
        return [node["id"] for node in nodes if node["disk_fault"]]

    moved_directory = blob_directory.rename(worker.data_directory / "moved")
    assert wait_until(list_faulty_nodes, "a node has a disk fault") == [worker.id]
    with private_cluster.connect_api(worker) as api:
        assert api.send_request("GET", "/health").status == 503
    with private_cluster.connect_api(private_cluster.find_coordinator()) as api:
        metrics = api.send_request("GET", "/metrics").body.decode()
    [line] = re.findall(r"^roundtrip_cluster_disk_fault.*", metrics, re.MULTILINE)
    assert worker.id in line and "No such file or directory" in line
    moved_directory.rename(blob_directory)
    wait_until(lambda: worker in private_cluster.list_workers(), "the node is up again")
