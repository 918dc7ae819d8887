"""The CPU time and peak RSS of the nodes that are still running, by node ID."""

import contextlib
from collections.abc import Callable

import psutil

from tests.harness import processes
from tests.harness.cluster import Node


def read_node_values[T](nodes: list[Node], read_value: Callable[[int], T]) -> dict[str, T]:
    """Apply `read_value` to the process ID of each node that is still running."""
    values = {}
    for node in nodes:
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            if node.is_running():
                values[node.id] = read_value(node.pid)
    return values


def read_peak_rss_bytes(nodes: list[Node]) -> dict[str, int]:
    return read_node_values(nodes, processes.read_peak_rss_bytes)


def read_cpu_seconds(nodes: list[Node]) -> dict[str, float]:
    return read_node_values(nodes, processes.read_cpu_seconds)


def read_cpu_seconds_since(nodes: list[Node], start: dict[str, float]) -> list[float]:
    return [round(seconds - start[node_id], 2) for node_id, seconds in read_cpu_seconds(nodes).items()]
