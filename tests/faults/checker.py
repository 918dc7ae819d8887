"""Tests a history against the promises of docs/guarantees.md. command_checker.py has P6 to P8.

A request may fail while nodes do, so errors are violations only where they deny something that an earlier
reply confirmed, or inside an interval for which the history states a requirement.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from tests.faults.command_checker import check_commands
from tests.faults.history import COMMAND_JOB, PHASES, Event
from tests.faults.oracle import Oracle, summarize_rows
from tests.faults.violation import Violation, check_agreement, describe_event
from tests.harness.digest import compute_cycle_digest, format_digest

# A commit has the full count unless faults leave fewer machines that can take a copy.
COPY_COUNT_MIN = 2
FULL_COPY_COUNT = 3
COMPONENT_FIGURES = ("account_count", "component_count", "largest_component_size", "component_digest")
STATUS_TYPES = ("submit", "status")
# The replies that list finished ranges.
COVERAGE_TYPES = (*STATUS_TYPES, "cycles", "segments", "verify")

Intervals = list[list[int]]


def select_replies(events: Iterable[Event], *event_types: str) -> list[Event]:
    return [event for event in events if event["type"] in event_types and "reply" in event]


def select_whole_reads(events: Iterable[Event]) -> list[Event]:
    """The requests that may not leave out an unreachable range."""
    return [event for event in events if "reachable_only" not in event["query"]]


def pair_with_predecessors(
    earlier: Iterable[Event], later: Iterable[Event], key: Callable[[Any], float] = lambda _: 0
) -> Iterator[tuple[Event, Event]]:
    """Pair each event of `later` with the preceding event of `earlier` whose reply has the largest `key`."""
    candidates = sorted(earlier, key=lambda event: event["completed"])
    completion_times = [event["completed"] for event in candidates]
    maxima = list(
        itertools.accumulate(candidates, lambda *pair: max(pair, key=lambda event: key(event["reply"])))
    )
    for event in later:
        if count := bisect.bisect_left(completion_times, event["invoked"]):
            yield maxima[count - 1], event


def count_ranks(reply: dict[str, Any]) -> int:
    return sum(end - first for first, end in reply["finished_ranges"])


def contains_intervals(outer: Intervals, inner: Intervals) -> bool:
    """Adjacent intervals are merged, so each of `inner` must lie in one of `outer`."""
    indexes = (bisect.bisect_right(outer, first, key=lambda interval: interval[0]) for first, _ in inner)
    return all(
        index > 0 and outer[index - 1][1] >= end for index, (_, end) in zip(indexes, inner, strict=True)
    )


def check_figures(promise: str, event: Event, expected: dict[str, Any]) -> Iterator[Violation]:
    reply = event["reply"]
    differences = [
        f"{key} is {reply.get(key)}, expected {value}"
        for key, value in expected.items()
        if reply.get(key) != value
    ]
    if differences:
        yield Violation(promise, "; ".join(differences), event)


class RankedCycles:
    """The true cycles in the order of their lowest rank."""

    def __init__(self, oracle: Oracle, ranks: dict[str, int]) -> None:
        # A cycle with an unranked account is in no range, so the last check of complete coverage fails.
        ranked = sorted((min(ranks.get(account, -1) for account in cycle), cycle) for cycle in oracle.cycles)
        self._lowest_ranks = [rank for rank, _ in ranked]
        self._cycles = [cycle for _, cycle in ranked]
        self._rows = [oracle.format_cycle(cycle) for cycle in self._cycles]
        digests = (int(compute_cycle_digest([cycle]), 16) for cycle in self._cycles)
        self._digest_sums = list(itertools.accumulate(digests, initial=0))

    def compute_figures(self, event: Event) -> dict[str, Any]:
        """What the reply must say about the ranges that it lists."""
        bounds = [
            (bisect.bisect_left(self._lowest_ranks, first), bisect.bisect_left(self._lowest_ranks, end))
            for first, end in event["reply"]["finished_ranges"]
        ]
        if event["type"] == "cycles":
            account = event["query"].get("account")
            indexes = (index for first, end in bounds for index in range(first, end))
            return summarize_rows(
                self._rows[index] for index in indexes if not account or account in self._cycles[index]
            )
        return {
            "cycle_count": sum(end - first for first, end in bounds),
            "cycle_digest": format_digest(
                self._digest_sums[end] - self._digest_sums[first] for first, end in bounds
            ),
        }


def check_complete_results(events: Sequence[Event], oracle: Oracle) -> Iterator[Violation]:
    """P1: whatever is not flagged partial is the true answer."""
    all_rows = summarize_rows(map(oracle.format_cycle, oracle.cycles))
    for event in select_replies(events, *COVERAGE_TYPES):
        reply = event["reply"]
        if reply["partial"]:
            continue
        if event["type"] in STATUS_TYPES:
            yield from check_figures("P1", event, oracle.figures)
        if event["type"] == "verify":
            yield from check_figures(
                "P1", event, {key: oracle.figures[key] for key in ("cycle_count", "cycle_digest")}
            )
        if event["type"] == "segments" and not reply["segments"] and oracle.figures["cycle_count"]:
            yield Violation("P1", "the complete job has no segment", event)
        if reply.get("finished_range_count") != reply.get("range_count"):
            yield Violation("P1", "the job is complete with unfinished ranges", event)
        if event["type"] == "cycles" and oracle.components and "account" not in event["query"]:
            yield from check_figures("P1", event, all_rows)


def list_all_segments(reply: dict[str, Any]) -> list[dict[str, Any]]:
    return [*reply["segments"], *reply.get("superseded_segments", ())]


def find_destruction_times(events: Iterable[Event]) -> dict[str, float]:
    """By ID, for the segments of which the test has removed every copy."""
    return {event["blob_id"]: event["invoked"] for event in events if event["type"] == "destruction"}


def check_superseded_ranges(event: Event, destruction_times: dict[str, float]) -> Iterator[Violation]:
    """Only the destruction of one of its segments may replace a range."""
    ids_by_range = defaultdict(list)
    for item in event["reply"].get("superseded_segments", ()):
        ids_by_range[tuple(item["ranks"])].append(item["id"])
    for ranks, ids in ids_by_range.items():
        if all(destruction_times.get(blob_id, math.inf) > event["completed"] for blob_id in ids):
            yield Violation(
                "P2", f"the range {ranks} is replaced, but none of its segments is destroyed", event
            )


def check_segments(events: Sequence[Event], destruction_times: dict[str, float]) -> Iterator[Violation]:
    """P2, as one job's clients see it: a listed segment stays listed, with the same content."""
    lists = select_replies(events, "segments")
    for earlier, later in pair_with_predecessors(
        lists, select_whole_reads(lists), lambda reply: len(list_all_segments(reply))
    ):
        earlier_ids, later_ids = (
            {item["id"] for item in list_all_segments(event["reply"])} for event in (earlier, later)
        )
        if lost_ids := sorted(earlier_ids - later_ids):
            yield Violation(
                "P2", f"segments {lost_ids[:3]} of {describe_event(earlier)} are no longer listed", later
            )
    for event in lists:
        yield from check_superseded_ranges(event, destruction_times)
    listed = (
        (item["id"], (item["size"], item["checksum"]), event)
        for event in lists
        for item in list_all_segments(event["reply"])
    )
    yield from check_agreement("P2", "segment", listed)
    contents = ((event["query"]["id"], event["reply"], event) for event in select_replies(events, "blob"))
    yield from check_agreement("P2", "the content of segment", contents)


