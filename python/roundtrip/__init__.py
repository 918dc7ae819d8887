"""Submits jobs to a roundtrip cluster, and reads their results as Arrow tables."""

from roundtrip.client import Client
from roundtrip.errors import ApiError, JobError, PartialResultError, RoundtripError, UnavailableError

__all__ = ["ApiError", "Client", "JobError", "PartialResultError", "RoundtripError", "UnavailableError"]
