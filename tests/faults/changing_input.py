"""An input directory that changes. Each version has another answer, which an `input` event records."""

import os
import threading
from pathlib import Path

from tests.faults.history import HistoryWriter
from tests.harness.digest import compute_cycle_digest

CYCLE_COUNT = 500
# Makes the file large enough for several ingest workers.
MEMO = "x" * 1500
HEADER = "source,target,memo\n"
# All IDs have the same length, so all versions of a file have the same size.
FIRST_ACCOUNT = 10**9
MODIFIED_NS = 10**18


class ChangingInput:
    """Thread-safe. Each change is one rename, so the directory always holds exactly one version."""

    def __init__(self, directory: Path, history: HistoryWriter) -> None:
        self.directory, self._history = directory, history
        self._cycles_by_file: dict[str, list[tuple[str, str]]] = {}
        self._next_account = FIRST_ACCOUNT
        self._lock = threading.Lock()
        directory.mkdir()
        self.rewrite_file()

    def rewrite_file(self) -> None:
        """Replace every row of the first file, and keep its size and modification time."""
        self._write_file("part-0.csv", CYCLE_COUNT)

    def add_file(self) -> None:
        self._write_file(f"part-{len(self._cycles_by_file)}.csv", 1)

    def _write_file(self, name: str, cycle_count: int) -> None:
        """A cycle has one edge in each half of the file, so a mixture of two versions loses cycles."""
        with self._lock:
            accounts = range(self._next_account, self._next_account + 2 * cycle_count, 2)
            self._next_account = accounts.stop
            cycles = self._cycles_by_file[name] = [(str(account), str(account + 1)) for account in accounts]
            edges = cycles + [(target, source) for source, target in cycles]
            temporary_path = self.directory.with_suffix(".tmp")
            temporary_path.write_text(
                HEADER + "".join(f"{source},{target},{MEMO}\n" for source, target in edges)
            )
            os.utime(temporary_path, ns=(MODIFIED_NS, MODIFIED_NS))
            digest = compute_cycle_digest(
                [cycle for cycles in self._cycles_by_file.values() for cycle in cycles]
            )
            invoked = self._history.get_time()
            temporary_path.rename(self.directory / name)
            self._history.record_event("input", invoked, cycle_digest=digest)