def check_disks(events: Sequence[Event]) -> Iterator[Violation]:
    """P2 on the disks: a committed segment has identical copies, counting those that a fault destroyed.

    A scan states how many it must find: the full count, unless faults may have prevented it.
    A segment is listed only when its range is finished, but a status counts its bytes from the commit on.
    """
    listing_times: dict[str, float] = {}
    destroyed_nodes: dict[str, set[str]] = defaultdict(set)
    destroyed_ids: set[str] = set()
    destroyed_bytes: Counter[str] = Counter()
    statuses_by_job_id: dict[str, list[Event]] = defaultdict(list)
    replicated_bytes_by_scan: dict[float, Counter[str]] = {}
    hashes: list[tuple[str, str, Event]] = []
    for event in sorted(events, key=lambda event: event["completed"]):
        if event["type"] == "segments" and "reply" in event:
            for segment in list_all_segments(event["reply"]):
                listing_times.setdefault(segment["id"], event["completed"])
        elif event["type"] == "status" and "reply" in event:
            statuses_by_job_id[event["reply"]["job_id"]].append(event)
        elif event["type"] == "damage":
            for blob_id in event["blob_ids"]:
                destroyed_nodes[blob_id].add(event["node"])
        elif event["type"] == "destruction":
            destroyed_ids.add(event["blob_id"])
            destroyed_bytes[event["blob_id"].split("/")[0]] += event["size"]
        elif event["type"] == "disks":
            replicated_bytes = replicated_bytes_by_scan[event["invoked"]] = destroyed_bytes.copy()
            for blob_id in (listing_times.keys() | event["copies"].keys()) - destroyed_ids:
                copies = event["copies"].get(blob_id, {})
                is_listed = listing_times.get(blob_id, math.inf) < event["invoked"]
                hashes += [(blob_id, file_hash, event) for file_hash in copies.values() if is_listed]
                if copies and len(copies.keys() | destroyed_nodes[blob_id]) >= event["copy_count"]:
                    replicated_bytes[blob_id.split("/")[0]] += int(max(copies.values()).split(":")[0])
                elif is_listed:
                    yield Violation("P2", f"segment {blob_id} has copies only on {sorted(copies)}", event)
    yield from check_agreement("P2", "the file of segment", hashes)
    scans = [event for event in events if event["type"] == "disks"]
    for job_id, statuses in statuses_by_job_id.items():
        for status, scan in pair_with_predecessors(statuses, scans, lambda reply: reply["segment_bytes"]):
            found, committed = (
                replicated_bytes_by_scan[scan["invoked"]][job_id],
                status["reply"]["segment_bytes"],
            )
            if found < committed:
                yield Violation(
                    "P2",
                    f"{found} bytes have {scan['copy_count']} copies, "
                    f"but {describe_event(status)} counts {committed}",
                    scan,
                )


