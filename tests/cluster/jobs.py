"""Runs a job and checks everything that it reports."""

import random
import uuid

from tests.harness.graphs import assign_ids, draw_graph, write_edges
from tests.harness.oracle import check_answer, check_fields, solve_by_brute_force
from tests.harness.program import format_options

STRATEGIES = ("dfs", "join")
# HistoryLimits::unarchived_job_count_max
UNARCHIVED_JOB_COUNT = 4


def create_job_name():
    return f"job-{uuid.uuid4().hex[:12]}"


def draw_sample_edges(id_kind="mixed", seed=1):
    generator = random.Random(seed)
    return assign_ids(generator, draw_graph(generator, 6), id_kind)


def check_complete(status):
    check_fields(status, {"state": "complete", "phase": "done", "partial": False})
    assert status["finished_range_count"] == status["range_count"]


class JobRunner:
    def __init__(self, client, directory):
        self.client = client
        self.directory = directory

    def run_job(self, *inputs, **options):
        status = self.client.submit_job(create_job_name(), *inputs, wait=True, **options)
        check_complete(status)
        return status

    def check_result(self, status, edges, expected=None, max_length=6):
        """Compare the full result and the status of a job on `edges`, by default with the brute force."""
        expected = expected or solve_by_brute_force(edges, max_length)
        check_complete(status)
        check_answer(self.client.read_answer(status["job"]), expected)
        check_fields(status, expected.compute_status_fields(max_length) | {"edge_count": len(set(edges))})

    def check_graph(self, edges, expected=None, max_length=6, **options):
        path = write_edges(self.directory / f"{create_job_name()}.csv", edges)
        status = self.run_job(path, max_length=max_length, **options)
        self.check_result(status, edges, expected, max_length)
        return status

    def expect_rejection(self, *inputs, **options):
        """Check that the job ends with exit code 2 and is not complete, and return the message."""
        job = create_job_name()
        arguments = format_options(job=job, wait=True, **options)
        result = self.client.run("submit", *inputs, *arguments, expected_exit_code=2)
        status = self.client.run("status", job, "--json", expected_exit_code=None)
        assert status.exit_code == 4 or status.parse_json()["state"] == "failed", status
        return result.stderr
