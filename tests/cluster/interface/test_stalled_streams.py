"""Streams whose clients stop reading."""

from contextlib import ExitStack

import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.generated import generate_graph

pytestmark = pytest.mark.sanitized

STALLED_CLIENT_COUNT = 4


def test_stalled_clients_block_no_job_and_no_reader(program, tmp_path):
    """The node has three memory shares for readers, so the stalled streams are preempted and must resume."""
    directory = generate_graph(program, "generated-1m", tmp_path / "input")
    with (
        LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="256MiB") as cluster,
        ExitStack() as stack,
    ):
        client, arguments = cluster.client, ["cycles", "first", "--limit", 1_000_000]
        status = client.submit_job("first", directory, wait=True)
        processes = [stack.enter_context(client.start(*arguments)) for _ in range(STALLED_CLIENT_COUNT)]
        # The output is far larger than the pipe and the socket buffers, so each client is blocked after this.
        prefixes = [process.stdout.readline() + process.stdout.readline() for process in processes]

        assert client.submit_job("second", directory, wait=True)["cycle_digest"] == status["cycle_digest"]
        assert client.run_json("verify", "first")["cycle_digest"] == status["cycle_digest"]
        expected = client.run(*arguments).stdout
        for prefix, process in zip(prefixes, processes, strict=True):
            is_equal = prefix + process.stdout.read() == expected
            assert (is_equal, process.wait()) == (True, 0)
