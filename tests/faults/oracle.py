"""The seeded input graph of a fault test, and its answer, computed without the product."""

import csv
import hashlib
import random
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.harness.digest import compute_component_digest, compute_cycle_digest

MAX_LENGTH = 8
VERTEX_COUNT = 9000
HUB_COUNT = 6
HUB_DEGREE = 400
# Most edges join vertices this close, which gives many short cycles and a large diameter.
NEIGHBOR_DISTANCE_MAX = 12
CLIQUE_COUNT = 400
CLIQUE_SIZE = 5
# Only a graph of 500,000 edges is placed by community. A complete bipartite graph this wide supplies them.
ACYCLIC_WIDTH = 710
FILE_COUNT = 3
# The planner sizes the ingest group by input bytes. An unused column gives a small graph several workers.
MEMO_BYTES = 100

# Account IDs are plain decimals, so their numeric order is the shortlex order of the canonical rotation.
Edge = tuple[int, int]
Adjacency = dict[int, set[int]]


@dataclass(frozen=True)
class Oracle:
    """What every job of a history must answer. Without `components`, only `figures` are known."""

    figures: dict[str, Any]
    max_length: int = MAX_LENGTH
    cycles: list[tuple[str, ...]] = field(default_factory=list)
    components: dict[str, tuple[str, int]] = field(default_factory=dict)

    def format_cycle(self, cycle: Sequence[str]) -> bytes:
        return ",".join([str(len(cycle)), *cycle, *[""] * (self.max_length - len(cycle))]).encode()


def summarize_rows(rows: Iterable[bytes]) -> dict[str, Any]:
    """Identify a multiset of CSV rows."""
    sorted_rows = sorted(rows)
    return {"row_count": len(sorted_rows), "sha256": hashlib.sha256(b"\n".join(sorted_rows)).hexdigest()}


def generate_edges(seed: int) -> list[Edge]:
    """A ring of neighborhoods with hubs, self-loops, repeated edges and many small components."""
    generator = random.Random(f"graph {seed}")
    edges = []
    for vertex in range(VERTEX_COUNT):
        for _ in range(generator.choice((1, 1, 2, 2, 3))):
            offset = generator.randint(-NEIGHBOR_DISTANCE_MAX, NEIGHBOR_DISTANCE_MAX)
            edges.append((vertex, (vertex + offset) % VERTEX_COUNT))
        if generator.random() < 0.25:
            edges.append((vertex, generator.randrange(VERTEX_COUNT)))
    for index in range(HUB_COUNT):
        hub = generator.randrange(VERTEX_COUNT)
        for _ in range(HUB_DEGREE // (index + 1)):
            edges += [(hub, generator.randrange(VERTEX_COUNT)), (generator.randrange(VERTEX_COUNT), hub)]
    ids = generator.sample(range(10**7), VERTEX_COUNT)
    generator.shuffle(edges)
    return [(ids[source], ids[target]) for source, target in edges]


def generate_community_edges(seed: int) -> list[Edge]:
    """Cliques with few edges between them, on which the strategy dfs searches in two phases."""
    generator = random.Random(f"community graph {seed}")
    cliques = [
        range(first, first + CLIQUE_SIZE) for first in range(0, CLIQUE_COUNT * CLIQUE_SIZE, CLIQUE_SIZE)
    ]
    edges = [(source, target) for clique in cliques for source in clique for target in clique]
    # The first clique is a hub.
    pairs = [(cliques[0], generator.choice(cliques)) for _ in range(CLIQUE_COUNT // 20)]
    pairs += [(generator.choice(cliques), generator.choice(cliques)) for _ in range(CLIQUE_COUNT // 3)]
    for pair in pairs:
        edges += [(generator.choice(one), generator.choice(other)) for one, other in (pair, pair[::-1])]
    senders = range(VERTEX_COUNT, VERTEX_COUNT + ACYCLIC_WIDTH)
    edges += [(sender, receiver + ACYCLIC_WIDTH) for sender in senders for receiver in senders]
    return edges


def write_input(directory: Path, edges: Sequence[Edge], memo_bytes: int = MEMO_BYTES) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(FILE_COUNT):
        with (directory / f"part-{index}.csv").open("w", newline="") as file:
            rows = ((*edge, "x" * memo_bytes) for edge in edges[index::FILE_COUNT])
            csv.writer(file, lineterminator="\n").writerows([("source", "target", "memo"), *rows])


def find_cycles(targets: Adjacency, sources: Adjacency, max_length: int) -> list[tuple[int, ...]]:
    """Extend every simple path from its smallest vertex while a lower bound on its distance back allows."""
    cycles = []
    radius = max_length // 2
    for start in targets:
        distances, frontier = {start: 0}, {start}
        for distance in range(1, radius + 1):
            frontier = {
                source for vertex in frontier for source in sources[vertex] if source > start
            } - distances.keys()
            distances.update(dict.fromkeys(frontier, distance))
        paths: list[tuple[int, ...]] = [(start,)]
        while paths:
            path = paths.pop()
            for target in targets[path[-1]]:
                if target == start:
                    cycles.append(path)
                elif target > start and len(path) + distances.get(target, radius + 1) <= max_length:
                    paths += [] if target in path else [(*path, target)]
    return cycles


def find_components(targets: Adjacency, sources: Adjacency) -> list[list[int]]:
    """Kosaraju's algorithm."""
    finish_order, visited = [], set()
    stack = [(vertex, False) for vertex in targets]
    while stack:
        vertex, is_finished = stack.pop()
        if is_finished:
            finish_order.append(vertex)
        elif vertex not in visited:
            visited.add(vertex)
            stack += [(vertex, True), *((target, False) for target in targets[vertex])]
    components = []
    for root in reversed(finish_order):
        if root in visited:
            visited.remove(root)
            members = [root]
            for member in members:
                members += (found := sources[member] & visited)
                visited -= found
            components.append(members)
    return components


def solve_graph(
    edges: Sequence[Edge],
    max_length: int = MAX_LENGTH,
    is_listed: Callable[[Sequence[int]], bool] = lambda _: True,
) -> Oracle:
    targets: Adjacency = {vertex: set() for edge in edges for vertex in edge}
    sources: Adjacency = {vertex: set() for vertex in targets}
    for source, target in edges:
        targets[source].add(target)
        sources[target].add(source)
    cycles = [
        tuple(map(str, cycle)) for cycle in find_cycles(targets, sources, max_length) if is_listed(cycle)
    ]
    member_lists = find_components(targets, sources)
    components: dict[str, tuple[str, int]] = {}
    for members in member_lists:
        components.update(dict.fromkeys(map(str, members), (str(min(members)), len(members))))
    length_counts = Counter(map(len, cycles))
    figures = {
        "account_count": len(targets),
        "edge_count": len(set(edges)),
        "cycle_count": len(cycles),
        "cycle_count_by_length": [length_counts[length] for length in range(1, max_length + 1)],
        "cycle_digest": compute_cycle_digest(cycles),
        "component_count": len(member_lists),
        "largest_component_size": max(map(len, member_lists)),
        "component_digest": compute_component_digest(
            (account, row[0]) for account, row in components.items()
        ),
    }
    return Oracle(figures, max_length, cycles, components)
