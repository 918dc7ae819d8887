"""Measures the account index, and an investigator's questions with and without it."""

import itertools
import math
import random
import subprocess
import time

from bench.complete_job import CompleteJob
from bench.job import JOB
from tests.harness.api import ApiClient
from tests.harness.client import parse_csv, parse_cycles
from tests.harness.oracle import get_shortlex_key
from tests.harness.program import JsonObject
from tests.harness.waiting import wait_until

PAGE_SIZE = 100
PAGE_COUNT = 2000
# The accounts with the most cycles are all known; of the others, a sample stands for its ranks.
TOP_ACCOUNT_COUNT = 1000
SAMPLED_ACCOUNT_COUNT = 20_000
WATCH_LIST_SIZE = 5000
# All cycles are listed of the busiest accounts that have at most these many.
LISTED_CYCLE_COUNTS = (2_000_000, 20_000_000)

type CountRow = list[str]


def get_index_bytes(api: ApiClient) -> int:
    return int(api.get_json(f"/v1/jobs/{JOB}/segments")["account_index_bytes"])


def time_page(api: ApiClient, row: CountRow) -> float:
    """Read the first page of the account in `row`, and check it against the account's counts."""
    start = time.monotonic()
    response = api.send_request("GET", f"/v1/jobs/{JOB}/cycles", account=row[0], limit=PAGE_SIZE)
    seconds = time.monotonic() - start
    cycles = parse_cycles(response.body.decode())
    lengths = (length for length, count in enumerate(row[2:], 1) for _ in range(int(count)))
    assert response.headers["Roundtrip-Cycle-Count"] == row[1], row
    assert [len(cycle) for cycle in cycles] == list(itertools.islice(lengths, PAGE_SIZE)), row
    assert all(row[0] in cycle for cycle in cycles), row
    assert cycles == sorted(set(cycles), key=lambda cycle: (len(cycle), *map(get_shortlex_key, cycle))), row
    return seconds


def sample_accounts(job: CompleteJob) -> tuple[list[CountRow], int]:
    """Every Nth row of `roundtrip accounts`, by descending count, and N."""
    stride = max(job.workload.expected["account_count"] // SAMPLED_ACCOUNT_COUNT, 1)
    with job.open_output("accounts") as output:
        rows = parse_csv("".join(itertools.islice(output, 1, None, stride)))
    return sorted(rows, key=lambda row: -int(row[1])), stride


def measure_pages(api: ApiClient, name: str, rows: list[CountRow]) -> JsonObject:
    latencies = sorted(time_page(api, row) for row in rows)
    return {
        f"{name}_page_p50_ms": latencies[len(latencies) // 2] * 1000,
        f"{name}_page_p99_ms": latencies[len(latencies) * 99 // 100] * 1000,
        f"{name}_page_worst_ms": latencies[-1] * 1000,
    }


def measure_watch_list(job: CompleteJob, rows: list[CountRow]) -> JsonObject:
    path = job.cluster.data_directory / "watch-list.txt"
    path.write_text("".join(f"{row[0]}\n" for row in rows))
    start = time.monotonic()
    output = subprocess.check_output(job.cluster.client.get_command("cycles", JOB, "--accounts-file", path))
    seconds = time.monotonic() - start
    cycles, accounts = parse_cycles(output.decode()), {row[0] for row in rows}
    match_count = sum(account in accounts for cycle in set(cycles) for account in cycle)
    assert len(set(cycles)) == len(cycles) and match_count == sum(int(row[1]) for row in rows)
    return {"watch_list_seconds": seconds, "watch_list_cycle_count": len(cycles)}


def measure_listings(job: CompleteJob, top_rows: list[CountRow]) -> JsonObject:
    figures = {}
    for count_max in LISTED_CYCLE_COUNTS:
        account, count, *_ = next((row for row in top_rows if int(row[1]) <= count_max), top_rows[-1])
        start = time.monotonic()
        with job.open_output("cycles", "--account", account) as output:
            row_count = int(subprocess.check_output(["wc", "-l"], stdin=output)) - 1
        assert row_count == int(count), f"account {account} has {count} cycles, and {row_count} are listed"
        figures[f"listing_of_{row_count}_seconds"] = time.monotonic() - start
    return figures


def measure_questions(job: CompleteJob) -> JsonObject:
    """The job must be large enough for an index."""
    status = job.cluster.client.get_status(JOB)
    with job.cluster.connect_api(job.cluster.list_nodes()[-1]) as api:
        index_bytes = wait_until(lambda: get_index_bytes(api), "the job has an index", interval_seconds=0.2)
        [build_line] = (
            line
            for path in job.cluster.data_directory.glob("*/node.log")
            for line in path.read_text().splitlines()
            if f"index_built job_id={status['job_id']}" in line
        )
        top_rows = parse_csv(job.cluster.client.run("accounts", JOB, "--top", TOP_ACCOUNT_COUNT).stdout)[1:]
        figures = {
            "index_seconds": float(build_line.rpartition("seconds=")[2]),
            "index_bytes_per_segment_byte": index_bytes / status["segment_bytes"],
            "hub_page_seconds": time_page(api, top_rows[0]),
        }
        start = time.monotonic()
        sampled_rows, stride = sample_accounts(job)
        figures["account_listing_seconds"] = time.monotonic() - start

        # With the exponent 1, the logarithm of a Zipf-distributed rank is uniform.
        generator = random.Random(0)
        ranks = [int(math.pow(len(sampled_rows) * stride, generator.random())) - 1 for _ in range(PAGE_COUNT)]
        # Investigators may ask most about the busiest accounts, or about any.
        rows = [top_rows[rank] if rank < len(top_rows) else sampled_rows[rank // stride] for rank in ranks]
        figures |= measure_pages(api, "zipf", rows)
        figures |= measure_pages(api, "uniform", generator.choices(sampled_rows, k=PAGE_COUNT))
    # An ordinary account is not among the busiest hundredth.
    ordinary_rows = sampled_rows[len(sampled_rows) // 100 :]
    figures |= measure_listings(job, top_rows)
    return figures | measure_watch_list(
        job, generator.sample(ordinary_rows, min(WATCH_LIST_SIZE, len(ordinary_rows)))
    )
