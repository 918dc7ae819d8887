"""A command outlasts a short cut, and notices that its node has forgotten the connection."""

import dataclasses
import subprocess

import psutil

from tests.cluster.results.test_export_faults import wait_for_fault
from tests.faults.named_machines import PEER_PORT, run_in_sandbox
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until


def start_pausing_node(cluster):
    """Return a node with a complete job, which pauses in the next export, and that export's arguments."""
    cluster.start_seeds()
    program = cluster.program
    cluster.program = dataclasses.replace(
        program, extra_environment={"ROUNDTRIP_PAUSE_POINT": "export.after_parts"}
    )
    node = cluster.start_node(3)
    cluster.program = program
    node.run_job("job")
    return node, ("export", "job", cluster.directory / "out")


def list_api_sockets(cluster, node, state):
    command = ["ss", "--tcp", "--options", "--no-header", "state", state, f"sport = {PEER_PORT + 1}"]
    return subprocess.check_output([*cluster.prefixes[node.machine], *command], text=True)


@run_in_sandbox
def test_node_keeps_the_connection_of_a_confirming_export_through_a_cut(cluster):
    node, arguments = start_pausing_node(cluster)
    with cluster.get_client(node).start(*arguments) as command:
        wait_for_fault(process := psutil.Process(node.process.pid), "pause")
        sockets = list_api_sockets(cluster, node, "established")
        process.resume()
        assert command.wait(TIMEOUT_SECONDS) == 0
    # Only a keepalive timer would close an idle connection.
    assert sockets and "keepalive" not in sockets, sockets


@run_in_sandbox
def test_export_ends_if_its_node_restarts_without_closing_the_connection(cluster):
    node, arguments = start_pausing_node(cluster)
    with cluster.get_client(node).start(*arguments) as command:
        wait_for_fault(psutil.Process(node.process.pid), "pause")
        # As after a power loss, no packet tells the command that its connection has ended.
        cluster.run_command(
            node.machine,
            "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries; nft add table ip loss; "
            "nft 'add chain ip loss output { type filter hook output priority 0; policy drop; }'",
        )
        node.kill()
        wait_until(lambda: not list_api_sockets(cluster, node, "fin-wait-1"), "the sockets are gone")
        cluster.run_command(node.machine, "nft delete table ip loss")
        node.start()
        assert command.wait(TIMEOUT_SECONDS) == 5
