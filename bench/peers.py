"""Times other systems on a workload's files, load included. Each runs in a process of its own."""

import csv
import importlib
import multiprocessing
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sized
from pathlib import Path

from bench import duckdb_ingest, duckdb_join, duckdb_rings
from bench.workloads import Workload
from tests.harness.oracle import check_fields
from tests.harness.program import JsonObject

# Takes the input directory, the maximum length and a scratch directory; returns some fields of the answer.
type Peer = Callable[[Path, int, Path], JsonObject]


def read_ranked_edges(input_directory: Path) -> list[tuple[int, int]]:
    """The distinct edges, with the vertices numbered hubs first, which is the order that prunes most."""
    edges = set()
    for path in input_directory.glob("*.csv"):
        with path.open(newline="") as file:
            edges |= {(row[0], row[1]) for row in list(csv.reader(file))[1:]}
    out_degrees, in_degrees = Counter(edge[0] for edge in edges), Counter(edge[1] for edge in edges)
    accounts = sorted(
        out_degrees | in_degrees, key=lambda name: (-out_degrees[name] * in_degrees[name], name)
    )
    ranks = {account: rank for rank, account in enumerate(accounts)}
    return sorted((ranks[source], ranks[target]) for source, target in edges)


def count_by_length(cycles: Iterable[Sized], max_length: int) -> list[int]:
    counts = Counter(map(len, cycles))
    return [counts[length] for length in range(1, max_length + 1)]


def count_with_igraph(input_directory: Path, max_length: int, _: Path) -> list[int]:
    graph = importlib.import_module("igraph").Graph(read_ranked_edges(input_directory), directed=True)
    return count_by_length(graph.simple_cycles(max=max_length), max_length)


def count_with_networkx(input_directory: Path, max_length: int, _: Path) -> list[int]:
    networkx = importlib.import_module("networkx")
    graph = networkx.DiGraph(read_ranked_edges(input_directory))
    return count_by_length(networkx.simple_cycles(graph, length_bound=max_length), max_length)


def make_cycle_peer(count_cycles: Callable[[Path, int, Path], list[int]]) -> Peer:
    return lambda *arguments: {"cycle_count_by_length": count_cycles(*arguments)}


# The only peer for a time-ordered workload.
RINGS_PEER = "duckdb-rings"
PEERS: dict[str, Peer] = {
    "duckdb": make_cycle_peer(duckdb_join.count_cycles),
    "duckdb-ingest": duckdb_ingest.number_pairs,
    "igraph": make_cycle_peer(count_with_igraph),
    "networkx": make_cycle_peer(count_with_networkx),
}


def run_peer(name: str, workload: Workload, scratch_directory: Path) -> float:
    start = time.monotonic()
    if name == RINGS_PEER:
        answer: JsonObject = {"cycle_count": duckdb_rings.count_rings(workload, scratch_directory)}
    else:
        answer = PEERS[name](workload.path, workload.expected["max_length"], scratch_directory)
    seconds = time.monotonic() - start
    check_fields(answer, {key: workload.expected[key] for key in answer})
    return seconds


def measure_peer(name: str, workload: Workload, work_directory: Path, timeout_seconds: float) -> float:
    """The seconds that the peer takes; infinity if it exceeds `timeout_seconds`."""
    with (
        tempfile.TemporaryDirectory(prefix=f"{name}-", dir=work_directory) as directory,
        multiprocessing.get_context("spawn").Pool(1) as pool,
    ):
        try:
            return pool.apply_async(run_peer, (name, workload, Path(directory))).get(timeout_seconds)
        except multiprocessing.TimeoutError:
            return float("inf")
