"""Delays and counts all loopback packets, in a network namespace of the benchmark's own."""

import os
import subprocess
import sys
import threading
from dataclasses import dataclass
from pathlib import Path

import psutil

from tests.faults.network import run_script

DEVICE = "delay0"
MTU_BYTES = 60_000


@dataclass(frozen=True)
class Traffic:
    byte_count: int
    # By size: under 100 bytes, 4 KB, 16 KB and 48 KB, and larger.
    packet_counts: list[int]

    def __sub__(self, other: "Traffic") -> "Traffic":
        pairs = zip(self.packet_counts, other.packet_counts, strict=True)
        return Traffic(self.byte_count - other.byte_count, [end - start for end, start in pairs])


def enter_network_namespace() -> None:
    """Restart this program in a new network namespace, unless no interface is up, as in a new one."""
    if any(interface.isup for interface in psutil.net_if_stats().values()):
        user_options = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", *user_options, *sys.orig_argv])


class DelayedNetwork:
    """It lasts until this process exits."""

    def __init__(self, program_path: Path, round_trip_ms: float) -> None:
        enter_network_namespace()
        self._lock = threading.Lock()
        # In a session of its own, the kernel gives it the CPU share of one node.
        self._process = subprocess.Popen(
            [program_path, DEVICE, str(round(round_trip_ms * 1000 / 2))],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.read_traffic()
        for name in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/{DEVICE}/{name}").write_text("1")
        # A packet is routed to the device first, and is delivered locally when it returns from there.
        run_script(
            ["ip", "-batch"],
            f"link set lo up\nlink set {DEVICE} up mtu {MTU_BYTES} txqueuelen 10000\n"
            f"route add 127.0.0.0/8 dev {DEVICE} src 127.0.0.1 table 100\n"
            "rule add priority 1 iif lo ipproto tcp table 100\nrule add priority 2 table local\n"
            "rule delete priority 0\n",
        )

    def read_traffic(self) -> Traffic:
        assert self._process.stdin
        assert self._process.stdout
        with self._lock:
            print(file=self._process.stdin, flush=True)
            byte_count, *packet_counts = map(int, self._process.stdout.readline().split())
        return Traffic(byte_count, packet_counts)
