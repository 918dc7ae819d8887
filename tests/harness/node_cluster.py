"""A cluster of `roundtrip node` processes, started as on separate machines: with credentials and TLS."""

import contextlib
import ssl
import subprocess
from pathlib import Path
from typing import Self

from tests.harness import processes
from tests.harness.api import ApiClient
from tests.harness.client import Client
from tests.harness.logs import check_logs, print_log_tails
from tests.harness.ports import reserve_port_block
from tests.harness.program import Program, format_options
from tests.harness.waiting import wait_until


class NodeCluster:
    """Use it in a `with` statement, as LocalCluster.

    The first `seed_count` nodes are the seeds. `options` are further ones of `roundtrip node`.
    The credentials are in `directory`/credentials, and are created unless they exist.
    """

    def __init__(
        self, program: Program, directory: Path, node_count: int, seed_count: int = 3, **options: object
    ) -> None:
        self.program = program
        self.directory = directory.resolve()
        self.credentials = self.directory / "credentials"
        self.peer_ports: list[int] = []
        self.seed_indices = list(range(seed_count))  # a change applies to the nodes that start after it
        self._node_count, self._options = node_count, options
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._resources = contextlib.ExitStack()
        self.directory.mkdir(exist_ok=True)
        if not self.credentials.exists():
            program.run("credentials", "create", self.credentials)

    def __enter__(self) -> Self:
        try:
            # Another test may release lower ports meanwhile, and placement depends on the addresses' order.
            self.peer_ports = sorted(reserve_port_block(self._resources) for _ in range(self._node_count))
            self.start_nodes(*range(self._node_count))
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        if exception_type:
            print_log_tails(self.directory)
        self.kill_nodes(*self._processes)
        self._resources.close()
        check_logs(self.directory)

    def spawn_nodes(self, *indices: int) -> None:
        """Start these nodes on their data directories without waiting for them."""
        for index in indices:
            self._spawn_node(index, self.credentials)

    def start_nodes(self, *indices: int) -> None:
        """Start these nodes on their data directories, and wait until they are ready."""
        self.spawn_nodes(*indices)
        for index in indices:
            self._wait_until_ready(index)

    def kill_nodes(self, *indices: int) -> None:
        """Send SIGKILL to these nodes and their etcd members, and wait until they have exited."""
        for index in indices:
            self._processes[index].kill()
        for index in indices:
            self._processes[index].wait()
            processes.kill_cluster_processes(self.get_data_directory(index))

    def add_node(self, credentials: Path) -> int:
        """Start one more node without waiting for it, and return its index."""
        self.peer_ports.append(reserve_port_block(self._resources))
        self._spawn_node(len(self.peer_ports) - 1, credentials)
        return len(self.peer_ports) - 1

    def get_address(self, index: int) -> str:
        return f"127.0.0.1:{self.peer_ports[index]}"

    def get_pid(self, index: int) -> int:
        return self._processes[index].pid

    def has_exited(self, index: int) -> bool:
        return self._processes[index].poll() is not None

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"node-{index}"

    def get_endpoint(self, index: int) -> str:
        return f"https://127.0.0.1:{self.peer_ports[index] + 1}"

    def get_client(self, index: int) -> Client:
        return Client(
            self.program, ["--endpoint", self.get_endpoint(index), "--credentials", self.credentials]
        )

    def create_tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.credentials / "ca.pem")

    def connect_api(self, index: int, token: str | None) -> ApiClient:
        return ApiClient(self.get_endpoint(index), token, self.create_tls_context())

    def _spawn_node(self, index: int, credentials: Path) -> None:
        options = format_options(
            data_dir=self.get_data_directory(index),
            seeds=",".join(map(self.get_address, self.seed_indices)),
            listen=f"0.0.0.0:{self.peer_ports[index]}",
            advertise="127.0.0.1",
            credentials=credentials,
            machine=f"machine-{index}",
            threads=1,
            **{"node_memory": "512MiB", **self._options},
        )
        self.get_data_directory(index).mkdir(exist_ok=True)
        with (self.get_data_directory(index) / "node.log").open("a") as log:
            command = self.program.get_command("node", *options)
            # A session of its own gives the node the same share of CPU time as a node of a local cluster.
            self._processes[index] = subprocess.Popen(
                command, stdout=log, stderr=log, env=self.program.get_environment(), start_new_session=True
            )

    def _wait_until_ready(self, index: int) -> None:
        def is_ready() -> bool:
            exit_code = self._processes[index].poll()
            assert exit_code is None, f"node {index} exited with {exit_code}"
            with contextlib.suppress(ConnectionError), self.connect_api(index, None) as api:
                return api.send_request("GET", "/health").status == 200
            return False

        wait_until(is_ready, f"node {index} is ready")
