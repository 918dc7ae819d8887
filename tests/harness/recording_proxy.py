"""An HTTP proxy on loopback that keeps the mutating requests, so that a test can deliver them again later."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple
from urllib.parse import urlsplit

from tests.harness.api import Response
from tests.harness.cluster import LocalCluster, Node
from tests.harness.waiting import TIMEOUT_SECONDS


class Request(NamedTuple):
    method: str
    target: str
    body: bytes


def start_request(
    cluster: LocalCluster, node: Node, method: str, target: str, body: bytes | str | None = None
) -> contextlib.closing[http.client.HTTPConnection]:
    connection = http.client.HTTPConnection(urlsplit(node.endpoint).netloc, timeout=TIMEOUT_SECONDS)
    connection.request(method, target, body, {"Authorization": f"Bearer {cluster.read_token()}"})
    return contextlib.closing(connection)


def forward_request(cluster: LocalCluster, node: Node, request: Request) -> Response:
    with start_request(cluster, node, *request) as connection:
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


@contextlib.contextmanager
def run_recording_proxy(
    send_request: Callable[[Request], Response], requests: list[Request]
) -> Iterator[str]:
    """Yield the proxy's endpoint. `send_request` returns a node's response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            request = Request(
                self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0)))
            )
            if self.command != "GET":
                requests.append(request)
            try:
                response = send_request(request)
                self.send_response_only(response.status)
                for name, value in response.headers.items():
                    if name.lower() not in ("content-length", "transfer-encoding"):
                        self.send_header(name, value)
                self.send_header("Content-Length", str(len(response.body)))
                self.end_headers()
                self.wfile.write(response.body)
            except (OSError, http.client.HTTPException):
                self.close_connection = True

    for method in ("GET", "PUT", "POST", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward_request)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
