"""Injects a scenario's faults as the search progresses."""

import signal
import threading
from collections.abc import Callable, Sequence
from typing import Self

from bench.scenarios import Fault
from bench.segments import SegmentHashes, hash_segment_files
from tests.harness import processes
from tests.harness.cluster import LocalCluster, Node
from tests.harness.program import JsonObject

PAUSE_SECONDS = 30.0
# A slow node runs for one tenth of each period.
SLOW_PERIOD_SECONDS = 0.05
SLOW_RUNNING_SHARE = 0.1


class FaultInjector:
    """The end of its `with` statement resumes every paused or slow node."""

    def __init__(self, cluster: LocalCluster, faults: Sequence[Fault], expected_cycle_count: int) -> None:
        self._expected_cycle_count = expected_cycle_count
        self._is_finished = threading.Event()
        self._threads: list[threading.Thread] = []
        # The targets are chosen before the job starts, so that injecting a fault takes no time.
        workers = cluster.list_workers()
        self._pending = [
            (fault, cluster.find_coordinator() if fault.kind == "kill-coordinator" else workers.pop())
            for fault in faults
        ]
        self.target_ids = {node.id for _, node in self._pending}
        self._nodes = cluster.list_nodes()
        # Both describe the first fault. The hashes are complete at the end of the `with` statement.
        self.cycle_count_at_fault: int | None = None
        self.hashes_at_fault: SegmentHashes = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        self._is_finished.set()
        for thread in self._threads:
            thread.join()
        if self._pending and not exception_type:
            raise AssertionError(f"the job completed before {self._pending[0][0]}; use a larger workload")

    def find_unaffected_node(self) -> Node:
        return next(node for node in self._nodes if node.id not in self.target_ids)

    def inject_due_faults(self, status: JsonObject) -> None:
        if status["phase"] != "search":
            return
        cycle_count = status["committed_cycle_count"]
        while self._pending and cycle_count >= self._pending[0][0].cycle_share * self._expected_cycle_count:
            self._inject_fault(*self._pending.pop(0), cycle_count)

    def _inject_fault(self, fault: Fault, node: Node, cycle_count: int) -> None:
        if fault.kind in ("kill-worker", "kill-coordinator"):
            node.kill()
        else:
            action = self._pause_node if fault.kind == "pause-worker" else self._slow_node
            self._start_thread(lambda: action(node))
        if self.cycle_count_at_fault is None:
            self.cycle_count_at_fault = cycle_count
            self._start_thread(lambda: self.hashes_at_fault.update(hash_segment_files(self._nodes)))

    def _start_thread(self, action: Callable[[], None]) -> None:
        self._threads.append(threading.Thread(target=action))
        self._threads[-1].start()

    def _pause_node(self, node: Node) -> None:
        node.send_signal(signal.SIGSTOP)
        self._is_finished.wait(PAUSE_SECONDS)
        node.send_signal(signal.SIGCONT)

    def _slow_node(self, node: Node) -> None:
        tree = processes.get_process_tree(node.pid)
        while not self._is_finished.wait(SLOW_PERIOD_SECONDS * SLOW_RUNNING_SHARE):
            processes.send_signal(tree, signal.SIGSTOP)
            self._is_finished.wait(SLOW_PERIOD_SECONDS * (1 - SLOW_RUNNING_SHARE))
            processes.send_signal(tree, signal.SIGCONT)
