"""Waits for a condition."""

import time
from collections.abc import Callable, Iterable

# Ends a hang. It is far above any expected duration, also under a sanitizer on a busy machine.
TIMEOUT_SECONDS = 300.0


def wait_until[T](
    probe: Callable[[], T | None],
    description: str,
    timeout_seconds: float = TIMEOUT_SECONDS,
    interval_seconds: float = 0.05,
) -> T:
    """Return the first true value of `probe`, or raise TimeoutError with `description`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s waiting until {description}")
        time.sleep(interval_seconds)
    return value


def wait_for_line(stream: Iterable[str], prefix: str) -> None:
    """Consume `stream` through the first line that starts with `prefix`."""
    assert any(line.startswith(prefix) for line in stream), f"no line starts with {prefix!r}"