def check_progress(events: Sequence[Event]) -> Iterator[Violation]:
    """P3: no reply is behind a reply that completed before its request was sent."""
    statuses = select_replies(events, *STATUS_TYPES)
    measures: dict[str, Callable[[Any], float]] = {
        "finished_range_count": lambda reply: reply["finished_range_count"],
        "committed_cycle_count": lambda reply: reply["committed_cycle_count"],
        "the phase index": lambda reply: PHASES.index(reply["phase"]),
    }
    for name, measure in measures.items():
        for earlier, later in pair_with_predecessors(statuses, statuses, measure):
            if (value := measure(later["reply"])) < (earlier_value := measure(earlier["reply"])):
                yield Violation(
                    "P3", f"{name} is {value} after {earlier_value} in {describe_event(earlier)}", later
                )
    reads = select_replies(events, *COVERAGE_TYPES)
    for earlier, later in pair_with_predecessors(reads, select_whole_reads(reads), count_ranks):
        if not contains_intervals(later["reply"]["finished_ranges"], earlier["reply"]["finished_ranges"]):
            yield Violation("P3", f"finished_ranges lacks some of those of {describe_event(earlier)}", later)
    complete_reads = [event for event in reads if not event["reply"]["partial"]]
    for earlier, later in pair_with_predecessors(complete_reads, select_whole_reads(reads)):
        if later["reply"]["partial"]:
            yield Violation(
                "P3", f"the job is partial after it was complete in {describe_event(earlier)}", later
            )
    constants = ((key, event["reply"][key], event) for event in statuses for key in ("job_id", "range_count"))
    yield from check_agreement("P3", "the job's", (constant for constant in constants if constant[1]))
    for _, later in pair_with_predecessors(statuses, select_errors(events, "unknown_job")):
        yield Violation("P3", "the job is unknown after its submission was confirmed", later)


def check_partial_results(events: Sequence[Event], expected: RankedCycles | None) -> Iterator[Violation]:
    """P4: an incomplete job says so, and every reply holds exactly the cycles of the ranges that it lists."""
    for event in select_replies(events, *STATUS_TYPES):
        reply = event["reply"]
        if reply["partial"] != (reply["state"] != "complete"):
            yield Violation("P4", f"partial is {reply['partial']} in the state {reply['state']}", event)
        if reply["state"] == "stalled" and not reply["reason"]:
            yield Violation("P4", "the job is stalled without a reason", event)
    totals = (
        (
            str(event["reply"]["finished_ranges"]),
            (event["reply"]["cycle_count"], event["reply"]["cycle_digest"]),
            event,
        )
        for event in select_replies(events, *STATUS_TYPES, "verify")
    )
    yield from check_agreement("P4", "the count and digest of the ranges", totals)
    ranks = (("list", event["reply"]["sha256"], event) for event in select_replies(events, "ranks"))
    yield from check_agreement("P4", "the hash of the rank", ranks)
    if expected:
        for event in select_replies(events, *STATUS_TYPES, "verify", "cycles"):
            yield from check_figures(
                "P4" if event["reply"]["partial"] else "P1", event, expected.compute_figures(event)
            )


