"""Measures reading the results of a complete job."""

import itertools
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context

import pyarrow.dataset

from bench.job import JOB, check_status, follow_job, read_cpu_seconds_since, read_node_values, submit_job
from bench.lookup_client import run_lookups
from bench.scenarios import Scenario
from bench.workloads import Workload
from tests.harness import processes
from tests.harness.client import parse_csv, parse_cycles
from tests.harness.cluster import LocalCluster, Node
from tests.harness.program import JsonObject

LOOKUP_ACCOUNT_COUNT = 20_000
LOOKUP_CLIENT_COUNT = 8
LOOKUP_CONNECTIONS_PER_CLIENT = 4
LOOKUP_SECONDS = 10.0
# Exceeds the start-up time of the lookup clients, so that the node dies under their load.
KILL_DELAY_SECONDS = 4.0
ACCOUNT_QUERY_COUNT = 10
ACCOUNT_PAGE_SIZE = 100


@dataclass(frozen=True)
class CompleteJob:
    cluster: LocalCluster
    scenario: Scenario
    workload: Workload

    def sample_components(self, count: int) -> list[JsonObject]:
        """About `count` evenly spaced rows of `roundtrip components`, as the API returns them."""
        stride = max(self.workload.expected["account_count"] // count, 1)
        command = self.cluster.client.get_command("components", JOB)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
            rows = parse_csv("".join(itertools.islice(reader.stdout or (), 1, None, stride)))
        assert reader.returncode == 0, f"`roundtrip components` exited with {reader.returncode}"
        return [{"account": row[0], "component": row[1], "component_size": int(row[2])} for row in rows]


def measure_stream(job: CompleteJob) -> JsonObject:
    start = time.monotonic()
    with subprocess.Popen(job.cluster.client.get_command("cycles", JOB), stdout=subprocess.PIPE) as reader:
        row_count = int(subprocess.check_output(["wc", "-l"], stdin=reader.stdout)) - 1
    seconds = time.monotonic() - start
    assert (reader.returncode, row_count) == (0, job.workload.expected["cycle_count"]), f"{row_count} rows"
    return {"stream_seconds": seconds, "stream_cycles_per_second": row_count / seconds}


def measure_account_query(job: CompleteJob) -> JsonObject:
    latencies = []
    for row in job.sample_components(ACCOUNT_QUERY_COUNT):
        start = time.monotonic()
        page = job.cluster.client.run(
            "cycles", JOB, "--account", row["account"], "--limit", ACCOUNT_PAGE_SIZE
        )
        latencies.append(time.monotonic() - start)
        assert all(row["account"] in cycle for cycle in parse_cycles(page.stdout)), row
    return {"account_page_worst_seconds": max(latencies)}


def measure_export(job: CompleteJob) -> JsonObject:
    directory = job.cluster.data_directory.with_name("export")
    nodes = job.cluster.list_nodes()
    cpu_at_start = read_node_values(nodes, processes.read_cpu_seconds)
    start = time.monotonic()
    job.cluster.client.run("export", JOB, directory, "--format", "parquet")
    seconds = time.monotonic() - start
    cpu_seconds = sum(read_cpu_seconds_since(nodes, cpu_at_start))
    row_count = pyarrow.dataset.dataset(directory / "cycles", format="parquet").count_rows()
    assert row_count == job.workload.expected["cycle_count"], f"the export has {row_count} cycles"
    size = sum(path.stat().st_size for path in directory.rglob("*.parquet"))
    shutil.rmtree(directory)
    return {
        "export_seconds": seconds,
        "export_bytes": size,
        "export_cycles_per_cpu_second": row_count / max(cpu_seconds, 0.01),
    }


def run_lookup_clients(
    job: CompleteJob, rows: list[JsonObject], prefix: str, nodes: list[Node]
) -> JsonObject:
    token = job.cluster.read_token("read-only")
    endpoints = itertools.cycle(node.endpoint for node in nodes)
    random.Random(0).shuffle(rows)
    with ProcessPoolExecutor(LOOKUP_CLIENT_COUNT, get_context("spawn")) as pool:
        futures = []
        for seed in range(LOOKUP_CLIENT_COUNT):
            targets = list(itertools.islice(endpoints, LOOKUP_CONNECTIONS_PER_CLIENT))
            futures.append(pool.submit(run_lookups, targets, JOB, token, rows, seed, LOOKUP_SECONDS))
        latencies = sorted(latency for future in futures for latency in future.result())
    return {
        f"{prefix}_per_second": len(latencies) / LOOKUP_SECONDS,
        f"{prefix}_p50_ms": latencies[len(latencies) // 2] * 1000,
        f"{prefix}_p99_ms": latencies[len(latencies) * 99 // 100] * 1000,
        f"{prefix}_worst_ms": latencies[-1] * 1000,
    }


def measure_lookups(job: CompleteJob) -> JsonObject:
    rows = job.sample_components(LOOKUP_ACCOUNT_COUNT)
    return run_lookup_clients(job, rows, "lookup", job.cluster.list_nodes())


def measure_lookups_in_search(job: CompleteJob, name: str, killed_node: Node | None = None) -> JsonObject:
    """Look up the complete job while the job `name` searches. A short search covers only part of the time.

    The clients connect to every node but `killed_node`, which dies during the lookups.
    """
    nodes = [node for node in job.cluster.list_nodes() if node.is_running() and node != killed_node]
    rows = job.sample_components(LOOKUP_ACCOUNT_COUNT)
    figures: JsonObject = {}
    clients = threading.Thread(target=lambda: figures.update(run_lookup_clients(job, rows, name, nodes)))

    def on_status(status: JsonObject) -> None:
        if status["phase"] == "search" and clients.ident is None:
            clients.start()
            if killed_node:
                time.sleep(KILL_DELAY_SECONDS)
                killed_node.kill()

    submit_job(job.cluster, name, job.scenario, job.workload)
    with job.cluster.connect_api(nodes[0]) as api:
        status = follow_job(api, name, job.cluster.program.timeout_seconds, on_status)
    check_status(status, job.workload)
    assert clients.ident is not None, "the search ended before the lookups began; use a larger workload"
    clients.join()
    assert figures, "a lookup client failed"
    return figures | {f"{name}_search_seconds": status["phase_seconds"]["search"]}


MEASUREMENTS: dict[str, Callable[[CompleteJob], JsonObject]] = {
    "stream": measure_stream,
    "account": measure_account_query,
    "export": measure_export,
    "lookup": measure_lookups,
    "lookup-in-search": lambda job: measure_lookups_in_search(job, "search_lookup"),
    "lookup-in-failure": lambda job: measure_lookups_in_search(
        job, "failure_lookup", job.cluster.list_workers()[-1]
    ),
}
