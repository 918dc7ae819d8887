"""Figures that show how much a history tested. They decide nothing."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from tests.faults.checker import STATUS_TYPES, select_during, select_replies
from tests.faults.history import Event

COUNTED_EVENT_TYPES = ("replay", "input", "export_scan", "token_revoked", "metadata_restore")


def summarize_history(events: Sequence[Event]) -> dict[str, Any]:
    """Counts of the replies, and the latency of the lookups that succeeded.

    If the history has intervals in which lookups must succeed, the latency covers only those.
    """
    requests = [event for event in events if "query" in event]
    lookups = select_replies(requests, "lookup")
    if intervals := [event for event in events if event["type"] == "lookups_required"]:
        lookups = [event for interval in intervals for event in select_during(lookups, interval)]
    latencies = sorted(event["completed"] - event["invoked"] for event in lookups)
    statuses = select_replies(requests, *STATUS_TYPES)
    return {
        "replies": dict(Counter(event["type"] for event in requests if "reply" in event)),
        "errors": dict(
            Counter(f"{event['type']} {event['error']['code']}" for event in requests if "error" in event)
        ),
        "commands": dict(
            Counter(
                f"{event['name']} exit {event['exit_code']}" for event in events if event["type"] == "command"
            )
        ),
        "events": dict(Counter(event["type"] for event in events if event["type"] in COUNTED_EVENT_TYPES)),
        "partial_read_count": sum(
            event["reply"]["partial"] and event["reply"]["row_count"] > 0
            for event in select_replies(requests, "cycles")
        ),
        "complete_job_count": len({event["job"] for event in statuses if not event["reply"]["partial"]}),
        "epoch_count": len({event["reply"]["epoch"] for event in statuses}),
        "lookup_count": len(latencies),
        "lookup_milliseconds": {
            name: round(1000 * latencies[int(quantile * (len(latencies) - 1))], 1)
            for name, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1))
            if latencies
        },
    }
