"""Signals and resource usage of a node's processes."""

import contextlib
import re
import signal
from collections.abc import Iterable
from pathlib import Path

import psutil

from tests.harness.waiting import wait_until


def is_running(process: psutil.Process) -> bool:
    """A zombie is not running: in a container, nothing may ever reap an orphan."""
    try:
        return bool(
            process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
        )
    except psutil.NoSuchProcess:
        return False


def is_pid_running(pid: int) -> bool:
    try:
        return is_running(psutil.Process(pid))
    except psutil.NoSuchProcess:
        return False


def has_active_thread(process: psutil.Process) -> bool:
    """An uninterruptible sleep does not count: a parent stays in it while its vfork child is stopped."""
    statuses = set()
    with contextlib.suppress(psutil.NoSuchProcess):
        for thread in process.threads():
            with contextlib.suppress(psutil.NoSuchProcess):
                statuses.add(psutil.Process(thread.id).status())
    return not statuses.isdisjoint((psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING))


def get_process_tree(pid: int) -> list[psutil.Process]:
    process = psutil.Process(pid)
    return [process, *process.children(recursive=True)]


def send_signal(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_processes(processes: list[psutil.Process]) -> None:
    send_signal(processes, signal.SIGKILL)
    wait_until(
        lambda: not any(map(is_running, processes)), f"{processes} have exited", interval_seconds=0.005
    )


def find_cluster_processes(data_directory: Path) -> list[psutil.Process]:
    """The nodes and etcd members that were started on a directory below `data_directory`."""
    found = []
    # Unlike this loop, psutil.process_iter fails if a process exits and its ID is reused while it is read.
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, FileNotFoundError):
            process = psutil.Process(pid)
            if process.name() in ("roundtrip", "etcd") and any(
                f"{data_directory}/" in argument for argument in process.cmdline()
            ):
                found.append(process)
    return found


def kill_cluster_processes(data_directory: Path) -> None:
    # A node may start an etcd member between the listing and the signal.
    while remaining := find_cluster_processes(data_directory):
        kill_processes(remaining)


def read_cpu_seconds(pid: int) -> float:
    times = psutil.Process(pid).cpu_times()
    return float(times.user + times.system)


def read_peak_rss_bytes(pid: int) -> int:
    match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    if not match:
        raise psutil.NoSuchProcess(pid)
    return int(match[1]) * 1024
