"""Times one job from submit to complete, and checks its answer."""

import statistics
import time
from collections.abc import Callable

from bench.emulation.network import DelayedNetwork
from bench.emulation.profile import JobProfile
from bench.faults import FaultInjector
from bench.node_usage import read_cpu_seconds, read_cpu_seconds_since, read_peak_rss_bytes
from bench.scenarios import Scenario
from bench.segments import check_earlier_segments
from bench.workloads import Workload
from tests.harness.api import REQUEST_ERRORS, ApiClient
from tests.harness.cluster import LocalCluster, Node
from tests.harness.oracle import check_fields
from tests.harness.program import JsonObject

JOB = "bench"
# A status request returns at once when the job completes, so this bounds only the detection of a phase.
POLL_SECONDS = 0.1
# No benchmark restarts a node, so a job that stalls for this long has lost every copy of some data.
STALL_SECONDS_MAX = 60
FINAL_STATES = ("complete", "failed", "cancelled")


class JobRefusedError(Exception):
    """The job does not fit the nodes' memory."""


def submit_job(cluster: LocalCluster, job: str, scenario: Scenario, workload: Workload) -> None:
    cluster.client.submit_job(
        job,
        workload.path,
        strategy=scenario.strategy,
        partitions=scenario.partitions,
        **{"max_length": scenario.max_length, **workload.options},
    )


def follow_job(
    api: ApiClient, job: str, timeout_seconds: float, on_status: Callable[[JsonObject], object]
) -> JsonObject:
    """Pass each status to `on_status` until the job ends or stays stalled, and return the last."""
    deadline = time.monotonic() + timeout_seconds
    last_reply: object = None
    last_running_time = time.monotonic()
    while time.monotonic() < deadline:
        try:
            last_reply = status = api.get_status(job, POLL_SECONDS)
        except REQUEST_ERRORS as error:  # expected during a coordinator election
            last_reply = error
            time.sleep(POLL_SECONDS)
            continue
        if status["state"] != "stalled":
            last_running_time = time.monotonic()
        if status["state"] in FINAL_STATES or time.monotonic() > last_running_time + STALL_SECONDS_MAX:
            return status
        on_status(status)
    raise TimeoutError(f"job {job} did not end in {timeout_seconds} s; last reply: {last_reply}")


def check_status(status: JsonObject, workload: Workload) -> None:
    if status["state"] == "failed" and "it needs --node-memory" in status["reason"]:
        raise JobRefusedError(status["reason"])
    assert status["state"] == "complete", f"the job is {status['state']}: {status['reason']}"
    check_fields(status, workload.expected)


def check_fault_kept_segments(
    cluster: LocalCluster, injector: FaultInjector, nodes: list[Node]
) -> JsonObject:
    survivors = [node for node in nodes if node.is_running()]
    with cluster.connect_api(injector.find_unaffected_node()) as api:
        segments = api.get_json(f"/v1/jobs/{JOB}/segments")["segments"]
    cycle_count = injector.cycle_count_at_fault or 0
    return check_earlier_segments(injector.hashes_at_fault, cycle_count, segments, survivors)


def measure_job(
    cluster: LocalCluster, scenario: Scenario, workload: Workload, network: DelayedNetwork | None
) -> JsonObject:
    nodes = cluster.list_nodes()
    profile = JobProfile(network, nodes, scenario.threads) if network else None
    cpu_at_search: dict[str, float] = {}
    status_at_search: JsonObject = {}
    with FaultInjector(cluster, scenario.faults, workload.expected["cycle_count"]) as injector:

        def on_status(status: JsonObject) -> None:
            if status["phase"] == "search" and not cpu_at_search:
                status_at_search.update(status)
                cpu_at_search.update(read_cpu_seconds(nodes))
            injector.inject_due_faults(status)
            if profile:
                profile.record_status(status)

        with cluster.connect_api(injector.find_unaffected_node()) as api:
            cpu_at_submit = read_cpu_seconds(nodes)
            start = time.monotonic()
            submit_job(cluster, JOB, scenario, workload)
            status = follow_job(api, JOB, cluster.program.timeout_seconds, on_status)
            seconds = time.monotonic() - start
        if profile:
            profile.record_status(status)
        node_cpu_seconds = read_cpu_seconds_since(nodes, cpu_at_submit)
        search_cpu_seconds = read_cpu_seconds_since(nodes, cpu_at_search) if cpu_at_search else []
        peak_rss = read_peak_rss_bytes(nodes)
    check_status(status, workload)
    exited_ids = {node.id for node in nodes} - set(peak_rss) - injector.target_ids
    assert not exited_ids, f"nodes {sorted(exited_ids)} exited during the job"

    node_peak_rss_mib = [round(size / 2**20) for size in peak_rss.values()]
    figures = {
        "seconds": seconds,
        **{f"{phase}_seconds": value for phase, value in status["phase_seconds"].items()},
        **{
            key: status[key]
            for key in ("strategy", "partition_count", "network_bytes", "spilled_bytes", "segment_bytes")
            if key in status  # The baseline program reports no strategy.
        },
        "segment_bytes_per_cycle": status["segment_bytes"] / max(status["cycle_count"], 1),
        "cpu_seconds": sum(node_cpu_seconds),
        "peak_rss_mib": max(node_peak_rss_mib),
        "node_cpu_seconds": node_cpu_seconds,
        "node_peak_rss_mib": node_peak_rss_mib,
        "status": status,
    }
    if profile:
        figures |= profile.summarize_phases()
    if injector.cycle_count_at_fault is not None:
        figures |= check_fault_kept_segments(cluster, injector, nodes)
    if any(search_cpu_seconds):
        mean_seconds = statistics.mean(search_cpu_seconds)
        figures["search_network_bytes"] = status["network_bytes"] - status_at_search["network_bytes"]
        figures["search_cpu_seconds"] = sum(search_cpu_seconds)
        figures["search_cpu_max_over_mean"] = max(search_cpu_seconds) / mean_seconds
        figures["search_busy_share"] = mean_seconds / scenario.threads / status["phase_seconds"]["search"]
    return figures
