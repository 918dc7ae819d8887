"""`run --data-dir DIR` after another `run` in that directory."""

import signal

import pytest

from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_for_line, wait_until

# The missing second file stalls the job.
STALL_OPTIONS = ("--node-local", "--expect-files", 2)


def list_job_states(cluster):
    return {job["job"]: job["state"] for job in cluster.client.run_json("jobs")["jobs"]}


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_run_cancels_the_job_of_an_interrupted_run(program, tmp_path, signal_number):
    cluster = LocalCluster(program, tmp_path / "cluster", nodes=1)
    arguments = ("run", write_edges(tmp_path / "edges.csv", [("a", "a")]), "--nodes", 1)
    with cluster.client.start(*arguments, "--job", "first", *STALL_OPTIONS) as process:
        wait_for_line(process.stderr, "stalled:")
        process.send_signal(signal_number)
        process.wait(program.timeout_seconds)
    wait_until(lambda: not processes.find_cluster_processes(tmp_path), "the nodes have exited")
    assert "Cancelled job first" in cluster.client.run(*arguments, "--job", "second").stderr
    with cluster:
        assert list_job_states(cluster) == {"first": "cancelled", "second": "complete"}


def test_run_cancels_no_job_that_is_submitted_awaited_or_its_own(program, tmp_path):
    path = write_edges(tmp_path / "input/edges.csv", [("a", "a")])
    arguments = ("run", path.parent, *STALL_OPTIONS, "--job")
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        with cluster.client.start(*arguments, "first") as process:
            wait_for_line(process.stderr, "stalled:")
            process.kill()
        cluster.client.submit_job("submitted", path)
        with cluster.client.start(*arguments, "first") as first:
            wait_for_line(first.stderr, "stalled:")
            with cluster.client.start("run", path, "--job", "second") as second:
                wait_for_line(second.stderr, "queued: waiting for job 'first'")
                write_edges(tmp_path / "late.csv", [("b", "b")]).rename(path.parent / "late.csv")
                for process in (first, second):
                    process.communicate(timeout=program.timeout_seconds)
        assert list_job_states(cluster) == dict.fromkeys(("first", "submitted", "second"), "complete")


def test_run_cancels_no_job_that_a_later_command_has_taken_over(program, tmp_path):
    path = write_edges(tmp_path / "input/edges.csv", [("a", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1) as cluster:
        with cluster.client.start("run", path.parent, *STALL_OPTIONS, "--job", "first") as first:
            wait_for_line(first.stderr, "stalled:")
        cluster.client.run("cancel", "first")
        cluster.client.run("resume", "first")
        with cluster.client.start("run", path, "--job", "second") as second:
            wait_for_line(second.stderr, "queued: waiting for job 'first'")
            assert list_job_states(cluster) == {"first": "stalled", "second": "queued"}
