"""An HTTP proxy on loopback that keeps the mutating requests, so that a test can deliver them again later."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple


class Request(NamedTuple):
    method: str
    target: str
    body: bytes


@contextlib.contextmanager
def run_recording_proxy(
    send_request: Callable[[Request], tuple[int, bytes]], requests: list[Request]
) -> Iterator[str]:
    """Yield the proxy's endpoint. `send_request` returns the status and the body of a node's response."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            request = Request(
                self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0)))
            )
            if self.command != "GET":
                requests.append(request)
            try:
                status, body = send_request(request)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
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
