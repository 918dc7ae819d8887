"""The retention recipe of docs/operations.md, run as it is written."""

import re
import shutil
import subprocess

import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT
from tests.harness.waiting import TIMEOUT_SECONDS

pytestmark = pytest.mark.skipif(not shutil.which("jq"), reason="needs jq on PATH")


def run_recipe(cluster):
    """Return the names of the jobs that remain."""
    manual = (REPOSITORY_ROOT / "docs/operations.md").read_text()
    recipe = re.search(r"## Retention\n.*?```sh\n(.*?)```", manual, re.DOTALL)[1]
    environment = cluster.program.get_environment() | {"ROUNDTRIP_DATA_DIR": str(cluster.data_directory)}
    # It would take precedence over the data directory, and direct the deletions to another cluster.
    environment.pop("ROUNDTRIP_ENDPOINT", None)
    environment["PATH"] = f"{cluster.program.path.resolve().parent}:{environment['PATH']}"
    command = ["bash", "-euo", "pipefail", "-c", recipe]
    subprocess.run(command, env=environment, timeout=TIMEOUT_SECONDS, check=True)
    return {status["job"] for status in cluster.client.run_json("jobs")["jobs"]}


def test_recipe_keeps_the_last_seven_nights_and_all_other_jobs(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    nightly_jobs = [f"2026-03-{day:02}" for day in range(6, 14)]
    backfilled_job, cancelled_job = "2025-12-31", "2026-03-14"
    other_jobs = ["2026-03-01-rerun", "audit-2026-03-01", *(f"case-{index}" for index in range(5))]
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        assert run_recipe(cluster) == set()
        for job in [*nightly_jobs, backfilled_job, *other_jobs]:
            cluster.client.submit_job(job, path, wait=True)
        cluster.client.submit_job(cancelled_job, tmp_path / "absent", node_local=True, expect_files=1)
        cluster.client.run("cancel", cancelled_job)
        for _ in range(2):
            assert run_recipe(cluster) == {*nightly_jobs[1:], cancelled_job, *other_jobs}
