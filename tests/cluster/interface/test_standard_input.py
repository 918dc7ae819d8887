"""The file name `-` reads the remaining bytes of descriptor 0, whatever kind of file that is."""

import os
import socket
import subprocess

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.graphs import write_edges

EDGES = [("a1", "a2"), ("a2", "a1"), ("a3", "a4"), ("a4", "a3")]


@pytest.fixture(params=["partly_read_file", "socket", "fifo_without_writer"])
def account_list(request, tmp_path):
    """An open file whose remaining bytes list the account a3."""
    path = tmp_path / "accounts"
    if request.param == "partly_read_file":
        path.write_text("a1\na3\n")
        with path.open("rb", buffering=0) as file:
            file.readline()
            yield file
    elif request.param == "socket":
        writer, reader = socket.socketpair()
        with writer:
            writer.sendall(b"a3\n")
        with reader:
            yield reader
    else:
        os.mkfifo(path)
        with os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            path.write_text("a3\n")
            yield file


def run_with_stdin(client, stdin, *arguments):
    return subprocess.run(
        client.get_command(*arguments),
        stdin=stdin,
        capture_output=True,
        text=True,
        env=client.program.get_environment(),
        timeout=client.program.timeout_seconds,
        check=False,
    )


def test_excluded_accounts_are_the_rest_of_stdin(jobs, tmp_path, account_list):
    job, path = create_job_name(), write_edges(tmp_path / "input.csv", EDGES)
    result = run_with_stdin(
        jobs.client, account_list, "submit", path, "--job", job, "--exclude-accounts", "-", "--wait"
    )
    assert result.returncode == 0, result.stderr
    assert jobs.client.read_answer(job).cycles == [("a1", "a2")]


def test_two_options_cannot_read_stdin(jobs, tmp_path):
    path, manifest_path = write_edges(tmp_path / "input.csv", EDGES), tmp_path / "manifest"
    manifest_path.write_text("input.csv\n")
    with manifest_path.open() as file:
        result = run_with_stdin(
            jobs.client,
            file,
            "submit",
            path,
            "--job",
            create_job_name(),
            "--manifest",
            "-",
            "--exclude-accounts",
            "-",
        )
    assert result.returncode == 2
    assert "only one option can read stdin" in result.stderr
