"""Seeded test graphs, and the files that hold them."""

import csv
import random
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from tests.harness.oracle import Edge

type NumberedEdge = tuple[int, int]
type IdKind = Literal["integer", "string", "mixed"]

ID_KINDS: tuple[IdKind, ...] = ("integer", "string", "mixed")
# IDs that a parser or an integer fast path may merge, reorder or lose.
AMBIGUOUS_IDS = (
    *("0", "00", "7", "007", "+7", "-7", "7.5", "1e3", "1000", "0x10", "NO", "false", "true"),
    *(str(2**bits + offset) for bits in (32, 53, 63, 64) for offset in (-1, 0, 1)),
    *("a", "B", "é", "ab", "口座", "a b", "a,b", 'a"b', "=1+1", "<b>x</b>", "z" * 300),
)
# Beside AMBIGUOUS_IDS, these are accounts only with `--ids exact`.
EXACT_ONLY_IDS = ("7.0", "A", "e\u0301", "ab\u200b", "NA", "null", "1.23457E+17")


def draw_id(generator: random.Random, kind: IdKind) -> str:
    if kind == "integer":
        return str(generator.randrange(10 ** generator.randint(1, 18)))
    if kind == "string":
        return generator.choice("DFG") + "".join(generator.choices("0123ABcd", k=generator.randint(1, 24)))
    if generator.random() < 0.5:
        return generator.choice(AMBIGUOUS_IDS)
    return draw_id(generator, generator.choice(("integer", "string")))


def assign_ids[V](generator: random.Random, edges: Iterable[tuple[V, V]], kind: IdKind) -> list[Edge]:
    """Give every vertex a distinct random ID, and shuffle the edges."""
    ids: dict[V, str] = {}
    used_ids = set()

    def get_id(vertex: V) -> str:
        while vertex not in ids:
            if (candidate := draw_id(generator, kind)) not in used_ids:
                used_ids.add(candidate)
                ids[vertex] = candidate
        return ids[vertex]

    renamed = [(get_id(source), get_id(target)) for source, target in edges]
    generator.shuffle(renamed)
    return renamed


def draw_subgraph(generator: random.Random, vertices: range, degree: float) -> list[NumberedEdge]:
    """Random edges, uniform or skewed to a few hubs, of which none, some or half have a reverse."""
    skew = generator.choice((0, 0.5, 1))
    reciprocity = generator.choice((0, 0.2, 0.5))
    weights = [(index + 1) ** -skew for index in range(len(vertices))]
    edges = []
    for _ in range(round(len(vertices) * degree)):
        source, target = generator.choices(vertices, weights, k=2)
        edges += [(source, target), (target, source)][: 1 + (generator.random() < reciprocity)]
    return edges


def draw_graph(generator: random.Random, max_length: int) -> list[NumberedEdge]:
    """A graph on which a brute force up to `max_length` is fast.

    It has several dense subgraphs, one-way edges between them, self-loops, repeated edges, and rings with
    chords whose lengths are around `max_length`.
    """
    edges: list[NumberedEdge] = []
    vertex_count = 0
    for _ in range(generator.randint(2, 4)):
        size = generator.randint(5, 60 if max_length <= 6 else 24 if max_length <= 10 else 18)
        degree = generator.uniform(1.5, 2.5 + 12 / max(max_length, 3))
        edges += draw_subgraph(generator, range(vertex_count, vertex_count + size), degree)
        vertex_count += size
    for length in range(max(max_length - 1, 1), max_length + 2):
        ring = [generator.randrange(vertex_count), *range(vertex_count, vertex_count + length - 1)]
        vertex_count += length - 1
        edges += zip(ring, [*ring[1:], ring[0]], strict=True)
        edges += [(generator.choice(ring), generator.choice(ring)) for _ in range(generator.randint(0, 2))]
    for _ in range(generator.randint(0, 12)):
        first, second = sorted(generator.choices(range(vertex_count + 5), k=2))
        edges.append((first, second))
    return edges + generator.choices(edges, k=5)


def build_path(length: int) -> list[NumberedEdge]:
    return [(index, index + 1) for index in range(length - 1)]


def build_ring(length: int) -> list[NumberedEdge]:
    return [*build_path(length), (length - 1, 0)]


def build_two_way_chain(length: int) -> list[NumberedEdge]:
    return [*build_path(length), *((target, source) for source, target in build_path(length))]


def build_ladder(length: int) -> list[NumberedEdge]:
    """Two rails in opposite directions, joined by rungs in alternating directions."""
    edges = [(2 * source, 2 * target) for source, target in build_path(length)]
    edges += [(2 * target + 1, 2 * source + 1) for source, target in build_path(length)]
    return edges + [(2 * index + 1 - index % 2, 2 * index + index % 2) for index in range(length)]


def build_chain_of_rings(length: int) -> list[NumberedEdge]:
    """`length` components of three vertices, each with an edge to the next."""
    edges = [
        (3 * index + source, 3 * index + target)
        for index in range(length)
        for source, target in build_ring(3)
    ]
    return edges + [(3 * source + 1, 3 * target) for source, target in build_path(length)]


def write_edges(path: Path, edges: Iterable[tuple[object, object]]) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([("source", "target"), *edges])
    return path


def read_edges(*paths: Path) -> list[Edge]:
    """Read CSV files that have a header and two columns."""
    edges = []
    for path in paths:
        with path.open(newline="", encoding="utf-8-sig") as file:
            edges += [(source, target) for source, target in list(csv.reader(file))[1:]]
    return edges
