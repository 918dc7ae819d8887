"""A local cluster that `roundtrip cluster start` launches."""

import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from tests.harness import processes
from tests.harness.api import ApiClient
from tests.harness.client import Client
from tests.harness.logs import check_logs, print_log_tails
from tests.harness.program import Program, format_options
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until


@dataclass(frozen=True)
class Node:
    """One element of `roundtrip cluster status`."""

    id: str
    state: str
    endpoint: str
    pid: int
    data_directory: Path
    is_metadata_member: bool
    is_coordinator: bool

    def is_running(self) -> bool:
        return processes.is_pid_running(self.pid)

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the node and its etcd member, as when the whole machine pauses or resumes."""
        processes.send_signal(processes.get_process_tree(self.pid), signal_number)

    def kill(self) -> None:
        """Send SIGKILL to the node and its etcd member, and wait until they have exited."""
        processes.kill_processes(processes.get_process_tree(self.pid))


def list_nodes(client: Client) -> list[Node]:
    return [
        Node(
            id=node["id"],
            state=node["state"],
            endpoint=node["endpoint"],
            pid=node["pid"],
            data_directory=Path(node["data_dir"]),
            is_metadata_member=node["metadata_member"],
            is_coordinator=node["coordinator"],
        )
        for node in client.run_json("cluster", "status")["nodes"]
    ]


class LocalCluster:
    """Use it in a `with` statement, whose end leaves no process behind and fails on a sanitizer report.

    `options` are those of `roundtrip cluster start`, such as `nodes=4`.
    """

    def __init__(self, program: Program, data_directory: Path, **options: object) -> None:
        self.program = program
        self.data_directory = data_directory.resolve()
        self.client = Client(program, ["--data-dir", self.data_directory])
        self._start_options = format_options(**options)

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.__exit__(*sys.exc_info())
            raise
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        if exception_type:
            print_log_tails(self.data_directory)
        try:
            processes.send_signal(processes.find_cluster_processes(self.data_directory), signal.SIGCONT)
            self.stop()
        except (AssertionError, subprocess.TimeoutExpired):
            if not exception_type:
                raise
        finally:
            self.kill_all_nodes()
            check_logs(self.data_directory)

    def start(self) -> None:
        """Start the cluster, or the nodes that are down."""
        self.client.run("cluster", "start", *self._start_options)

    def stop(self) -> None:
        self.client.run("cluster", "stop")

    def kill_all_nodes(self) -> None:
        processes.kill_cluster_processes(self.data_directory)

    def list_nodes(self) -> list[Node]:
        return list_nodes(self.client)

    def find_coordinator(self) -> Node:
        return wait_until(
            lambda: next((node for node in self.list_nodes() if node.is_coordinator), None),
            "the cluster has a coordinator",
        )

    def list_workers(self) -> list[Node]:
        """The nodes that are up and supervise no etcd member, and so cannot become the coordinator."""
        return [node for node in self.list_nodes() if node.state == "up" and not node.is_metadata_member]

    def get_node_client(self, node: Node) -> Client:
        return Client(self.program, [*self.client.connection_options, "--endpoint", node.endpoint])

    def read_token(self, role: str = "operator") -> str:
        return (self.data_directory / "credentials" / f"{role}-token").read_text().strip()

    def connect_api(self, node: Node, timeout_seconds: float = TIMEOUT_SECONDS) -> ApiClient:
        return ApiClient(node.endpoint, self.read_token(), timeout_seconds=timeout_seconds)
