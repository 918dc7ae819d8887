"""Many or stalled clients neither exhaust a node's memory nor block other clients."""

import contextlib
import itertools
import json
import secrets
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.processes import read_peak_rss_bytes

NODE_MEMORY_MIB = 256
CLIENT_COUNT = 32


@pytest.mark.parametrize(
    ("key", "string_bytes", "string_count", "expected_status"),
    [("input_files", 100, 1_500_000, 200), ("files", 100, 1_500_000, 409), ("notes", 150_000_000, 1, 409)],
)
def test_large_manifest_in_an_export_directory_fits_the_node_memory(
    program, tmp_path, key, string_bytes, string_count, expected_status
):
    (directory := tmp_path / "out").mkdir()
    manifest = {"manifest_version": 1, "job_id": "1", "files": [], key: ["x" * string_bytes] * string_count}
    (directory / "manifest.json").write_text(json.dumps(manifest))
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="128MiB") as cluster:
        [node] = cluster.list_nodes()
        with cluster.connect_api(node) as api:
            body = {"directory": str(directory), "overwrite": True}
            response = api.send_request("POST", "/v1/export-claims", body)
        assert program.is_sanitized() or read_peak_rss_bytes(node.pid) < 128 << 20
        assert response.status == expected_status, response


def test_concurrent_large_answers_fit_the_node_memory(program, tmp_path):
    """The pages of 10 MB would together exceed the node's memory."""
    accounts = [f"a{index:0999}" for index in range(10_000)]
    path = write_edges(tmp_path / "ring.csv", list(itertools.pairwise([*accounts, accounts[0]])))
    options = {"nodes": 1, "threads": 1, "node_memory": f"{NODE_MEMORY_MIB}MiB"}
    with LocalCluster(program, tmp_path / "cluster", **options) as cluster:
        cluster.client.submit_job("job", path, wait=True)
        [node] = cluster.list_nodes()

        def count_members(account):
            with cluster.connect_api(node) as api:
                return len(
                    api.get_json("/v1/jobs/job/members", account=account, limit=len(accounts))["members"]
                )

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            assert set(pool.map(count_members, accounts[:CLIENT_COUNT])) == {len(accounts)}
        assert read_peak_rss_bytes(node.pid) < NODE_MEMORY_MIB << 20


def test_idle_node_and_downloads_fit_their_parts_of_the_memory_plan(program, tmp_path):
    """docs/internals/cluster.md allots 40 MiB to the idle process and 16 MiB to the API."""
    stream_count, accounts = 8, [secrets.token_hex(500) for _ in range(40_000)]
    path = write_edges(tmp_path / "ring.csv", list(itertools.pairwise([*accounts, accounts[0]])))
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="1GiB") as cluster:
        cluster.client.submit_job("job", path, ids="exact", wait=True)
        cluster.stop()
        cluster.start()
        [node] = cluster.list_nodes()
        cluster.client.run("component", "job", accounts[0])
        idle_bytes = psutil.Process(node.pid).memory_info().rss
        assert program.is_sanitized() or idle_bytes < 40 << 20
        blobs = (tmp_path / "cluster").glob("*/blobs/*components-*.blob")
        blob_id = max(blobs, key=lambda blob: blob.stat().st_size).stem.replace("+", "/")
        url = urlsplit(node.endpoint)
        request = f"GET /v1/jobs/job/blob?id={blob_id} HTTP/1.1\r\n"
        request += f"Authorization: Bearer {cluster.read_token()}\r\n\r\n"
        with contextlib.ExitStack() as stack:
            for _ in range(stream_count):
                connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
                connection.sendall(request.encode())
                assert connection.recv(1024).startswith(b"HTTP/1.1 200")
            download_bytes = psutil.Process(node.pid).memory_info().rss - idle_bytes
        # Half of the API's part is left for a reader share.
        assert program.is_sanitized() or download_bytes < 8 << 20


def test_stalled_uploads_block_no_request(jobs, cluster):
    job, node = jobs.check_graph([("a", "b")])["job"], cluster.list_nodes()[0]
    path, url = f"/v1/jobs/{job}/component", urlsplit(node.endpoint)
    header = f"POST {path} HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
    with contextlib.ExitStack() as stack, cluster.connect_api(node) as api:
        for _ in range(CLIENT_COUNT):
            connection = stack.enter_context(socket.create_connection((url.hostname, url.port)))
            connection.sendall(header.encode())
            assert connection.recv(1024).startswith(b"HTTP/1.1 100")
            connection.sendall(b"1\r\n{\r\n")
        for account_count in (1, 10_000):
            assert api.send_request("POST", path, {"accounts": ["a"] * account_count}).status == 200


def test_long_polls_do_not_take_a_thread_each(program, tmp_path):
    poll_count = 600
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        # The job stalls, because a file is missing.
        cluster.client.submit_job("job", write_edges(tmp_path / "input.csv", [("a", "b")]), expect_files=2)
        [node] = cluster.list_nodes()
        url = urlsplit(node.endpoint)
        request = "GET /v1/jobs/job?wait_seconds=30 HTTP/1.1\r\nConnection: close\r\n"
        request += f"Authorization: Bearer {cluster.read_token()}\r\n\r\n"
        with contextlib.ExitStack() as stack, cluster.connect_api(node) as api:
            address = (url.hostname, url.port)
            connections = [stack.enter_context(socket.create_connection(address)) for _ in range(poll_count)]
            for connection in connections:
                connection.sendall(request.encode())
            assert api.get_status("job", wait_seconds=1)["partial"]
            thread_count = len(list(Path(f"/proc/{node.pid}/task").iterdir()))
            cluster.client.run("cancel", "job")
            for connection in connections:
                assert b'"cancelled"' in stack.enter_context(connection.makefile("rb")).read()
        assert thread_count < poll_count / 2
