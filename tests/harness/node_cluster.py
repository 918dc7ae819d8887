"""A cluster of `roundtrip node` processes, started as on separate machines: with credentials and TLS."""

import contextlib
import fcntl
import socket
import ssl
import subprocess
import tempfile
from pathlib import Path
from typing import Self

from tests.harness import processes
from tests.harness.api import ApiClient
from tests.harness.client import Client
from tests.harness.cluster import check_logs, print_log_tails
from tests.harness.program import Program, format_options
from tests.harness.waiting import wait_until

SEED_COUNT = 3
# A node's API and etcd ports follow its peer port.
PORTS_PER_NODE = 10
# Below the ephemeral ports, and outside the range of `roundtrip cluster start`.
PEER_PORTS = range(5000, 7000, PORTS_PER_NODE)


def reserve_peer_port(resources: contextlib.ExitStack) -> int:
    """Find PORTS_PER_NODE free ports. A lock file reserves them until `resources` closes."""
    for port in PEER_PORTS:
        with contextlib.suppress(OSError), contextlib.ExitStack() as attempt:
            lock = attempt.enter_context(Path(tempfile.gettempdir(), f"roundtrip-test-{port}.lock").open("w"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for offset in range(PORTS_PER_NODE):
                socket.create_server(("127.0.0.1", port + offset)).close()
            resources.push(attempt.pop_all())
            return port
    raise RuntimeError(f"no free ports in {PEER_PORTS}")


class NodeCluster:
    """Use it in a `with` statement, as LocalCluster."""

    def __init__(self, program: Program, directory: Path, node_count: int) -> None:
        self.program = program
        self.directory = directory.resolve()
        self.credentials = self.directory / "credentials"
        self._node_count = node_count
        self._resources = contextlib.ExitStack()
        self.peer_ports: list[int] = []

    def __enter__(self) -> Self:
        try:
            self.directory.mkdir(exist_ok=True)
            self.program.run("credentials", "create", self.credentials)
            self.peer_ports = [reserve_peer_port(self._resources) for _ in range(self._node_count)]
            nodes = [self._start_node(index, self.credentials) for index in range(self._node_count)]
            for index, node in enumerate(nodes):
                self._wait_until_ready(index, node)
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        if exception_type:
            print_log_tails(self.directory)
        processes.kill_cluster_processes(self.directory)
        self._resources.close()
        check_logs(self.directory)

    def add_node(self, credentials: Path) -> int:
        """Start one more node without waiting for it, and return its index."""
        self.peer_ports.append(reserve_peer_port(self._resources))
        self._start_node(len(self.peer_ports) - 1, credentials)
        return len(self.peer_ports) - 1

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

    def _start_node(self, index: int, credentials: Path) -> subprocess.Popen[bytes]:
        options = format_options(
            data_dir=self.get_data_directory(index),
            seeds=",".join(f"127.0.0.1:{port}" for port in self.peer_ports[:SEED_COUNT]),
            listen=f"0.0.0.0:{self.peer_ports[index]}",
            advertise="127.0.0.1",
            credentials=credentials,
            threads=1,
            node_memory="512MiB",
        )
        self.get_data_directory(index).mkdir()
        with (self.get_data_directory(index) / "node.log").open("w") as log:
            command = self.program.get_command("node", *options)
            node = subprocess.Popen(command, stdout=log, stderr=log, env=self.program.get_environment())
        return self._resources.enter_context(node)

    def _wait_until_ready(self, index: int, node: subprocess.Popen[bytes]) -> None:
        def is_ready() -> bool:
            assert node.poll() is None, f"node {index} exited with {node.returncode}"
            with contextlib.suppress(ConnectionError), self.connect_api(index, None) as api:
                return api.send_request("GET", "/health").status == 200
            return False

        wait_until(is_ready, f"node {index} is ready")
