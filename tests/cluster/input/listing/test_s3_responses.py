"""S3 input on a server whose responses are not the documents that the S3 API specifies."""

import dataclasses
import functools
import json
import re
import threading
from urllib.parse import parse_qsl, urlsplit

import pytest

from tests.cluster.jobs import JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.s3_mock import format_common_prefix, start_s3_mock
from tests.harness.waiting import wait_until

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


def format_self_transfer(account):
    return b"source,target\n%d,%d\n" % (account, account)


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


@pytest.mark.parametrize("request_text", ["list-type=2", "versioning", "versions"])
def test_success_without_a_listing_omits_no_directory(jobs, server, request_text):
    """Delete markers hide the key of in/west/ from all but a listing of the versions."""
    server.objects = {"in/east/a.csv": EAST_ROWS, "in/west/a.csv": WEST_ROWS}
    if request_text != "list-type=2":
        server.delete_marker_counts = {"in/west/": 1000}
    connection, replaced_bodies = threading.local(), set()

    def replace_unless_repeated(request, body):
        """Only an immediate repetition succeeds, so all listings of the input get the same responses."""
        previous_path, connection.path = getattr(connection, "path", None), request.path
        is_affected = request_text in request.path and re.search("west|versioning", request.path)
        if not is_affected or request.path == previous_path:
            return None
        replaced_bodies.add(body)
        return 200, body

    for body in (XML_DECLARATION, b"<html><body>Maintenance</body></html>", b"<ListBucketResult/>"):
        server.replace_response = functools.partial(replace_unless_repeated, body=body)
        assert jobs.run_job(PREFIX)["cycle_count"] == 1 and body in replaced_bodies, body


def test_directory_whose_name_xml_cannot_carry_is_read(jobs, server):
    names = ("a+b %41", "west\x01", "west&#xA;", "a+b %41\x1b", "west\ufffd", "west\n")
    server.objects = {
        f"in/{name}/{name}.csv": format_self_transfer(index) for index, name in enumerate(names)
    }
    for server.delete_marker_counts in ({}, {"in/": 1000}):
        for pattern in ("", "/*/*.csv"):
            assert jobs.run_job(PREFIX + pattern)["cycle_count"] == len(names), pattern


def test_server_without_url_encoding_omits_no_directory(jobs, server):
    """The glob matches a name that really has U+FFFD, but not the one that the server alters."""
    server.objects = {
        "in/a+b %41/a.csv": EAST_ROWS,
        "in/a+b %41\ufffd/a.csv": WEST_ROWS,
        "in/z\x01/a.csv": b"",
    }
    for server.url_encoding_support in ("ignored", "refused", "unconfirmed", "claimed"):
        assert "without URL encoding" in jobs.expect_rejection(PREFIX), server.url_encoding_support
        assert jobs.run_job(f"{PREFIX}/a*")["cycle_count"] == 1, server.url_encoding_support


def test_altered_continuation_token_skips_no_directory(jobs, server):
    """Each page has one entry. As in SeaweedFS, the token is that entry's name, and is never encoded."""
    prefixes = ["in/a\x01/", "in/ab/", "in/b/"]
    server.objects = {f"{prefix}a.csv": format_self_transfer(index) for index, prefix in enumerate(prefixes)}

    def list_one_entry(request):
        query = dict(parse_qsl(urlsplit(request.path).query))
        if query.get("prefix") != "in/":
            return None
        marker = query.get("continuation-token", query.get("start-after", ""))
        remaining = [prefix for prefix in prefixes if prefix > marker]
        text = f"<IsTruncated>{str(len(remaining) > 1).lower()}</IsTruncated>"
        for prefix in remaining[:1]:
            text += f"<NextContinuationToken>{prefix}</NextContinuationToken>"
            text += format_common_prefix(prefix.removesuffix("/"))
        return 200, server.encode_names(f"<ListBucketResult>{text}</ListBucketResult>".encode(), query)

    server.replace_response = list_one_entry
    assert jobs.run_job(PREFIX)["cycle_count"] == 3


@pytest.mark.parametrize("path", [PREFIX, f"{PREFIX}/east.csv"])
def test_expired_token_fails_no_job(cluster, server, path):
    """S3 answers with status 400, which for HEAD has no error document."""
    server.objects = {"in/east.csv": format_self_transfer(1)}
    server.error_code = "ExpiredToken"
    server.on_request = lambda operation, key: 400
    client = cluster.client
    client.submit_job("job", path)

    def find_failure():
        status = client.get_status("job")
        return status if status["state"] == "failed" or "ExpiredToken" in str(status) else None

    assert wait_until(find_failure, "S3 refuses the token")["state"] != "failed"
    server.on_request = lambda operation, key: None
    client.wait_for_job("job")
    assert client.get_status("job")["cycle_count"] == 1


def test_other_error_with_status_400_is_bad_input(jobs, server):
    server.objects = {"in/east.csv": format_self_transfer(1)}
    server.error_code = "InvalidRequest"
    server.on_request = lambda operation, key: 400
    assert "HTTP status 400" in jobs.expect_rejection(f"{PREFIX}/east.csv")


def test_outage_of_the_credentials_endpoint_fails_no_job(program, server, tmp_path):
    server.objects = {"in/east.csv": EAST_ROWS, "in/west.csv": WEST_ROWS}
    is_endpoint_up = threading.Event()
    credentials = {"AccessKeyId": "test", "SecretAccessKey": "test", "Token": "test"}
    credentials["Expiration"] = "2100-01-01T00:00:00Z"

    def require_credentials(request):
        if request.path == "/credentials":
            return (200, json.dumps(credentials).encode()) if is_endpoint_up.is_set() else (404, b"")
        return (
            None if "Authorization" in request.headers else (403, b"<Error><Code>AccessDenied</Code></Error>")
        )

    server.replace_response = require_credentials
    environment = server.environment | {
        "AWS_ACCESS_KEY_ID": "",
        "AWS_SECRET_ACCESS_KEY": "",
        "AWS_CONFIG_FILE": str(tmp_path / "absent"),
        "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "absent"),
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{server.environment['AWS_ENDPOINT_URL']}/credentials",
    }
    program = dataclasses.replace(program, extra_environment=environment)
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        client = cluster.client
        client.submit_job("first", PREFIX)
        wait_until(
            lambda: re.search("CREDENTIALS_UNAVAILABLE|ACCESS_DENIED", str(client.get_status("first"))),
            "S3 refuses a request",
        )
        is_endpoint_up.set()
        client.wait_for_job("first")
        # The credentials that the node has received are still valid.
        is_endpoint_up.clear()
        for job in ("first", "second"):
            client.submit_job(job, PREFIX, wait=True)
            assert client.get_status(job)["cycle_count"] == 1