def check_components(events: Sequence[Event], oracle: Oracle) -> Iterator[Violation]:
    """P5: every node gives the true component of every account."""
    lookups = select_replies(events, "lookup")
    answers = [
        (row["account"], (row["component"], row["component_size"]), event)
        for event in lookups
        for row in event["reply"]
    ]
    yield from check_agreement("P5", "the component of account", answers)
    for event in lookups:
        if [row["account"] for row in event["reply"]] != event["query"]["account"]:
            yield Violation("P5", "the reply is about other accounts than the request", event)
    for account, answer, event in answers:
        if oracle.components and answer != (expected := oracle.components.get(account)):
            yield Violation(
                "P5", f"the component of account {account} is {answer}, expected {expected}", event
            )
    if oracle.components:
        rows = summarize_rows(
            f"{account},{label},{size}".encode() for account, (label, size) in oracle.components.items()
        )
        for event in select_replies(events, "components"):
            yield from check_figures("P5", event, rows)
    figures = {key: value for key, value in oracle.figures.items() if key in COMPONENT_FIGURES}
    for event in select_statuses_after_scc(events):
        yield from check_figures("P5", event, figures)


def select_statuses_after_scc(events: Sequence[Event]) -> list[Event]:
    statuses = select_replies(events, *STATUS_TYPES)
    return [event for event in statuses if event["reply"]["phase"] not in ("ingest", "scc")]


def check_lookup_order(events: Sequence[Event]) -> Iterator[Violation]:
    """P5: once the SCC phase has committed, no lookup is refused as too early."""
    committed, lookups = select_statuses_after_scc(events), select_replies(events, "lookup")
    refusals = [
        event for event in select_errors(events, "not_finished") if event["type"] in ("lookup", "components")
    ]
    for earlier, later in pair_with_predecessors([*committed, *lookups], refusals):
        yield Violation("P5", f"the SCC phase is not finished after {describe_event(earlier)}", later)
    for event in select_errors(events, "unknown_account"):
        yield Violation("P5", event["error"]["message"], event)


def select_errors(events: Iterable[Event], *codes: str) -> list[Event]:
    return [event for event in events if "error" in event and event["error"]["code"] in codes]


def select_during(events: Iterable[Event], interval: Event) -> list[Event]:
    """The requests of the interval's job that lie inside it and went to one of its endpoints."""
    return [
        event
        for event in events
        if event.get("job") == interval["job"]
        and event.get("node") in interval["endpoints"]
        and interval["invoked"] < event["invoked"]
        and event["completed"] < interval["completed"]
    ]


def names_outage(status: dict[str, Any], outage: Event) -> bool:
    """A coordinator that was elected in the outage knows the committed copies, but not any surplus ones."""
    if status["state"] != "stalled" or outage["partition"] not in status["missing_partitions"]:
        return False
    known_nodes = set(outage["replicas"])
    if status["epoch"] != outage["epoch"]:
        known_nodes = set(status["partitions"][outage["partition"]]["storage_nodes"])
    return len(known_nodes) >= COPY_COUNT_MIN and known_nodes <= set(status["missing_nodes"]) & set(
        outage["replicas"]
    )


def check_partition_outage(events: Sequence[Event], outage: Event) -> Iterator[Violation]:
    """P4: in the interval of `outage`, every replica of its partition was unreachable."""
    during = select_during(events, outage)
    for event in select_replies(during, *COVERAGE_TYPES):
        if not event["reply"]["partial"]:
            yield Violation(
                "P4", f"the job is complete while partition {outage['partition']} is unreachable", event
            )
    if not any(names_outage(event["reply"], outage) for event in select_replies(during, "status")):
        yield Violation(
            "P4", f"no status names partition {outage['partition']} and {outage['replicas']}", outage
        )
    if not any(event["reply"]["row_count"] for event in select_replies(during, "cycles")):
        yield Violation("P4", "no partial read returned a cycle", outage)


