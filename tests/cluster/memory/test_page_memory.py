"""A node does not hold a large page of cycles in memory."""

import contextlib
import http.client
import itertools
import json
from urllib.parse import urlsplit

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until


def test_a_large_page_is_streamed_with_the_headers_of_a_page(program, tmp_path):
    hub, *payers = (f"{index:04}".ljust(1000, "x") for index in range(41))
    payees = [payer.replace("x", "y") for payer in payers]
    edges = [(hub, payer) for payer in payers] + [(payee, hub) for payee in payees]
    path = write_edges(
        tmp_path / "edges.csv", edges + [(payer, payee) for payer in payers for payee in payees]
    )
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        cluster.client.submit_job("job", path, ids="exact", max_length=3, wait=True)
        with cluster.connect_api(cluster.list_nodes()[0]) as api:

            def get_cycles(**query):
                response = api.send_until_available(
                    "GET", "/v1/jobs/job/cycles", account=hub, format="jsonl", end_line="true", **query
                )
                assert response.status == 200
                *rows, end_line = response.body.splitlines()
                return response.headers, rows, json.loads(end_line)["end"]

            _, all_rows, _ = get_cycles()
            large_headers, large_rows, large_end = get_cycles(limit=1000, cursor="")
            small_headers, small_rows, _ = get_cycles(limit=1000, cursor=large_end["next_cursor"])

    assert large_headers["Transfer-Encoding"] == "chunked"
    assert large_headers["Roundtrip-Row-Count"] == "1000"
    assert large_headers["Roundtrip-Cycle-Count"] == "1600"
    assert large_headers["Roundtrip-Next-Cursor"] == large_end["next_cursor"]
    assert "Content-Length" in small_headers
    assert large_rows + small_rows == all_rows


def test_unread_large_pages_block_no_other_page(program, tmp_path):
    """Each page has 7 MB, which exceeds the socket buffers. The node has two slots for pages."""
    hub, *accounts = (f"{index:04}".ljust(1000, "x") for index in range(20))
    layers = [[hub], *(accounts[first : first + 2] for first in range(0, 16, 2)), accounts[16:], [hub]]
    edges = [edge for pair in itertools.pairwise(layers) for edge in itertools.product(*pair)]
    path = write_edges(tmp_path / "edges.csv", edges)
    with (
        LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="128MiB") as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.client.submit_job("job", path, ids="exact", max_length=10, wait=True)
        node = cluster.list_nodes()[0]

        def request_large_page():
            connection = http.client.HTTPConnection(urlsplit(node.endpoint).netloc, timeout=TIMEOUT_SECONDS)
            stack.callback(connection.close)
            headers = {"Authorization": f"Bearer {cluster.read_token()}"}
            connection.request("GET", f"/v1/jobs/job/cycles?account={hub}&limit=1000", headers=headers)
            response = connection.getresponse()
            return response if response.status == 200 else None

        unread_pages = [wait_until(request_large_page, "a large page starts") for _ in range(2)]
        with cluster.connect_api(node) as api:
            response = api.send_until_available("GET", "/v1/jobs/job/cycles", account=hub, limit=1)
        assert response.status == 200
        # A page that was cut off must not look complete.
        for page in unread_pages:
            with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
                assert len(page.read().splitlines()) == 1 + 3 * 2**8
