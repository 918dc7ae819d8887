"""Sends requests to the HTTP API, and records each with its reply in a history."""

import contextlib
import hashlib
import http.client
import json
import ssl
import threading
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from tests.faults.history import PHASES, Event, HistoryWriter
from tests.faults.oracle import summarize_rows

# Longer than any pause, so that a paused node answers the requests that waited in its sockets.
REQUEST_TIMEOUT_SECONDS = 30
IDLE_CONNECTION_COUNT_MAX = 4
# A job can stall with all of its ranges finished, so only the phase `done` has the next index.
SEARCH_FRACTION_MAX = 0.999
# Large, and no promise is about them.
OMITTED_KEYS = (
    "estimate",
    "node_usage",
    "specification",
    "phase_costs",
    "phase_seconds",
    "rejected_examples",
)

# The method and path of each event type.
ROUTES = {
    "submit": ("PUT", "/v1/jobs/{job}"),
    "status": ("GET", "/v1/jobs/{job}"),
    # The status of a name whose job may be cancelled, deleted or replaced.
    "observation": ("GET", "/v1/jobs/{job}"),
    "jobs": ("GET", "/v1/jobs"),
    "version": ("GET", "/v1/jobs/{job}/version"),
    "delete": ("DELETE", "/v1/jobs/{job}"),
    "lookup": ("GET", "/v1/jobs/{job}/component"),
    "verify": ("POST", "/v1/jobs/{job}/verify"),
    "cluster": ("GET", "/v1/cluster"),
    "decommission": ("POST", "/v1/nodes/{job}/decommission"),
    **{
        name: ("GET", f"/v1/jobs/{{job}}/{name}")
        for name in ("cycles", "components", "ranks", "segments", "blob")
    },
}


def get_progress(status: dict[str, Any]) -> float:
    """The index of the job's phase, plus the finished fraction of its ranges during the search."""
    fraction = min(status["finished_range_count"] / max(status["range_count"], 1), SEARCH_FRACTION_MAX)
    return PHASES.index(status["phase"]) + (fraction if status["phase"] == "search" else 0.0)


def omit_large_keys(reply: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in reply.items() if key not in OMITTED_KEYS}


class Recorder:
    """Sends requests and records them. Thread-safe."""

    def __init__(self, history: HistoryWriter, credentials: Path) -> None:
        self.history = history
        # By job: the status that was furthest ahead, and the last list of segment IDs.
        self.statuses: dict[str, dict[str, Any]] = {}
        self.segment_ids: dict[str, list[str]] = {}
        self._token = (credentials / "operator-token").read_text().strip()
        self._tls_context = ssl.create_default_context(cafile=credentials / "ca.pem")
        self._idle_connections: dict[str, list[http.client.HTTPConnection]] = {}
        self._recorded_ranks: set[str] = set()
        self._lock = threading.Lock()

    def send_request(
        self, event_type: str, node: str, job: str = "", body: object = None, **query: Any
    ) -> Event:
        """Send one request to the endpoint `node`, without retries, and return its event."""
        method, path = ROUTES[event_type]
        target = path.format(job=job) + (f"?{urlencode(query, doseq=True)}" if query else "")
        invoked = self.history.get_time()
        outcome: dict[str, Any]
        try:
            response, content = self.fetch_response(
                node, method, target, None if body is None else json.dumps(body).encode()
            )
        except (OSError, http.client.HTTPException) as error:
            outcome = {"error": describe_transport_error(error)}
        else:
            is_success = response.status == http.HTTPStatus.OK
            outcome = (
                {"reply": self._parse_reply(event_type, response, content)}
                if is_success
                else json.loads(content)
            )
        event = self.history.record_event(event_type, invoked, node=node, job=job, query=query, **outcome)
        if "reply" in event:
            self._remember_reply(event_type, job, event["reply"])
        return event

    def fetch_response(
        self, node: str, method: str, target: str, body: bytes | None, token: str | None = None
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """Return the response and its body, and record nothing. `token` defaults to the operator's."""
        connection = self._acquire_connection(node)
        try:
            connection.request(method, target, body, {"Authorization": f"Bearer {token or self._token}"})
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            clear_tls_errors()
            self._close_idle_connections(node)
            raise
        self._release_connection(node, connection)
        return response, content

    def _acquire_connection(self, node: str) -> http.client.HTTPConnection:
        with self._lock:
            if idle := self._idle_connections.get(node):
                return idle.pop()
        url = urlsplit(node)
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_SECONDS)
        return http.client.HTTPSConnection(
            url.netloc, timeout=REQUEST_TIMEOUT_SECONDS, context=self._tls_context
        )

    def _release_connection(self, node: str, connection: http.client.HTTPConnection) -> None:
        with self._lock:
            idle = self._idle_connections.setdefault(node, [])
            idle.append(connection)
            if len(idle) > IDLE_CONNECTION_COUNT_MAX:
                idle.pop(0).close()

    def _close_idle_connections(self, node: str) -> None:
        """They may be to an earlier process of the node, and would fail requests long after its restart."""
        with self._lock:
            for connection in self._idle_connections.pop(node, []):
                connection.close()

    def _parse_reply(self, event_type: str, response: http.client.HTTPResponse, content: bytes) -> Any:
        """A stream is recorded as a hash of its rows. Each distinct list of ranks is also recorded once."""
        if event_type == "blob":
            return {"size": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        if event_type not in ("cycles", "components", "ranks"):
            reply = json.loads(content)
            return omit_large_keys(reply) if isinstance(reply, dict) else reply
        rows = content.splitlines()[1:]
        reply = summarize_rows(rows)
        if event_type == "cycles":
            intervals = ",".join(response.headers.get_all("Roundtrip-Finished-Ranges", [])).split(",")
            reply["finished_ranges"] = [list(map(int, text.split("-"))) for text in intervals if text]
            reply["partial"] = json.loads(response.headers["Roundtrip-Partial"])
        if event_type == "ranks" and reply["sha256"] not in self._recorded_ranks:
            self._recorded_ranks.add(reply["sha256"])
            reply["ranks"] = {
                account: int(rank) for account, rank in (row.decode().split(",") for row in rows)
            }
        return reply

    def _remember_reply(self, event_type: str, job: str, reply: Any) -> None:
        with self._lock:
            if event_type in ("submit", "status"):
                self.statuses[job] = max(reply, self.statuses.get(job, reply), key=get_progress)
            elif event_type == "segments":
                self.segment_ids[job] = [segment["id"] for segment in reply["segments"]]


def clear_tls_errors() -> None:
    """With OpenSSL 3.6, Python leaves a failed write in the thread's error queue, and then reports it for a
    healthy connection. A refused cipher list empties that queue."""
    with contextlib.suppress(ssl.SSLError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).set_ciphers("none")


def describe_transport_error(error: Exception) -> dict[str, str]:
    """A stream that fails after it has begun ends with an error object, which names the cause."""
    if isinstance(error, http.client.IncompleteRead):
        last_line = error.partial.rstrip().rpartition(b"\n")[2].decode(errors="replace")
        if last_line.startswith('{"error"') and last_line.endswith("}}"):
            return dict(json.loads(last_line)["error"])
    return {"code": "transport", "message": repr(error)}
