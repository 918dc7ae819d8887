"""Gives each local node cores of its own, of unequal speed."""

import contextlib
import os
import subprocess
from collections.abc import Iterator

import psutil

from tests.harness.cluster import Node

# A slow core runs its nodes at half speed.
SLOW_CORE_INTERVAL = 4


@contextlib.contextmanager
def emulate_unequal_cores(nodes: list[Node], thread_count: int) -> Iterator[None]:
    """Pin the nodes to the cores in turn, and run one busy loop per node on every fourth core."""
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        for index, node in enumerate(nodes):
            core_indexes = {(index * thread_count + offset) % len(cores) for offset in range(thread_count)}
            for thread in psutil.Process(node.pid).threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, {cores[core_index] for core_index in core_indexes})
            for core_index in core_indexes:
                if core_index // thread_count % SLOW_CORE_INTERVAL == SLOW_CORE_INTERVAL - 1:
                    stack.callback(stop_process, start_busy_loop(cores[core_index]))
        yield


def start_busy_loop(core: int) -> subprocess.Popen[bytes]:
    """Like a node, it has a session of its own, because Linux divides CPU time among sessions."""
    prefix = ["setpriv", "--pdeathsig", "KILL", "taskset", "--cpu-list", str(core)]
    return subprocess.Popen([*prefix, "sh", "-c", "while :; do :; done"], start_new_session=True)


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()
