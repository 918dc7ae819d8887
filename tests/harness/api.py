"""A client of the HTTP API that docs/openapi.yaml describes."""

import http.client
import json
import ssl
from dataclasses import dataclass
from typing import Any, Self
from urllib.parse import urlencode, urlsplit

from tests.harness.program import JsonObject
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


class ApiError(Exception):
    """A response whose HTTP status is not 200."""

    def __init__(self, response: Response) -> None:
        super().__init__(f"HTTP status {response.status}: {response.body.decode(errors='replace')}")
        self.response = response


# What a request may raise while nodes fail.
REQUEST_ERRORS = (ApiError, OSError, http.client.HTTPException)


class ApiClient:
    """One persistent connection to one node, opened again after an error. Not thread-safe."""

    def __init__(
        self,
        endpoint: str,
        token: str | None,
        tls_context: ssl.SSLContext | None = None,
        timeout_seconds: float = TIMEOUT_SECONDS,
    ) -> None:
        url = urlsplit(endpoint)
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_seconds, context=tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_seconds)
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._connection.close()

    def send_request(self, method: str, path: str, body: object = None, **query: object) -> Response:
        """Return the response whatever its status. A truncated body raises http.client.IncompleteRead."""
        target = f"{path}?{urlencode(query, doseq=True)}" if query else path
        headers = self._headers if body is None else {**self._headers, "Content-Type": "application/json"}
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
        try:
            self._connection.request(method, target, payload, headers)
            response = self._connection.getresponse()
            return Response(response.status, response.headers, response.read())
        except BaseException:
            self._connection.close()
            raise

    def send_until_available(self, method: str, path: str, body: object = None, **query: object) -> Response:
        """Repeat the request while its status is 503, as during an election."""

        def try_request() -> Response | None:
            response = self.send_request(method, path, body, **query)
            return None if response.status == http.HTTPStatus.SERVICE_UNAVAILABLE else response

        return wait_until(try_request, f"{method} {path} is available")

    def get_json(self, path: str, **query: object) -> Any:
        response = self.send_request("GET", path, None, **query)
        if response.status != http.HTTPStatus.OK:
            raise ApiError(response)
        return response.parse_json()

    def get_status(self, job: str, wait_seconds: float = 0) -> JsonObject:
        status: JsonObject = self.get_json(f"/v1/jobs/{job}", wait_seconds=wait_seconds)
        return status

    def get_components(self, job: str, *accounts: str) -> list[JsonObject]:
        components: list[JsonObject] = self.get_json(f"/v1/jobs/{job}/component", account=accounts)
        return components
