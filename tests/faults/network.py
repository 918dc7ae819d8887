"""A routed network of namespaces, one per machine, with a firewall in the router. Use it only in the sandbox.

Clients run on the router, so a partition between machines cuts no client off: a stale node still gets asked.
"""

import contextlib
import subprocess
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

# The range that RFC 2544 reserves for tests. The sandbox has no route to anywhere else.
ROUTER_HOST = "198.18.0.254"
DROP = "drop"
RESET = "meta l4proto tcp reject with tcp reset"


def get_host(index: int) -> str:
    return f"198.18.0.{index + 1}"


def run_script(command: list[str], script: str) -> None:
    subprocess.run([*command, "-"], input=script, text=True, check=True)


def format_rule(sources: Iterable[str], targets: Iterable[str], action: str = DROP) -> str:
    return f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(targets)} }} {action}"


class Network:
    def __init__(self) -> None:
        self._rules: list[str] = []
        self._lock = threading.Lock()
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        run_script(["ip", "-batch"], f"link set lo up\naddress add {ROUTER_HOST}/32 dev lo\n")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self, index: int) -> tuple[str, list[str]]:
        """Return the new host's address, and the command prefix that runs a program on it."""
        name, host = f"host{index}", get_host(index)
        prefix = ["nsenter", f"--net=/run/netns/{name}"]
        run_script(
            ["ip", "-batch"],
            f"netns add {name}\nlink add {name} type veth peer name eth0 netns {name}\n"
            f"link set {name} up\nroute add {host}/32 dev {name}\n",
        )
        run_script(
            [*prefix, "ip", "-batch"],
            f"link set lo up\nlink set eth0 up\naddress add {host} peer {ROUTER_HOST} dev eth0\n"
            f"route add default via {ROUTER_HOST}\n",
        )
        return host, prefix

    @contextlib.contextmanager
    def apply_rules(self, *rules: str) -> Iterator[None]:
        """Filter the packets between machines, in addition to the rules that are in force already."""
        with self._lock:
            self._rules += rules
            self._load_rules()
        try:
            yield
        finally:
            with self._lock:
                for rule in rules:
                    self._rules.remove(rule)
                self._load_rules()

    def limit_send_rate(self, index: int, megabits_per_second: float) -> None:
        run_script(
            ["nsenter", f"--net=/run/netns/host{index}", "tc", "-batch"],
            f"qdisc replace dev eth0 root tbf rate {megabits_per_second}mbit burst 32kb latency 100ms\n",
        )

    def _load_rules(self) -> None:
        chain = "\n".join(["type filter hook forward priority 0", *self._rules])
        run_script(["nft", "-f"], f"flush ruleset\ntable ip faults {{\nchain links {{\n{chain}\n}}\n}}\n")
