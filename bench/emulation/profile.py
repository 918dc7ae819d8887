"""Samples a job's packets, CPU time and idle share, and prices them as on separate machines."""

import contextlib
import itertools
import os
import statistics
import time
from dataclasses import dataclass
from pathlib import Path

from bench.emulation.network import DelayedNetwork, Traffic
from bench.node_usage import read_cpu_seconds
from tests.harness.cluster import Node
from tests.harness.program import JsonObject

# The CPU time that both ends spend on a tunnelled network; see docs/scaling.md.
PACKET_SECONDS = 130e-6
BYTE_SECONDS = 2.6e-9
SAMPLE_INTERVAL_SECONDS = 0.25
TIMELINE_POINT_COUNT = 10


@dataclass(frozen=True)
class Sample:
    time: float
    traffic: Traffic
    cpu_seconds: float
    # Since the previous sample.
    idle_share: float


def read_runnable_seconds(pid: int) -> dict[str, float]:
    """The time for which each thread has run or has waited for a core, by thread ID."""
    seconds = {}
    with contextlib.suppress(FileNotFoundError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):  # noqa: PTH208
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                run_ns, wait_ns, _ = Path(f"/proc/{pid}/task/{thread_id}/schedstat").read_bytes().split()
                seconds[thread_id] = (int(run_ns) + int(wait_ns)) / 1e9
    return seconds


class JobProfile:
    """A node counts as idle while it has fewer runnable threads than `thread_count`.

    Threads that wait for the same core count separately within a sample, so the idle share is a lower bound.
    """

    def __init__(self, network: DelayedNetwork, nodes: list[Node], thread_count: int) -> None:
        self._network, self._nodes, self._thread_count = network, nodes, thread_count
        self._runnable_seconds = {node.pid: read_runnable_seconds(node.pid) for node in nodes}
        self._phase = "ingest"
        self._last_sample = self._create_sample(idle_share=0)
        self._samples_by_phase = {self._phase: [self._last_sample]}

    def record_status(self, status: JsonObject) -> None:
        elapsed_seconds = time.monotonic() - self._last_sample.time
        if status["phase"] == self._phase and elapsed_seconds < SAMPLE_INTERVAL_SECONDS:
            return
        idle_share = statistics.mean(self._measure_idle_share(node, elapsed_seconds) for node in self._nodes)
        self._last_sample = self._create_sample(idle_share)
        self._samples_by_phase[self._phase].append(self._last_sample)
        self._phase = status["phase"]
        self._samples_by_phase.setdefault(self._phase, [self._last_sample])

    def summarize_phases(self) -> JsonObject:
        return {
            f"{phase}_{name}": value
            for phase, samples in self._samples_by_phase.items()
            if len(samples) > 1
            for name, value in summarize_samples(samples).items()
        }

    def _create_sample(self, idle_share: float) -> Sample:
        cpu_seconds = sum(read_cpu_seconds(self._nodes).values())
        return Sample(time.monotonic(), self._network.read_traffic(), cpu_seconds, idle_share)

    def _measure_idle_share(self, node: Node, elapsed_seconds: float) -> float:
        previous = self._runnable_seconds[node.pid]
        current = self._runnable_seconds[node.pid] = read_runnable_seconds(node.pid)
        runnable_seconds = sum(seconds - previous.get(thread_id, 0) for thread_id, seconds in current.items())
        return max(0, 1 - runnable_seconds / elapsed_seconds / self._thread_count)


def compute_idle_share(samples: list[Sample], start_time: float, end_time: float) -> float:
    idle_seconds = sum(
        sample.idle_share * max(0, min(sample.time, end_time) - max(previous.time, start_time))
        for previous, sample in itertools.pairwise(samples)
    )
    return idle_seconds / (end_time - start_time)


def summarize_samples(samples: list[Sample]) -> JsonObject:
    first, last = samples[0], samples[-1]
    traffic = last.traffic - first.traffic
    packet_count = sum(traffic.packet_counts)
    network_seconds = packet_count * PACKET_SECONDS + traffic.byte_count * BYTE_SECONDS
    step_seconds = (last.time - first.time) / TIMELINE_POINT_COUNT
    times = [first.time + index * step_seconds for index in range(TIMELINE_POINT_COUNT + 1)]
    return {
        "wire_gb": traffic.byte_count / 1e9,
        "packet_count": packet_count,
        "mean_packet_kb": traffic.byte_count / max(packet_count, 1) / 1000,
        "priced_core_seconds": last.cpu_seconds - first.cpu_seconds + network_seconds,
        "idle_share": compute_idle_share(samples, first.time, last.time),
        "idle_percent_by_tenth": [
            round(100 * compute_idle_share(samples, *interval)) for interval in itertools.pairwise(times)
        ],
        "packet_counts_by_size": traffic.packet_counts,
    }
