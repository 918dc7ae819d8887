"""A coordinator works while nothing reads its log."""

import contextlib
import os

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.node_cluster import NodeCluster


def fill_pipe(descriptor):
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def test_job_completes_while_the_log_of_the_coordinator_blocks(program, tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = NodeCluster(program, tmp_path / "cluster", node_count=2, seed_count=1)
        log_path = cluster.get_data_directory(0) / "node.log"
        log_path.parent.mkdir()
        os.mkfifo(log_path)
        descriptor = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
        stack.callback(os.close, descriptor)
        stack.enter_context(cluster)
        # The harness reads every node.log when the test ends.
        log_path.unlink()
        fill_pipe(descriptor)
        JobRunner(cluster.get_client(1), tmp_path).check_graph(draw_sample_edges())
