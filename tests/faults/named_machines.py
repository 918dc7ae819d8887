"""Nodes with the options of docs/operations.md, on machines that have a host name and a hosts file each.

A test is a function of a NamedCluster. `run_in_sandbox` runs it in private namespaces.
"""

import contextlib
import functools
import importlib
import itertools
import os
import re
import shlex
import ssl
import subprocess
import sys
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from tests.faults.network import Network, format_rule, get_host
from tests.faults.sandbox import prepare_sandbox, run_module
from tests.harness import processes
from tests.harness.api import REQUEST_ERRORS, ApiClient
from tests.harness.client import Client
from tests.harness.graphs import write_edges
from tests.harness.logs import check_logs
from tests.harness.program import JsonObject, Program, format_options
from tests.harness.waiting import wait_until

MACHINE_COUNT = 6
PEER_PORT = 7400
SEEDS = (0, 1, 2)
REQUEST_TIMEOUT_SECONDS = 30


def format_seeds(machines: Iterable[int]) -> str:
    return ",".join(f"node{machine}:{PEER_PORT}" for machine in machines)


class NamedNode:
    def __init__(self, cluster: "NamedCluster", machine: int, port: int, options: dict[str, object]) -> None:
        self.cluster, self.machine, self.port, self.options = cluster, machine, port, options
        self.data_directory = cluster.directory / f"node-{machine}-{port}"
        self.log_path = self.data_directory.with_suffix(".log")
        self._log_offset = 0
        self.start()

    def start(self) -> None:
        cluster = self.cluster
        options = {
            "data_dir": self.data_directory,
            "listen": f"0.0.0.0:{self.port}",
            "seeds": format_seeds(SEEDS),
            "credentials": cluster.directory / "credentials",
            "threads": 1,
            "node_memory": "256MiB",
        }
        command = cluster.get_command_prefix(self.machine)
        command += cluster.program.get_command("node", *format_options(**options | self.options))
        with self.log_path.open("a") as log:
            self._log_offset = log.tell()
            # The session gives the node a CPU share of its own; see Machine.start.
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=cluster.program.get_environment(), start_new_session=True
            )

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        processes.kill_cluster_processes(self.data_directory)

    def get_etcd_pid(self) -> int:
        return int(re.findall(r"metadata.member_(?:re)?started .* pid=(\d+)", self.read_log())[-1])

    def get_member_directory(self) -> Path:
        return self.data_directory / "metadata" / f"member-{self.machine}"

    def read_log(self) -> str:
        """The output of the latest process."""
        return self.log_path.read_bytes()[self._log_offset :].decode(errors="replace")

    def is_in_quorum(self) -> bool:
        return re.findall(r"metadata.member_status .*wait_reason=(.*)", self.read_log())[-1:] == ['""']

    def connect_api(self) -> ApiClient:
        credentials = self.cluster.directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.check_hostname = False
        token = (credentials / "operator-token").read_text().strip()
        endpoint = f"https://{get_host(self.machine)}:{self.port + 1}"
        return ApiClient(endpoint, token, context, REQUEST_TIMEOUT_SECONDS)

    def try_get_json(self, path: str) -> JsonObject:
        """Empty if the request fails."""
        with contextlib.suppress(*REQUEST_ERRORS), self.connect_api() as api:
            return dict(api.get_json(path))
        return {}

    def is_healthy(self) -> bool:
        with contextlib.suppress(*REQUEST_ERRORS), self.connect_api() as api:
            return api.send_request("GET", "/health").status == 200
        return False

    def wait_for_nodes(self, count: int) -> dict[str, JsonObject]:
        """Wait until `count` nodes are up, and return them by ID."""

        def find_nodes() -> dict[str, JsonObject] | None:
            nodes = self.try_get_json("/v1/cluster").get("nodes", [])
            up_nodes = {node["id"]: node for node in nodes if node["state"] == "up"}
            return up_nodes if len(up_nodes) >= count else None

        return wait_until(find_nodes, f"{count} nodes are up", interval_seconds=0.2)

    def run_job(self, name: str) -> None:
        def is_complete() -> bool:
            with contextlib.suppress(*REQUEST_ERRORS), self.connect_api() as api:
                api.send_request("PUT", f"/v1/jobs/{name}", {"inputs": [str(self.cluster.input_path)]})
            status = self.try_get_json(f"/v1/jobs/{name}")
            return (status.get("state"), status.get("cycle_count")) == ("complete", 1)

        wait_until(is_complete, f"the job {name} is complete", interval_seconds=0.2)


