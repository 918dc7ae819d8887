"""Measures the rate and latency of component lookups, on an idle cluster and during a search."""

import itertools
import random
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from bench.complete_job import CompleteJob
from bench.job import JOB, check_status, follow_job, submit_job
from bench.lookup_client import run_lookups
from tests.harness.cluster import Node
from tests.harness.program import JsonObject

LOOKUP_ACCOUNT_COUNT = 20_000
LOOKUP_CLIENT_COUNT = 8
LOOKUP_CONNECTIONS_PER_CLIENT = 4
LOOKUP_SECONDS = 10.0
# Exceeds the start-up time of the lookup clients, so that the node dies under their load.
KILL_DELAY_SECONDS = 4.0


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
