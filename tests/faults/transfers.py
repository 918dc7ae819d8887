"""The transfers of a time-ordered fault test on the graph of oracle.py, and its answer."""

import csv
import itertools
import random
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from tests.faults.oracle import FILE_COUNT, Edge, Oracle, solve_graph

# Few values, so that times tie and a cycle has several witnesses.
TIME_COUNT = 12
AMOUNTS = (80, 90, 100)
TRANSFERS_PER_EDGE_MAX = 5
MAX_SPAN = 9
MAX_HOP_GAP = 3
MIN_HOP_RATIO = 0.85
TIME_ORDER_OPTIONS = {
    "time_ordered": True,
    "id_column": "id",
    "allow_equal_times": True,
    "max_span": str(MAX_SPAN),
    "max_hop_gap": str(MAX_HOP_GAP),
    "min_hop_ratio": str(MIN_HOP_RATIO),
}


class Transfer(NamedTuple):
    """A row of the input."""

    id: int
    source: int
    target: int
    time: int
    amount: int


def can_follow(earlier: Transfer, later: Transfer) -> bool:
    return 0 <= later.time - earlier.time <= MAX_HOP_GAP and later.amount >= MIN_HOP_RATIO * earlier.amount


class TransferGraph:
    def __init__(self, edges: Sequence[Edge], seed: int) -> None:
        generator = random.Random(f"transfers {seed}")
        repeated_edges = (edge for edge in edges for _ in range(generator.randint(1, TRANSFERS_PER_EDGE_MAX)))
        self._edges = edges
        self._transfers = [
            Transfer(index, *edge, generator.randrange(TIME_COUNT), generator.choice(AMOUNTS))
            for index, edge in enumerate(repeated_edges)
        ]
        self._transfers_by_edge: dict[Edge, list[Transfer]] = {}
        for transfer in self._transfers:
            self._transfers_by_edge.setdefault((transfer.source, transfer.target), []).append(transfer)

    def write_input(self, directory: Path, memo_bytes: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        memo = "x" * (memo_bytes * len(self._edges) // len(self._transfers))
        for index in range(FILE_COUNT):
            with (directory / f"part-{index}.csv").open("w", newline="") as file:
                rows = ((*transfer, memo) for transfer in self._transfers[index::FILE_COUNT])
                csv.writer(file, lineterminator="\n").writerows([(*Transfer._fields, "memo"), *rows])

    def find_closing_time(self, cycle: Sequence[int]) -> int | None:
        """The latest last time of a qualifying choice of transfers, or None if there is no such choice."""
        hops = [self._transfers_by_edge[edge] for edge in itertools.pairwise([*cycle, cycle[0]])]
        times: list[int] = []
        for first_hop in range(len(hops)):
            chains = {(transfer.time, transfer) for transfer in hops[first_hop]}
            for hop in hops[first_hop + 1 :] + hops[:first_hop]:
                chains = {
                    (first_time, transfer)
                    for first_time, last in chains
                    for transfer in hop
                    if can_follow(last, transfer) and transfer.time - first_time <= MAX_SPAN
                }
                if not chains:
                    break
            times += (last.time for _, last in chains)
        return max(times, default=None)

    def solve(self) -> Oracle:
        return solve_graph(self._edges, is_listed=lambda cycle: self.find_closing_time(cycle) is not None)

    def check_witnesses(self, lines: Iterable[str], cycle_count: int) -> None:
        """`lines` is the output of `cycles --transfers` for a complete job."""
        witnesses: dict[str, list[Transfer]] = {}
        for row in sorted(csv.DictReader(lines), key=lambda row: int(row["hop"])):
            transfer = Transfer(*(int(row[key]) for key in ("transfer_id", *Transfer._fields[1:])))
            assert transfer == self._transfers[transfer.id], f"{row} is not in the input"
            witnesses.setdefault(row["cycle_id"], []).append(transfer)
        assert len(witnesses) == cycle_count, f"{len(witnesses)} witnesses for {cycle_count} cycles"
        for witness in witnesses.values():
            cycle = [transfer.source for transfer in witness]
            assert (
                [transfer.target for transfer in witness] == [*cycle[1:], cycle[0]]
                and all(itertools.starmap(can_follow, itertools.pairwise(witness)))
                and witness[-1].time - witness[0].time <= MAX_SPAN
                and witness[-1].time == self.find_closing_time(cycle)
            ), f"{witness} is not a latest qualifying choice"