class NamedCluster:
    """Machine N has the host name nodeN, which at first resolves to it everywhere."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.program, self.network = directory, Program(), Network()
        self.prefixes = [self.network.add_host(machine)[1] for machine in range(MACHINE_COUNT)]
        self.host_names = [f"node{machine}" for machine in range(MACHINE_COUNT)]
        self.input_path = write_edges(directory / "input.csv", [("a", "b"), ("b", "a")])
        self.program.run("credentials", "create", directory / "credentials")
        self.write_hosts(range(MACHINE_COUNT))

    def get_hosts_path(self, machine: int) -> Path:
        return self.directory / f"hosts-{machine}"

    def write_hosts(self, machines: Iterable[int], **changes: int | None) -> None:
        """Write the hosts files of `machines`. `node0=3` points node0 to machine 3; None removes it."""
        targets = {f"node{machine}": machine for machine in range(MACHINE_COUNT)} | changes
        lines = [f"{get_host(target)} {name}\n" for name, target in targets.items() if target is not None]
        for machine in machines:
            self.get_hosts_path(machine).write_text("127.0.0.1 localhost\n" + "".join(lines))

    def get_client(self, node: NamedNode) -> Client:
        endpoint = f"https://{get_host(node.machine)}:{node.port + 1}"
        return Client(self.program, ["--endpoint", endpoint, "--credentials", self.directory / "credentials"])

    def get_command_prefix(self, machine: int) -> list[str]:
        hosts_path = shlex.quote(str(self.get_hosts_path(machine)))
        script = f'mount --bind {hosts_path} /etc/hosts; hostname {self.host_names[machine]}; exec "$@"'
        return [*self.prefixes[machine], "unshare", "--mount", "--uts", "sh", "-ec", script, "-"]

    def run_command(self, machine: int, script: str) -> None:
        subprocess.run([*self.prefixes[machine], "sh", "-ec", script], check=True)

    def start_node(self, machine: int, port: int = PEER_PORT, **options: object) -> NamedNode:
        return NamedNode(self, machine, port, options)

    def start_seeds(self, machines: Iterable[int] = SEEDS, **options: object) -> list[NamedNode]:
        machines = list(machines)
        seeds = [
            self.start_node(machine, PEER_PORT, seeds=format_seeds(machines), **options)
            for machine in machines
        ]
        wait_until(
            lambda: all(seed.is_in_quorum() and seed.is_healthy() for seed in seeds), "the seeds are ready"
        )
        return seeds

    def run_etcdctl(self, machine: int, *arguments: object) -> str:
        """Run etcdctl on `machine`, against its own member."""
        credentials = self.directory / "credentials"
        options = format_options(
            endpoints=f"https://127.0.0.1:{PEER_PORT + 2}",
            cacert=credentials / "ca.pem",
            cert=credentials / "node.pem",
            key=credentials / "node-key.pem",
            command_timeout="120s",
            dial_timeout="120s",
        )
        return subprocess.check_output(
            [*self.get_command_prefix(machine), "etcdctl", *options, *map(str, arguments)], text=True
        )

    def cut_links(self, left: Iterable[int], right: Iterable[int]) -> contextlib.AbstractContextManager[None]:
        sides = [list(map(get_host, machines)) for machines in (left, right)]
        return self.network.apply_rules(*itertools.starmap(format_rule, itertools.permutations(sides)))


def run_in_sandbox(test: Callable[[NamedCluster], None]) -> Callable[[Path], None]:
    def run_test(tmp_path: Path) -> None:
        if reason := prepare_sandbox():
            pytest.skip(reason)
        run_module(__spec__.name, tmp_path, test.__module__, test.__name__, tmp_path)
        check_logs(tmp_path)

    # Without `__wrapped__`, so that pytest supplies the fixtures of run_test.
    functools.update_wrapper(run_test, test)
    vars(run_test)["body"] = vars(run_test).pop("__wrapped__")
    return run_test


def main() -> None:
    if os.getpid() != 1:
        sys.exit("this module changes mounts and the firewall, so it runs only through run_in_sandbox")
    module_name, test_name, directory = sys.argv[1:]
    getattr(importlib.import_module(module_name), test_name).body(NamedCluster(Path(directory)))


if __name__ == "__main__":
    main()
