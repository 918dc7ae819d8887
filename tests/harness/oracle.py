"""Two slow, independent ways to compute a job's answer, and the comparison of answers."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tests.harness.digest import compute_component_digest, compute_cycle_digest
from tests.harness.program import JsonObject

type Edge = tuple[str, str]
type Cycle = tuple[str, ...]

EXAMPLE_COUNT_MAX = 5


class Component(NamedTuple):
    label: str
    size: int


@dataclass(frozen=True, repr=False)
class Answer:
    # Sorted, and with any duplicate kept.
    cycles: list[Cycle]
    components: dict[str, Component]

    def compute_status_fields(self, max_length: int) -> JsonObject:
        """The fields that a job's status reports about this answer."""
        counts = Counter(map(len, self.cycles))
        return {
            "max_length": max_length,
            "account_count": len(self.components),
            "cycle_count": len(self.cycles),
            "cycle_count_by_length": [counts[length] for length in range(1, max_length + 1)],
            "cycle_digest": compute_cycle_digest(self.cycles),
            "component_count": len(set(self.components.values())),
            "largest_component_size": max((size for _, size in self.components.values()), default=0),
            "component_digest": compute_component_digest(
                (account, label) for account, (label, _) in self.components.items()
            ),
        }


def get_shortlex_key(account: str) -> tuple[int, bytes]:
    return len(account.encode()), account.encode()


def rotate_to_canonical(cycle: Sequence[str]) -> Cycle:
    index = cycle.index(min(cycle, key=get_shortlex_key))
    return (*cycle[index:], *cycle[:index])


def label_components(member_sets: Iterable[Collection[str]]) -> dict[str, Component]:
    components = {}
    for members in member_sets:
        components.update(dict.fromkeys(members, Component(min(members, key=get_shortlex_key), len(members))))
    return components


def build_adjacency(edges: Iterable[Edge]) -> dict[str, set[str]]:
    targets: dict[str, set[str]] = {}
    for source, target in edges:
        targets.setdefault(source, set()).add(target)
        targets.setdefault(target, set())
    return targets


def find_reachable(targets: Mapping[str, set[str]], start: str) -> set[str]:
    reached, stack = {start}, [start]
    while stack:
        unseen = targets[stack.pop()] - reached
        reached |= unseen
        stack += unseen
    return reached


def solve_by_brute_force(edges: Iterable[Edge], max_length: int, min_length: int = 1) -> Answer:
    """Follow the definitions: try every simple path from its smallest ID, and test mutual reachability."""
    targets = build_adjacency(edges)
    order = {account: index for index, account in enumerate(sorted(targets, key=get_shortlex_key))}
    cycles = []
    paths: list[Cycle] = [(account,) for account in targets]
    while paths:
        path = paths.pop()
        for target in targets[path[-1]]:
            if target == path[0] and len(path) >= min_length:
                cycles.append(path)
            elif len(path) < max_length and order[target] > order[path[0]] and target not in path:
                paths.append((*path, target))
    reachable = {account: find_reachable(targets, account) for account in targets}
    member_sets = {
        frozenset(other for other in reachable[account] if account in reachable[other]) for account in targets
    }
    return Answer(sorted(cycles), label_components(member_sets))


def solve_with_networkx(edges: Iterable[Edge], max_length: int, min_length: int = 1) -> Answer:
    import networkx  # noqa: PLC0415 - the import takes 0.2 s, and most users of this module do not need it

    graph = networkx.DiGraph(list(edges))
    cycles = networkx.simple_cycles(graph, length_bound=max_length)
    return Answer(
        sorted(rotate_to_canonical(cycle) for cycle in cycles if len(cycle) >= min_length),
        label_components(networkx.strongly_connected_components(graph)),
    )


def check_same_items(name: str, actual: Iterable[object], expected: Iterable[object]) -> None:
    """Compare two multisets, with a short message however large they are."""
    actual_counts, expected_counts = Counter(actual), Counter(expected)
    missing, extra = expected_counts - actual_counts, actual_counts - expected_counts
    if missing or extra:
        raise AssertionError(
            f"{name}: {missing.total()} of {expected_counts.total()} missing "
            f"{list(missing)[:EXAMPLE_COUNT_MAX]}, {extra.total()} extra {list(extra)[:EXAMPLE_COUNT_MAX]}"
        )


def check_answer(actual: Answer, expected: Answer) -> None:
    check_same_items("cycles", actual.cycles, expected.cycles)
    check_same_items("components", actual.components.items(), expected.components.items())


def check_fields(actual: JsonObject, expected: JsonObject) -> None:
    """Check that `actual` has every key of `expected`, with the same value."""
    differences = [
        f"{key} is {actual.get(key)!r}, expected {value!r}"
        for key, value in expected.items()
        if actual.get(key) != value
    ]
    if differences:
        raise AssertionError("; ".join(differences))
