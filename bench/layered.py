"""A graph with very many partial paths and one short cycle.

It is a ring of `max_length` + 1 layers, each fully linked to the next, so every cycle through the layers is
too long. At `max_length` 6 it has 7e12 paths of five edges. One more vertex forms a 2-cycle with vertex 0.
"""

import itertools
from pathlib import Path

from tests.harness.graphs import build_ring, write_edges
from tests.harness.oracle import Answer, label_components
from tests.harness.program import JsonObject

LAYER_SIZE = 100


def list_accounts(max_length: int) -> list[str]:
    """The layers in order, then the further vertex."""
    return [str(index) for index in range((max_length + 1) * LAYER_SIZE + 1)]


def write_graph(directory: Path, max_length: int) -> None:
    accounts = list_accounts(max_length)
    layers = list(itertools.batched(accounts[:-1], LAYER_SIZE, strict=True))
    edges = [(accounts[0], accounts[-1]), (accounts[-1], accounts[0])]
    for source, target in build_ring(len(layers)):
        edges += itertools.product(layers[source], layers[target])
    write_edges(directory / "edges.csv", edges)


def compute_answer(max_length: int) -> JsonObject:
    accounts = list_accounts(max_length)
    return Answer([(accounts[0], accounts[-1])], label_components([accounts])).compute_status_fields(
        max_length
    )
