"""Measures reading the results of a complete job."""

import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pyarrow.dataset

from bench.complete_job import CompleteJob
from bench.job import JOB
from bench.lookups import measure_lookups, measure_lookups_in_search
from bench.node_usage import read_cpu_seconds, read_cpu_seconds_since
from bench.questions import measure_questions
from bench.urgent_job import measure_urgent_job
from tests.harness.oracle import check_fields
from tests.harness.program import JsonObject


def check_streamed_output(job: CompleteJob, checker: Path) -> None:
    """Pipe `roundtrip cycles` and `roundtrip components` through the independent `checker`."""
    figures: JsonObject = {}
    for command in ("cycles", "components"):
        with job.open_output(command) as output:
            figures |= json.loads(subprocess.check_output([checker, command], stdin=output))
    expected = job.workload.expected
    counts = figures["cycle_count_by_length"]
    counts += [0] * (expected["max_length"] - len(counts))
    check_fields(figures, {key: value for key, value in expected.items() if key in figures})


def measure_stream(job: CompleteJob) -> JsonObject:
    start = time.monotonic()
    with job.open_output("cycles") as output:
        row_count = int(subprocess.check_output(["wc", "-l"], stdin=output)) - 1
    seconds = time.monotonic() - start
    assert row_count == job.workload.expected["cycle_count"], f"the stream has {row_count} cycles"
    return {"stream_seconds": seconds, "stream_cycles_per_second": row_count / seconds}


def measure_export(job: CompleteJob) -> JsonObject:
    directory = job.cluster.data_directory.with_name("export")
    nodes = job.cluster.list_nodes()
    cpu_at_start = read_cpu_seconds(nodes)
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


MEASUREMENTS: dict[str, Callable[[CompleteJob], JsonObject]] = {
    "stream": measure_stream,
    "account": measure_questions,
    "export": measure_export,
    "urgent-job": measure_urgent_job,
    "lookup": measure_lookups,
    "lookup-in-search": lambda job: measure_lookups_in_search(job, "search_lookup"),
    "lookup-in-failure": lambda job: measure_lookups_in_search(
        job, "failure_lookup", job.cluster.list_workers()[-1]
    ),
}
