"""What the checkers report."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from tests.faults.history import Event

PRINTED_COUNT_MAX = 5


class Violation(NamedTuple):
    # P1 to P9, or "recovery" for a failure to make progress or to stay alive.
    promise: str
    message: str
    event: Event

    def __str__(self) -> str:
        return f"{self.promise}: {self.message} [{describe_event(self.event)}]"


def describe_event(event: Event) -> str:
    subject = " ".join(str(event[key]) for key in ("type", "name", "job", "node") if event.get(key))
    return f"{subject} at {event['invoked']:.3f}-{event['completed']:.3f} s"


def format_violations(violations: Sequence[Violation]) -> str:
    """The first few violations of each promise."""
    lines = []
    for promise, count in Counter(violation.promise for violation in violations).items():
        selected = [str(violation) for violation in violations if violation.promise == promise]
        lines += [f"{count} violations of {promise}", *selected[:PRINTED_COUNT_MAX]]
    return "\n".join(lines)


def check_agreement(
    promise: str, name: str, observations: Iterable[tuple[Any, Any, Event]]
) -> Iterator[Violation]:
    """All (key, value, event) with the same key must have the same value."""
    first_observations: dict[Any, tuple[Any, Event]] = {}
    for key, value, event in observations:
        first_value, first_event = first_observations.setdefault(key, (value, event))
        if value != first_value:
            message = f"{name} {key} is {value}, but was {first_value} in {describe_event(first_event)}"
            yield Violation(promise, message, event)
