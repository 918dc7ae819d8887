"""What happens while the search runs: the estimate, the disk projection and changes to the input."""

import pytest

from tests.cluster.jobs import check_complete, create_job_name
from tests.harness.cluster import LocalCluster
from tests.harness.generated import generate_graph
from tests.harness.waiting import wait_until

# On the graph of `input_directory`, these searches have about 1e9 and 1e12 cycles.
SHORT_SEARCH_LENGTH = 9
OVERSIZED_SEARCH_LENGTH = 12


@pytest.fixture
def input_directory(program, tmp_path):
    return generate_graph(program, "generated-1m", tmp_path / "input")


def wait_for_status(client, job, is_expected):
    def poll_status():
        status = client.get_status(job)
        return status if is_expected(status) else None

    return wait_until(poll_status, "the job has the expected status", interval_seconds=0.01)


def cancel_after_ingest(client, input_directory):
    job = create_job_name()
    client.submit_job(job, input_directory, max_length=SHORT_SEARCH_LENGTH, count_only=True)
    wait_for_status(client, job, lambda status: status["phase"] != "ingest")
    assert client.run_json("cancel", job)["state"] == "cancelled"
    return job


def test_file_that_changes_after_ingest_fails_the_job(jobs, input_directory):
    job = cancel_after_ingest(jobs.client, input_directory)
    with (input_directory / "part-00003.csv").open("a") as file:
        file.write("1,2\n")
    result = jobs.client.run("resume", job, "--wait", expected_exit_code=2)
    assert "part-00003.csv: the file changed during the job" in result.stderr
    assert jobs.client.get_status(job)["partial"]


def test_file_may_be_moved_after_ingest(jobs, input_directory, tmp_path):
    job = cancel_after_ingest(jobs.client, input_directory)
    input_directory.rename(tmp_path / "archive")
    check_complete(jobs.client.run_json("resume", job, "--wait"))


def test_job_that_would_exceed_the_disk_space_stalls_early(program, tmp_path, input_directory):
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_disk="1GiB") as cluster:
        cluster.client.submit_job("oversized", input_directory, max_length=OVERSIZED_SEARCH_LENGTH)
        status = wait_for_status(cluster.client, "oversized", lambda status: status["state"] == "stalled")
        assert status["error_code"] == "disk_full" and "projected" in status["reason"]
        assert status["estimate"]["measured"] and status["segment_bytes"] < 2**29
        assert "heaviest" in cluster.client.run("status", "oversized").stdout
