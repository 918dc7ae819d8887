"""A seed that cannot open a file descriptor keeps running."""

import resource
import time

from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.program import Program

# Several periods of the election, the member audit and the disk probe.
SHORTAGE_SECONDS = 4


def test_seed_survives_a_descriptor_shortage(tmp_path):
    with NodeCluster(Program(), tmp_path / "cluster", 3) as cluster:
        client = cluster.get_client(0)
        nodes = client.run_json("cluster", "status")["nodes"]
        [process_id] = [node["pid"] for node in nodes if node["endpoint"] == cluster.get_endpoint(0)]
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        # The seed must then open new connections.
        cluster.kill_nodes(1, 2)
        time.sleep(SHORTAGE_SECONDS)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        cluster.start_nodes(1, 2)
        path = write_edges(tmp_path / "input.csv", [("a", "a")])
        assert client.submit_job("night", path, wait=True)["cycle_count"] == 1
