"""Tests the commands of a history against the promises P6 to P8 of docs/guarantees.md.

The commands on COMMAND_JOB and its observations are sequential, except that two exports may overlap.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from tests.faults.history import Event
from tests.faults.violation import Violation, check_agreement, describe_event

USAGE_EXIT_CODE = 2
UNAVAILABLE_EXIT_CODE = 5
# Any other is an internal error or a crash.
EXPECTED_EXIT_CODES = (0, USAGE_EXIT_CODE, 3, 4, UNAVAILABLE_EXIT_CODE)


class Observation(NamedTuple):
    """`job_id` and `state` are None if no job has the name."""

    job_id: str | None
    state: str | None
    event: Event


def select_commands(events: Sequence[Event], *names: str) -> list[Event]:
    return [event for event in events if event["type"] == "command" and event["name"] in names]


def list_observations(events: Sequence[Event]) -> list[Observation]:
    """In the order of time. The first is the empty cluster."""
    candidates = [event for event in events if event["type"] == "observation"]
    candidates += select_commands(events, "submit", "cancel", "resume")
    observations = [Observation(None, None, {"type": "start", "invoked": -math.inf, "completed": -math.inf})]
    for event in sorted(candidates, key=lambda event: event["completed"]):
        if "reply" in event:
            observations.append(Observation(event["reply"]["job_id"], event["reply"]["state"], event))
        elif event.get("error", {}).get("code") == "unknown_job":
            observations.append(Observation(None, None, event))
    return observations


def list_required_commands(earlier: Observation, later: Observation) -> list[str]:
    is_same_job = earlier.job_id == later.job_id
    conditions = {
        "delete": earlier.job_id and not is_same_job,
        "submit": later.job_id and not is_same_job,
        "cancel": later.state == "cancelled" and not (is_same_job and earlier.state == "cancelled"),
        "resume": is_same_job and earlier.state in ("cancelled", "failed") and later.state != earlier.state,
    }
    return [name for name, is_required in conditions.items() if is_required]


def check_transitions(events: Sequence[Event]) -> Iterator[Violation]:
    """P6: every change of the job is the effect of a command that ran since the previous observation.

    A command whose outcome is unknown may act later, but not after another change has superseded it.
    """
    commands = select_commands(events, "submit", "cancel", "resume", "delete")
    pending_names: set[str] = set()
    deleted_ids: set[str | None] = set()
    for earlier, later in itertools.pairwise(list_observations(events)):
        recent_commands = [
            command
            for command in commands
            if earlier.event["completed"] < command["completed"] <= later.event["completed"]
        ]
        required_names = list_required_commands(earlier, later)
        change = f"job {earlier.job_id} ({earlier.state}) became job {later.job_id} ({later.state})"
        for name in set(required_names) - pending_names - {command["name"] for command in recent_commands}:
            yield Violation("P6", f"{change} without a current `{name}`", later.event)
        is_deletion_confirmed = any(
            "reply" in command for command in select_commands(recent_commands, "delete")
        )
        if earlier.job_id and (is_deletion_confirmed or "delete" in required_names):
            deleted_ids.add(earlier.job_id)
        if later.job_id in deleted_ids:
            yield Violation("P6", f"job {later.job_id} exists after its deletion", later.event)
        if earlier.job_id == later.job_id and earlier.state == "complete" != later.state:
            yield Violation("P3", change, later.event)
        if required_names:
            pending_names &= {"delete"} if required_names == ["cancel"] else set()
        pending_names |= {
            command["name"] for command in recent_commands if command["exit_code"] == UNAVAILABLE_EXIT_CODE
        }


def list_input_digests(events: Sequence[Event], start_time: float, end_time: float) -> list[str]:
    """The answers of the versions that the input had at some time in the interval."""
    versions = [event for event in events if event["type"] == "input"]
    return [
        version["cycle_digest"]
        for version, successor in itertools.pairwise([*versions, {"completed": math.inf}])
        if version["invoked"] <= end_time and start_time <= successor["completed"]
    ]


def find_submission_time(events: Sequence[Event], first_observation: Event) -> float:
    """When the earliest `submit` began that can have created the job of `first_observation`."""
    submission_time: float = first_observation["invoked"]
    for command in reversed(select_commands(events, "submit")):
        if command["completed"] < first_observation["completed"]:
            if "reply" in command:
                break
            submission_time = command["invoked"]
    return submission_time


def check_input_versions(events: Sequence[Event]) -> Iterator[Violation]:
    """P8: a job answers for one version of its input, and a repeated `submit` never confirms an older one."""
    observations = [observation for observation in list_observations(events) if observation.job_id]
    submission_times: dict[str | None, float] = {}
    for job_id, state, event in observations:
        if job_id not in submission_times:
            submission_times[job_id] = find_submission_time(events, event)
        is_resubmission = state == "complete" and event.get("name") == "submit"
        start_time = event["invoked"] if is_resubmission else submission_times[job_id]
        digests = list_input_digests(events, start_time, event["completed"])
        if state == "complete" and event["reply"]["cycle_digest"] not in digests:
            message = (
                f"cycle_digest of job {job_id} is that of no version of the input since {start_time:.3f} s"
            )
            yield Violation("P8", message, event)
        if state == "failed" and len(digests) == 1:
            yield Violation(
                "recovery", f"the job failed on unchanged input: {event['reply']['reason']}", event
            )


def find_export_defect(content: dict[str, Any]) -> str | None:
    manifest = content["manifest"]
    if not manifest or manifest["partial"]:
        return "no manifest of a complete job"
    if content["file_sizes"] != (expected := {file["path"]: file["size"] for file in manifest["files"]}):
        return f"the files {content['file_sizes']}, expected {expected}"
    if content["cycle_digest"] != manifest["cycle_digest"]:
        return f"cycles with the digest {content['cycle_digest']}, expected {manifest['cycle_digest']}"
    return None


def check_exports(events: Sequence[Event]) -> Iterator[Violation]:
    """P7: `_SUCCESS` implies a whole export, and the directory changes only while an `export` runs."""
    exports = select_commands(events, "export")
    scans = [event for event in events if event["type"] == "export_scan"]

    def list_overlapping_exports(earlier: Event, later: Event) -> list[Event]:
        start_time = min(earlier["invoked"], later["invoked"])
        return [
            export
            for export in exports
            if export["invoked"] < later["completed"] and start_time < export["completed"]
        ]

    for scan in scans:
        if scan["content"]["has_success"] and (defect := find_export_defect(scan["content"])):
            yield Violation("P7", f"the directory has _SUCCESS and {defect}", scan)
    for earlier, later in itertools.pairwise(scans):
        if earlier["content"] != later["content"] and not list_overlapping_exports(earlier, later):
            yield Violation(
                "P7", f"the directory changed without an `export` after {describe_event(earlier)}", later
            )
    for export in (export for export in exports if "reply" in export):
        for scan in itertools.islice((scan for scan in scans if scan["invoked"] > export["completed"]), 1):
            is_published = scan["content"]["has_success"] and scan["content"]["manifest"]
            is_own = is_published and export["reply"].items() <= scan["content"]["manifest"].items()
            if not is_own and list_overlapping_exports(export, scan) == [export]:
                yield Violation("P7", f"the directory lacks the export of {describe_event(export)}", scan)


def check_commands(events: Sequence[Event]) -> Iterator[Violation]:
    events = [
        event for event in events if event["type"] in ("command", "observation", "input", "export_scan")
    ]
    yield from check_transitions(events)
    yield from check_exports(events)
    yield from check_input_versions(events)
    digests = (
        (event["reply"]["job_id"], event["reply"]["cycle_digest"], event)
        for event in events
        if event.get("reply", {}).get("state") == "complete"
    )
    yield from check_agreement("P1", "cycle_digest of job", digests)
    for event in events:
        if event["type"] == "command" and event["exit_code"] not in EXPECTED_EXIT_CODES:
            yield Violation(
                "recovery", f"`{event['name']}` exited with {event['exit_code']}: {event['stderr']}", event
            )
