"""A pytest plugin that runs each worker of pytest-xdist in a session of its own.

Linux divides CPU time among sessions. In one session, all workers together would get the share of one node.
"""

import contextlib
import os
import signal

import psutil
import pytest


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_keyboard_interrupt(excinfo: pytest.ExceptionInfo[BaseException]) -> None:
    """The terminal's SIGINT does not reach another session, but a worker needs it to stop its clusters."""
    if "PYTEST_XDIST_WORKER" not in os.environ and excinfo.type is KeyboardInterrupt:
        for child in psutil.Process().children():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGINT)
