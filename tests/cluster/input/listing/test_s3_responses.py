"""S3 input on a server whose responses are not the documents that the S3 API specifies."""

import dataclasses
import threading

import pytest

from tests.cluster.jobs import JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.s3_mock import start_s3_mock

PREFIX = "s3://transfers/in"
EAST_ROWS, WEST_ROWS = b"source,target\n1,2\n", b"source,target\n2,1\n"
LARGE_WEST_ROWS = WEST_ROWS + b"7,8\n" * 10_000
XML_DECLARATION = b'<?xml version="1.0" encoding="UTF-8"?>\n'


@pytest.fixture
def server():
    with start_s3_mock() as server:
        yield server


@pytest.fixture
def cluster(program, server, tmp_path):
    program = dataclasses.replace(program, extra_environment=server.environment)
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1) as cluster:
        yield cluster


@pytest.fixture
def jobs(cluster, tmp_path):
    return JobRunner(cluster.client, tmp_path)


def is_large_read(request):
    """The response to such a read is written directly to the reader's buffer."""
    first, last = map(int, request.headers.get("Range", "bytes=0-0").removeprefix("bytes=").split("-"))
    return last - first >= 16 << 10


def match_path(text):
    return lambda request: text in request.path


def replace_next_response(server, is_match, status, body):
    """Affects one request that satisfies `is_match`. Returns a lock that is held after that request."""
    lock = threading.Lock()
    server.replace_response = lambda request: (
        (status, body) if is_match(request) and lock.acquire(blocking=False) else None
    )
    return lock


def test_error_without_an_xml_element_is_retried(cluster, jobs, server):
    server.objects = {"in/small.csv": EAST_ROWS, "in/large.csv": LARGE_WEST_ROWS}
    server.delete_marker_counts, nodes = {"other/": 1}, cluster.list_nodes()
    predicates = {text: match_path(text) for text in ("list-type=2", "versioning", "versions", "small.csv")}
    for name, is_match in (predicates | {"large read": is_large_read}).items():
        for body in (XML_DECLARATION, b"<!DOCTYPE html>"):
            lock = replace_next_response(server, is_match, 503, body)
            assert jobs.run_job(PREFIX)["cycle_count"] == 1 and lock.locked(), (name, body)
            assert all(node.is_running() for node in nodes), (name, body)


def test_error_of_a_large_read_is_parsed_without_the_rest_of_the_buffer(jobs, server):
    """The error follows a 503 on the same connection, whose longer body stays in the buffer."""
    server.objects = {"in/large.csv": LARGE_WEST_ROWS}
    connection = threading.local()

    def fail_read(request):
        if not is_large_read(request):
            return None
        connection.is_retry = not getattr(connection, "is_retry", True)
        return (
            (400, b"<Error><Code>InvalidToken</Code></Error>") if connection.is_retry else (503, b"<" * 100)
        )

    server.replace_response = fail_read
    assert "InvalidToken" in jobs.expect_rejection(PREFIX)