def check_lookup_availability(events: Sequence[Event], interval: Event) -> Iterator[Violation]:
    """P5: in `interval`, its endpoints could reach a replica of the whole component table."""
    lookups = [event for event in select_during(events, interval) if event["type"] == "lookup"]
    if not lookups:
        yield Violation("P5", "no lookup completed", interval)
    for event in lookups:
        if "error" in event:
            yield Violation("P5", f"a lookup failed while a replica was reachable: {event['error']}", event)


def check_recovery(events: Sequence[Event]) -> Iterator[Violation]:
    """No fault may fail a job or break an invariant. The harness records its own findings as `failure`."""
    for event in select_replies(events, *STATUS_TYPES):
        if event["reply"]["state"] in ("failed", "cancelled"):
            yield Violation(
                "recovery", f"the job is {event['reply']['state']}: {event['reply']['reason']}", event
            )
    for event in select_errors(
        events, "internal", "corrupt", "invalid_input", "conflict", "unauthorized", "forbidden"
    ):
        yield Violation("recovery", f"unexpected error {event['error']}", event)
    for event in events:
        if event["type"] == "failure":
            yield Violation("recovery", event["message"], event)


def exclude_overlapping(events: Sequence[Event], intervals: Sequence[Event]) -> list[Event]:
    return [
        event
        for event in events
        if all(
            event["completed"] < interval["invoked"] or interval["completed"] < event["invoked"]
            for interval in intervals
        )
    ]


def check_metadata_restore(events: Sequence[Event], restore: Event) -> Iterator[Violation]:
    """P9: older metadata deletes only surplus copies of segments, and complete jobs regain their names."""
    before = [event for event in events if event["completed"] < restore["invoked"]]
    after = [event for event in events if event["invoked"] > restore["completed"]]
    job_ids = {event["job"]: event["reply"]["job_id"] for event in select_replies(before, "status")}
    for event in select_replies(after, "status"):
        if event["job"] in job_ids:
            yield from check_figures("P9", event, {"job_id": job_ids[event["job"]], "state": "complete"})
    listed_ids = {
        item["id"] for event in select_replies(before, "segments") for item in event["reply"]["segments"]
    }
    old_copies = next(event["copies"] for event in reversed(before) if event["type"] == "disks")
    for scan in (
        event for event in events if event["type"] == "disks" and event["invoked"] > restore["invoked"]
    ):
        for blob_id in listed_ids & old_copies.keys():
            copies = scan["copies"].get(blob_id, {})
            if len(copies) < FULL_COPY_COUNT and (nodes := old_copies[blob_id].keys() - copies.keys()):
                yield Violation("P9", f"segment {blob_id} was deleted from {sorted(nodes)}", scan)


def check_history(events: Sequence[Event], oracle: Oracle) -> list[Violation]:
    """Every job of the history, except COMMAND_JOB, must have the input that `oracle` describes."""
    # While the seeds recover from a restore, a reply must be correct, but may be behind an earlier one.
    restores = [event for event in events if event["type"] == "metadata_restore"]
    violations = list(check_commands(exclude_overlapping(events, restores)))
    for restore in restores:
        violations += check_metadata_restore(events, restore)
    events = [event for event in events if event.get("job") != COMMAND_JOB]
    violations += [*check_disks(events), *check_recovery(events)]
    events_by_job = defaultdict(list)
    for event in events:
        if event["type"] == "partition_outage":
            violations += check_partition_outage(events, event)
        elif event["type"] == "lookups_required":
            violations += check_lookup_availability(events, event)
        elif "query" in event:
            events_by_job[event["job"]].append(event)
    cycles_by_ranks = {
        event["reply"]["sha256"]: RankedCycles(oracle, event["reply"]["ranks"])
        for event in select_replies(events, "ranks")
        if oracle.components and "ranks" in event["reply"]
    }
    for job_events in events_by_job.values():
        ranks = select_replies(job_events, "ranks")
        statuses = select_replies(job_events, "status")
        if oracle.components and statuses and not ranks:
            violations.append(
                Violation(
                    "recovery", "the ranks were never read, so partial results are unchecked", statuses[-1]
                )
            )
        violations += check_complete_results(job_events, oracle)
        ordered_events = exclude_overlapping(job_events, restores)
        violations += check_segments(ordered_events, find_destruction_times(events))
        violations += check_progress(ordered_events)
        violations += check_partial_results(
            job_events, cycles_by_ranks.get(ranks[0]["reply"]["sha256"]) if ranks else None
        )
        violations += check_components(job_events, oracle)
        violations += check_lookup_order(ordered_events)
    return violations
