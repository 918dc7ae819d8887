"""The SCC phase continues from its last checkpoint."""

import dataclasses
import random
import signal
import time

import psutil
import pytest

from tests.cluster.jobs import JobRunner
from tests.harness.cluster import list_nodes
from tests.harness.graphs import assign_ids, write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.oracle import solve_with_networkx
from tests.harness.waiting import wait_until

SEED_COUNT = 3
# Several heartbeats, which report the checkpoint, and less than the silence after which a node is down.
REPORT_SECONDS = 1


def draw_deep_edges():
    """A band of forward edges with a few backward ones, large enough for a worker on every node."""
    generator = random.Random(1)
    edges = [(vertex, vertex + generator.randint(1, 30)) for vertex in range(30000) for _ in range(4)]
    edges += [(vertex + 100, vertex) for vertex in range(0, 30000, 500)]
    return assign_ids(generator, edges, "mixed")


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("node-*/node.log"))


@pytest.mark.parametrize(
    ("failed_role", "pause_point"),
    [
        ("worker", "scc.before_manifest:3"),
        ("worker", "scc.after_manifest:2"),
        ("coordinator", "scc.after_manifest:2"),
    ],
)
def test_phase_continues_from_its_checkpoint(program, tmp_path, failed_role, pause_point):
    edges = draw_deep_edges()
    with NodeCluster(program, tmp_path / "cluster", node_count=SEED_COUNT) as cluster:
        cluster.program = dataclasses.replace(
            program, extra_environment={"ROUNDTRIP_PAUSE_POINT": pause_point}
        )
        cluster.add_node(cluster.credentials)
        client = cluster.get_client(0)
        wait_until(
            lambda: [node.state for node in list_nodes(client)] == ["up"] * (SEED_COUNT + 1),
            "all nodes are up",
        )
        nodes = sorted(list_nodes(client), key=lambda node: node.data_directory)
        coordinator_index = [node.is_coordinator for node in nodes].index(True)
        client = cluster.get_client((coordinator_index + 1) % SEED_COUNT)
        worker = psutil.Process(cluster.get_pid(SEED_COUNT))

        client.submit_job("deep", write_edges(tmp_path / "deep.csv", edges), max_length=1, scc_gather_limit=0)
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED, f"the worker pauses at {pause_point}")
        time.sleep(REPORT_SECONDS)
        if failed_role == "coordinator":
            cluster.kill_nodes(coordinator_index)
            worker.send_signal(signal.SIGCONT)
        else:
            cluster.kill_nodes(SEED_COUNT)

        status = client.wait_for_job("deep")
        JobRunner(client, tmp_path).check_result(status, edges, solve_with_networkx(edges, 1), max_length=1)
        assert "scc_checkpoint_restored has_positions=true" in read_logs(cluster)
        directory = cluster.get_data_directory((coordinator_index + 1) % SEED_COUNT)
        wait_until(lambda: not any(directory.rglob("*scc-checkpoint*")), "the checkpoints are deleted")
