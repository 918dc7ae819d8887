"""The order-independent digests of a cycle set and of an SCC partition. Arithmetic is modulo 2^64."""

import functools
from collections.abc import Iterable, Sequence

MASK = 2**64 - 1


def mix_bits(value: int) -> int:
    value &= MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def hash_account(account: str) -> int:
    value = 0xCBF29CE484222325
    for byte in account.encode():
        value = (value ^ byte) * 0x100000001B3 & MASK
    return mix_bits(value)


@functools.lru_cache(maxsize=1 << 20)
def hash_edge(source: str, target: str) -> int:
    return mix_bits(hash_account(source) + 3 * hash_account(target))


def format_digest(terms: Iterable[int]) -> str:
    return f"{sum(terms) & MASK:016x}"


def compute_cycle_digest(cycles: Iterable[Sequence[str]]) -> str:
    return format_digest(mix_bits(sum(map(hash_edge, cycle, (*cycle[1:], cycle[0])))) for cycle in cycles)


def compute_component_digest(account_labels: Iterable[tuple[str, str]]) -> str:
    return format_digest(hash_edge(account, label) for account, label in account_labels)
