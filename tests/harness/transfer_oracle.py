"""A brute force for time-ordered cycles, and the check of the witnesses that a job lists."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tests.harness.client import parse_csv
from tests.harness.oracle import Cycle, check_same_items, rotate_to_canonical

RATIO_TOLERANCE = 1e-14
WITNESS_HEADER = ["cycle_id", "hop", "transfer_id", "source", "target", "time", "amount"]


class Transfer(NamedTuple):
    """A row of the input. Each has its own ID."""

    id: str
    source: str
    target: str
    time: int
    amount: str


type Chain = tuple[Transfer, ...]


@dataclass(frozen=True)
class Rule:
    """The fields are named as the options of `roundtrip submit` are."""

    min_length: int = 1
    max_length: int = 6
    allow_equal_times: bool = False
    max_span: int | None = None
    max_hop_gap: int | None = None
    min_hop_ratio: float | None = None
    max_hop_ratio: float | None = None

    def can_follow(self, earlier: Transfer, later: Transfer) -> bool:
        gap = later.time - earlier.time
        amount, previous = float(later.amount), float(earlier.amount)
        return (
            (gap > 0 or (gap == 0 and self.allow_equal_times))
            and (self.max_hop_gap is None or gap <= self.max_hop_gap)
            and (
                self.min_hop_ratio is None or amount >= self.min_hop_ratio * (1 - RATIO_TOLERANCE) * previous
            )
            and (
                self.max_hop_ratio is None or amount <= self.max_hop_ratio * (1 + RATIO_TOLERANCE) * previous
            )
        )

    def meets_span(self, chain: Chain) -> bool:
        return self.max_span is None or chain[-1].time - chain[0].time <= self.max_span


def get_cycle(chain: Chain) -> Cycle:
    return rotate_to_canonical([transfer.source for transfer in chain])


def find_closing_times(transfers: Iterable[Transfer], rule: Rule) -> dict[Cycle, int]:
    """Try every sequence of transfers, and return the latest last time of each cycle that has one."""
    transfers_by_source = defaultdict(list)
    chains: list[Chain] = []
    for transfer in transfers:
        transfers_by_source[transfer.source].append(transfer)
        chains.append((transfer,))
    closing_times: dict[Cycle, int] = {}
    while chains:
        chain = chains.pop()
        last = chain[-1]
        if not rule.meets_span(chain):
            continue
        if last.target == chain[0].source and len(chain) >= rule.min_length:
            cycle = get_cycle(chain)
            closing_times[cycle] = max(closing_times.get(cycle, last.time), last.time)
        if len(chain) < rule.max_length and all(last.target != transfer.source for transfer in chain):
            chains += [
                (*chain, later) for later in transfers_by_source[last.target] if rule.can_follow(last, later)
            ]
    return closing_times


def parse_witnesses(text: str, transfers: Iterable[Transfer]) -> list[Chain]:
    """Parse the CSV of `roundtrip cycles --transfers`, and check each row's accounts and amount."""
    header, *rows = parse_csv(text)
    assert header == WITNESS_HEADER, header
    transfers_by_id = {transfer.id: transfer for transfer in transfers}
    chains = defaultdict(list)
    for cycle_id, hop, transfer_id, source, target, _, amount in rows:
        transfer = transfers_by_id[transfer_id]
        assert (source, target, amount) == (transfer.source, transfer.target, transfer.amount), transfer
        chains[cycle_id].append(transfer)
        assert int(hop) == len(chains[cycle_id]), f"cycle {cycle_id} has hop {hop} out of order"
    return sorted(map(tuple, chains.values()))


def check_witnesses(witnesses: Sequence[Chain], rule: Rule, closing_times: dict[Cycle, int]) -> None:
    """Check that each cycle has one witness, which meets the rule and ends as late as any can."""
    for chain in witnesses:
        sources = [transfer.source for transfer in chain]
        assert [transfer.target for transfer in chain] == [*sources[1:], sources[0]], f"{chain} is no cycle"
        assert rule.meets_span(chain), f"{chain} exceeds the span"
        assert all(itertools.starmap(rule.can_follow, itertools.pairwise(chain))), f"{chain} breaks the rule"
    check_same_items(
        "closing times", [(get_cycle(chain), chain[-1].time) for chain in witnesses], closing_times.items()
    )
