"""A node whose log nothing reads."""

import contextlib
import os
import subprocess

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.ports import reserve_port_block
from tests.harness.program import format_options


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


def test_wrong_option_exits_with_2_while_stderr_blocks(program, tmp_path):
    program.run("credentials", "create", tmp_path / "credentials")
    with contextlib.ExitStack() as stack:
        reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        stack.callback(os.close, reader)
        stack.callback(os.close, writer)
        fill_pipe(writer)
        os.set_blocking(writer, True)
        address = f"127.0.0.1:{reserve_port_block(stack)}"
        options = format_options(
            data_dir=tmp_path / "node",
            credentials=tmp_path / "credentials",
            listen=address,
            seeds=address,
            threads=1,
            etcd_endpoints="no-scheme",  # checked after the blob store opens
        )
        command = program.get_command("node", *options)
        environment = program.get_environment()
        assert subprocess.call(command, stderr=writer, env=environment, timeout=program.timeout_seconds) == 2
