"""Measures how soon a small job with a higher priority runs during another job's search."""

import time

from bench.complete_job import CompleteJob
from bench.job import check_status, follow_job, submit_job
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_fields
from tests.harness.program import JsonObject

SUSPENDED_JOB = "suspended"
URGENT_JOB = "urgent"
# The urgent job is submitted once this share of the suspended job's cycles is committed.
SUBMIT_CYCLE_SHARE = 0.17


def run_urgent_job(job: CompleteJob) -> JsonObject:
    """Both times count from the submit. The job has started once its state is no longer `queued`."""
    path = job.cluster.data_directory.with_name("urgent") / "edges.csv"
    write_edges(path, [("1", "2"), ("2", "3"), ("3", "1")])
    figures: JsonObject = {}

    def record_start(status: JsonObject) -> None:
        if status["state"] != "queued":
            figures.setdefault("urgent_start_seconds", time.monotonic() - start)

    with job.cluster.connect_api(job.cluster.list_nodes()[0]) as api:
        start = time.monotonic()
        record_start(job.cluster.client.submit_job(URGENT_JOB, path, priority=1))
        status = follow_job(api, URGENT_JOB, job.cluster.program.timeout_seconds, record_start)
    record_start(status)
    check_fields(status, {"state": "complete", "cycle_count": 1})
    return figures | {"urgent_complete_seconds": time.monotonic() - start}


def measure_urgent_job(job: CompleteJob) -> JsonObject:
    figures: JsonObject = {}
    cycle_count_min = SUBMIT_CYCLE_SHARE * job.workload.expected["cycle_count"]

    def on_status(status: JsonObject) -> None:
        if not figures and status["phase"] == "search" and status["committed_cycle_count"] >= cycle_count_min:
            figures.update(run_urgent_job(job))

    with job.cluster.connect_api(job.cluster.list_nodes()[0]) as api:
        start = time.monotonic()
        submit_job(job.cluster, SUSPENDED_JOB, job.scenario, job.workload)
        status = follow_job(api, SUSPENDED_JOB, job.cluster.program.timeout_seconds, on_status)
    check_status(status, job.workload)
    assert figures, "the search ended before the urgent job was submitted; use a larger workload"
    return figures | {"suspended_job_seconds": time.monotonic() - start}
