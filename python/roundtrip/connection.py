"""Sends requests to the HTTP API, and fails over among the nodes."""

import http.client
import ipaddress
import json
import math
import socket
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from roundtrip.errors import ApiError, UnavailableError

Result = TypeVar("Result")

# A paused node still accepts connections, so a node must answer /health this fast before it gets a request.
PROBE_TIMEOUT_SECONDS = 2
RETRY_DELAY_SECONDS = 0.25
NETWORK_ERRORS = (OSError, http.client.HTTPException)


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    # Parameters whose value is None are omitted.
    query: Mapping[str, object] = field(default_factory=dict)
    body: object = None
    # Limits the silence of a node, if it is less than the timeout of the connection.
    timeout_seconds: float = math.inf
    # After this value of time.monotonic, failures raise TimeoutError.
    deadline: float = math.inf

    def format_target(self) -> str:
        values = {
            name: json.dumps(value) if isinstance(value, bool) else value
            for name, value in self.query.items()
            if value is not None
        }
        return f"{self.path}?{urlencode(values)}" if values else self.path


def check_endpoint(endpoint: str) -> None:
    """Raise ValueError unless `endpoint` is a URL to which a token may be sent."""
    url = urlsplit(endpoint)
    if url.scheme not in ("http", "https") or not url.hostname or url.port is None:
        raise ValueError(f"endpoint {endpoint!r} is not of the form http[s]://HOST:PORT")
    if url.scheme == "https" or url.hostname == "localhost":
        return
    try:
        is_loopback = ipaddress.ip_address(url.hostname).is_loopback
    except ValueError:
        is_loopback = False
    if not is_loopback:
        raise ValueError(f"endpoint {endpoint!r} is not on loopback, so it must use https")


def read_token(credentials_directory: Path) -> str:
    path = credentials_directory / "operator-token"
    return (path if path.exists() else credentials_directory / "read-only-token").read_text().strip()


def raise_response_error(response: http.client.HTTPResponse) -> None:
    if response.status == http.HTTPStatus.OK:
        return
    body = response.read()
    try:
        error = json.loads(body)["error"]
        code, message = error["code"], error["message"]
    except (ValueError, KeyError, TypeError):
        # The response is a proxy's.
        code = "unavailable" if response.status >= http.HTTPStatus.BAD_GATEWAY else "internal"
        message = f"HTTP status {response.status}: {body[:200]!r}"
    raise UnavailableError(message) if code == "unavailable" else ApiError(code, message)


class Connection:
    """Keeps to one node while that answers. Each request has its own socket."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str | None,
        credentials_directory: Path | None,
        timeout_seconds: float,
    ) -> None:
        if not endpoints:
            raise ValueError("no cluster is given: pass endpoints or data_directory")
        for endpoint in endpoints:
            check_endpoint(endpoint)
        if not token:
            if credentials_directory is None:
                raise ValueError("the API needs a token: pass token, credentials_directory or data_directory")
            token = read_token(credentials_directory)
        self._endpoints = list(endpoints)
        self._has_discovered_endpoints = len(endpoints) > 1
        self._has_connected = False
        self._timeout_seconds = timeout_seconds
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls_context: ssl.SSLContext | None = None
        if any(endpoint.startswith("https:") for endpoint in endpoints):
            self._tls_context = ssl.create_default_context(
                cafile=credentials_directory and credentials_directory / "ca.pem"
            )

    @staticmethod
    def from_data_directory(
        directory: Path,
        endpoints: Sequence[str],
        token: str | None,
        credentials_directory: Path | None,
        timeout_seconds: float,
    ) -> "Connection":
        """`directory`, that of a local cluster or of one node, supplies the arguments that are empty."""
        paths = list(directory.glob("client.json")) or sorted(directory.glob("node*/client.json"))
        if not paths:
            raise ValueError(f"no cluster has been started in {directory}")
        nodes = [json.loads(path.read_text()) for path in paths]
        credentials_directory = credentials_directory or Path(nodes[0]["credentials"])
        if endpoints:
            return Connection(endpoints, token, credentials_directory, timeout_seconds)
        endpoints = [node["endpoint"] for node in nodes]
        connection = Connection(endpoints, token, credentials_directory, timeout_seconds)
        # A copy of the directory has the same endpoints and tokens, but must not control the original.
        status = directory.stat()
        connection.headers["Roundtrip-Directory-Id"] = f"{status.st_dev}:{status.st_ino}"
        connection._has_discovered_endpoints = True
        return connection

    def fetch_json(self, request: Request) -> Any:
        return self.call_node(request, lambda response: json.loads(response.read()))

    def call_node(self, request: Request, receive: Callable[[http.client.HTTPResponse], Result]) -> Result:
        """Repeat `request` on other nodes until `receive` returns, or the timeout after the first failure.

        The response stays open as long as `receive` or its result holds it.
        """
        deadline = None
        failure_count = 0
        certificate_error = None
        while True:
            try:
                if not self._has_discovered_endpoints:
                    self._discover_endpoints()
                return receive(self._send_request(request))
            except (UnavailableError, *NETWORK_ERRORS) as error:
                failed_endpoint = self._endpoints[0]
                self._endpoints = self._endpoints[1:] + self._endpoints[:1]
                failure_count += 1
                if isinstance(error, ssl.SSLCertVerificationError):
                    certificate_error = error
                # Once a node has been trusted, the certificate authority is right, and this is an outage.
                if certificate_error and not self._has_connected and failure_count >= len(self._endpoints):
                    raise certificate_error from None
                # One node that is down is not an outage, however short the timeout is.
                if time.monotonic() >= request.deadline and failure_count >= min(2, len(self._endpoints)):
                    raise TimeoutError(f"the timeout has passed; {failed_endpoint}: {error}") from error
                deadline = deadline or time.monotonic() + self._timeout_seconds
                if time.monotonic() >= deadline:
                    raise UnavailableError(f"{failed_endpoint}: {error}") from error
                time.sleep(RETRY_DELAY_SECONDS)

    def _discover_endpoints(self) -> None:
        nodes = json.loads(self._send_request(Request("GET", "/v1/cluster")).read())["nodes"]
        scheme = urlsplit(self._endpoints[0]).scheme
        for node in nodes:
            endpoint = node["endpoint"]
            if (
                node["state"] == "up"
                and urlsplit(endpoint).scheme == scheme
                and endpoint not in self._endpoints
            ):
                check_endpoint(endpoint)
                self._endpoints.append(endpoint)
        self._has_discovered_endpoints = True

    def _send_request(self, request: Request) -> http.client.HTTPResponse:
        url = urlsplit(self._endpoints[0])
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=PROBE_TIMEOUT_SECONDS, context=self._tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=PROBE_TIMEOUT_SECONDS)
        )
        try:
            connection.request("GET", "/health")
            self._has_connected = True
            connection.getresponse().read()
            connection.timeout = min(self._timeout_seconds, request.timeout_seconds)
            if isinstance(connection.sock, socket.socket):
                connection.sock.settimeout(connection.timeout)
            body = None if request.body is None else json.dumps(request.body)
            connection.request(request.method, request.format_target(), body, self.headers)
            response = connection.getresponse()
            # The response has its own reference to the socket, which closes with it.
            if connection.sock is not None:
                connection.sock.close()
                connection.sock = None
        except BaseException:
            connection.close()
            raise
        raise_response_error(response)
        return response
