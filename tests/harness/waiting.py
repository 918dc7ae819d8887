"""Waits for a condition."""

import reprlib
import sys
import time
from collections.abc import Callable, Iterable
from types import FrameType

# Ends a hang. It is far above any expected duration, also under a sanitizer on a busy machine.
TIMEOUT_SECONDS = 300.0

VALUE_FORMAT = reprlib.Repr(maxlevel=2, maxdict=12, maxstring=200, maxother=200)


def describe_probed_values(probe: Callable[[], object]) -> list[str]:
    """Call `probe` once, and describe the values that it and the functions that it called have returned."""
    own_frame = sys._getframe()
    descriptions = []

    def record_return(frame: FrameType, event: str, value: object) -> None:
        caller = frame.f_back
        if event == "return" and caller and own_frame in (caller, caller.f_back):
            descriptions.append(f"{frame.f_code.co_name} returned {VALUE_FORMAT.repr(value)}")

    sys.setprofile(record_return)
    try:
        probe()
    except Exception as error:
        return [f"the probe raised {error!r}"]
    finally:
        sys.setprofile(None)
    return descriptions[-3:]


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
            error = TimeoutError(f"timeout after {timeout_seconds} s waiting until {description}")
            for value_description in describe_probed_values(probe):
                error.add_note(f"after the timeout, {value_description}")
            raise error
        time.sleep(interval_seconds)
    return value


def wait_for_line(stream: Iterable[str], prefix: str) -> None:
    """Consume `stream` through the first line that starts with `prefix`."""
    assert any(line.startswith(prefix) for line in stream), f"no line starts with {prefix!r}"
