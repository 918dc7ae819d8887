"""A closed-loop load generator for component lookups.

It uses plain sockets, so that the client's own CPU time does not limit the rate.
"""

import contextlib
import itertools
import json
import random
import re
import selectors
import socket
import time
from collections.abc import Iterator
from urllib.parse import urlencode, urlsplit

from tests.harness.program import JsonObject
from tests.harness.waiting import TIMEOUT_SECONDS

RESPONSE_HEADER = re.compile(rb"HTTP/1.1 (\d+) .*?\r\ncontent-length: (\d+)\b.*?\r\n\r\n", re.I | re.S)
RECEIVE_BYTES_MAX = 1 << 16
REQUEST_SEQUENCE_LENGTH = 100_000

# The bytes of a request, and the row that its response must hold.
type Lookup = tuple[bytes, JsonObject]


class LookupConnection:
    """Has one request in flight."""

    def __init__(self, connection: socket.socket, lookups: Iterator[Lookup]) -> None:
        self._connection = connection
        self._lookups = lookups
        self.send_request()

    def send_request(self) -> None:
        request, self._expected_row = next(self._lookups)
        self._response = b""
        self._start = time.monotonic()
        self._connection.sendall(request)

    def receive_response(self) -> float | None:
        """Once the response is whole, check it and return its latency in seconds."""
        data = self._connection.recv(RECEIVE_BYTES_MAX)
        assert data, "the node closed the connection"
        self._response += data
        header = RESPONSE_HEADER.match(self._response)
        if not header or len(self._response) < header.end() + int(header[2]):
            return None
        latency = time.monotonic() - self._start
        is_correct = header[1] == b"200" and json.loads(self._response[header.end() :]) == [
            self._expected_row
        ]
        assert is_correct, f"response {self._response!r}, expected {self._expected_row}"
        return latency


def draw_lookups(job: str, token: str, rows: list[JsonObject], seed: int) -> Iterator[Lookup]:
    """An endless sequence in which the i-th row has a frequency proportional to 1 / i."""
    trailer = f" HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n"
    lookups = [
        (f"GET /v1/jobs/{job}/component?{urlencode({'account': row['account']})}{trailer}".encode(), row)
        for row in rows
    ]
    weights = [1 / rank for rank in range(1, len(rows) + 1)]
    return itertools.cycle(random.Random(seed).choices(lookups, weights, k=REQUEST_SEQUENCE_LENGTH))


def run_lookups(
    endpoints: list[str], job: str, token: str, rows: list[JsonObject], seed: int, seconds: float
) -> list[float]:
    """Keep one request in flight to each of `endpoints` for `seconds`, and return every latency."""
    lookups = draw_lookups(job, token, rows, seed)
    latencies = []
    with contextlib.ExitStack() as resources, selectors.DefaultSelector() as selector:
        for url in map(urlsplit, endpoints):
            connection = resources.enter_context(socket.create_connection((url.hostname, url.port or 80)))
            selector.register(connection, selectors.EVENT_READ, LookupConnection(connection, lookups))
        deadline = time.monotonic() + seconds
        while selector.get_map():
            events = selector.select(TIMEOUT_SECONDS)
            assert events, f"no response for {TIMEOUT_SECONDS} s"
            for key, _ in events:
                if (latency := key.data.receive_response()) is None:
                    continue
                latencies.append(latency)
                if time.monotonic() < deadline:
                    key.data.send_request()
                else:
                    selector.unregister(key.fileobj)
    return latencies
