"""The exceptions of the client."""

from typing import Any


class RoundtripError(Exception):
    """The base class of the others."""


class ApiError(RoundtripError):
    """The cluster has refused a request. `code` is that of the HTTP API, such as `unknown_account`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class UnavailableError(RoundtripError):
    """No node has answered, some data is unreachable, or a stream has broken off."""


class JobError(RoundtripError):
    """The awaited job has failed or was cancelled. `status` is its last status."""

    def __init__(self, status: dict[str, Any]) -> None:
        super().__init__(f"job {status['job']} is {status['state']}: {status['reason']}".removesuffix(": "))
        self.status = status


class PartialResultError(RoundtripError):
    """The job is not complete, and `allow_partial` is false."""
