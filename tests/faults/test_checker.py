"""The checker accepts a correct history, and rejects each alteration of it under the right promise."""

import random

import pytest

from tests.faults.checker import check_history
from tests.faults.oracle import solve_graph, summarize_rows
from tests.faults.recorder import get_progress
from tests.faults.workload import COMPLETE
from tests.harness import graphs
from tests.harness.digest import compute_cycle_digest
from tests.harness.oracle import solve_by_brute_force

ORACLE = solve_graph([(1, 2), (2, 1), (2, 3), (3, 1), (4, 5), (5, 4), (5, 6)], 3)
RANKS = {"2": 0, "1": 1, "3": 2, "5": 3, "4": 4}
# The first range is [0, 3) and the second [3, 5).
CYCLES = [("1", "2"), ("1", "2", "3"), ("4", "5")]
SEGMENTS = [{"id": f"job/e1-{index}/segment-0", "size": 10, "checksum": "00"} for index in range(2)]


def make_coverage(range_count):
    return {
        "partial": range_count < 2,
        "finished_ranges": [[[]], [[0, 3]], [[0, 5]]][range_count][:range_count],
    }


def make_status(range_count, **changes):
    cycles = CYCLES[: (0, 2, 3)[range_count]]
    return {
        **ORACLE.figures,
        **make_coverage(range_count),
        **{
            "job_id": "job",
            "epoch": 1,
            "segment_bytes": 10 * range_count,
            "reason": "",
            "range_count": 2,
            "finished_range_count": range_count,
        },
        **(
            {"state": "running", "phase": "search"}
            if range_count < 2
            else {"state": "complete", "phase": "done"}
        ),
        **{
            "cycle_count": len(cycles),
            "committed_cycle_count": len(cycles),
            "cycle_digest": compute_cycle_digest(cycles),
        },
        **changes,
    }


def summarize_cycles(cycles):
    return summarize_rows(map(ORACLE.format_cycle, cycles))


def make_request(event_type, reply, **query):
    return {"type": event_type, "job": "job", "node": "a", "query": query, "reply": reply}


def number_events(history):
    for index, event in enumerate(history.values()):
        event.update(invoked=index, completed=index + 0.5)
    return history


def make_history():
    """By name, in the order of time."""
    lookup = [{"account": "3", "component": "1", "component_size": 3}]
    stalled = make_status(
        1,
        state="stalled",
        reason="cut off",
        missing_partitions=[0],
        missing_nodes=["b", "c"],
        partitions=[{"storage_nodes": ["b", "c"]}],
    )
    history = {
        "submit": make_request("submit", make_status(0)),
        "lookup": make_request("lookup", lookup, account=["3"]),
        "ranks": make_request("ranks", {"sha256": "ranks", "ranks": RANKS}),
        "status": make_request("status", make_status(1)),
        "stalled_status": make_request("status", stalled),
        "partial_read": make_request("cycles", make_coverage(1) | summarize_cycles(CYCLES[:2])),
        "partial_segments": make_request("segments", make_coverage(1) | {"segments": SEGMENTS[:1]}),
        "disks": {
            "type": "disks",
            "copy_count": 2,
            "copies": {SEGMENTS[0]["id"]: {"a": "20:hash", "b": "20:hash"}},
        },
        "blob": make_request("blob", {"sha256": "bytes"}, id=SEGMENTS[0]["id"]),
        "complete_status": make_request("status", make_status(2)),
        "reachable_read": make_request(
            "cycles", make_coverage(1) | summarize_cycles(CYCLES[:2]), reachable_only="true"
        ),
        "account_read": make_request("cycles", make_coverage(2) | summarize_cycles(CYCLES[1:2]), account="3"),
        "complete_read": make_request("cycles", make_coverage(2) | summarize_cycles(CYCLES)),
        "complete_segments": make_request("segments", make_coverage(2) | {"segments": SEGMENTS}),
        "damage": {"type": "damage", "node": "b", "blob_ids": [SEGMENTS[0]["id"]]},
        "last_disks": {
            "type": "disks",
            "copy_count": 2,
            "copies": {
                SEGMENTS[0]["id"]: {"a": "20:hash"},
                SEGMENTS[1]["id"]: {"a": "20:other", "c": "20:other"},
            },
        },
        "last_blob": make_request("blob", {"sha256": "bytes"}, id=SEGMENTS[0]["id"]),
        "last_lookup": make_request("lookup", lookup, account=["3"]),
        "components": make_request(
            "components", summarize_rows([b"1,1,3", b"2,1,3", b"3,1,3", b"4,4,2", b"5,4,2", b"6,6,1"])
        ),
        "last_status": make_request("status", make_status(2)),
        "restored_status": make_request("status", make_status(1)),
        "restored_disks": {"type": "disks", "copy_count": 2},
        "imported_status": make_request("status", make_status(2)),
    }
    number_events(history)
    history["restored_disks"]["copies"] = dict(history["last_disks"]["copies"])
    history["restore"] = history["restored_disks"] | {
        "type": "metadata_restore",
        "invoked": history["restored_status"]["invoked"],
    }
    interval = {"job": "job", "endpoints": ["a"], "invoked": 0.9, "completed": 6}
    history["outage"] = {
        "type": "partition_outage",
        "partition": 0,
        "epoch": 1,
        "replicas": ["b", "c"],
        **interval,
    }
    history["lookups_required"] = {"type": "lookups_required", **interval}
    return history


def change_reply(name, **changes):
    return lambda history: history[name].update(reply=history[name]["reply"] | changes)


def change_event(name, **changes):
    return lambda history: history[name].update(changes)


def fail_request(name, code):
    def replace_reply(history):
        del history[name]["reply"]
        history[name]["error"] = {"code": code, "message": ""}

    return replace_reply


def list_violated_promises(history):
    return {violation.promise for violation in check_history(list(history.values()), ORACLE)}


ALTERATIONS = {
    "P1 dropped cycle": change_reply("complete_read", **summarize_cycles(CYCLES[1:])),
    "P1 duplicated cycle": change_reply("complete_read", **summarize_cycles(CYCLES + CYCLES[:1])),
    "P1 wrong rotation": change_reply("complete_read", **summarize_cycles([("2", "1"), *CYCLES[1:]])),
    "P1 wrong cycles of an account": change_reply("account_read", **summarize_cycles([])),
    "P1 wrong digest": change_reply("last_status", cycle_digest="0" * 16),
    "P1 missing figure": lambda history: history["last_status"]["reply"].pop("edge_count"),
    "P1 no segment": change_reply("complete_segments", segments=[]),
    "P1 wrong component count": change_reply("last_status", component_count=2),
    "P1 complete with an unfinished range": change_reply("complete_status", finished_range_count=1),
    "P1 short read not flagged partial": change_reply("reachable_read", partial=False),
    "P2 one copy": change_event("disks", copies={SEGMENTS[0]["id"]: {"a": "20:hash"}}),
    "P2 two copies where three were possible": change_event("disks", copy_count=3),
    "P2 unlisted segment with one copy": change_reply("status", segment_bytes=30),
    "P2 copy lost without a fault": lambda history: history.pop("damage"),
    "P2 different copies": change_event(
        "disks", copies={SEGMENTS[0]["id"]: {"a": "20:hash", "b": "20:other"}}
    ),
    "P2 segment no longer listed": change_reply("complete_segments", segments=SEGMENTS[1:]),
    "P2 altered checksum": change_reply("complete_segments", segments=[SEGMENTS[0] | {"checksum": "01"}]),
    "P2 altered content": change_reply("last_blob", sha256="other"),
    "P3 stale status": change_event("last_status", reply=make_status(1)),
    "P3 stale read": change_event("reachable_read", query={}),
    "P3 earlier phase": change_reply("stalled_status", phase="partition"),
    "P3 other ranges": change_reply("partial_segments", finished_ranges=[[2, 5]]),
    "P3 other range count": change_reply("status", range_count=3),
    "P3 forgotten job": fail_request("last_status", "unknown_job"),
    "P4 short partial read": change_reply("partial_read", **summarize_cycles(CYCLES[:1])),
    "P4 cycle of an unlisted range": change_reply("partial_read", **summarize_cycles(CYCLES)),
    "P4 wrong partial count": change_reply("status", cycle_count=3),
    "P4 stalled without a reason": change_reply("stalled_status", reason=""),
    "P4 partition not named": change_reply("stalled_status", missing_partitions=[]),
    "P4 node not named": change_reply("stalled_status", missing_nodes=["b"]),
    "P4 other nodes named": change_event("outage", replicas=["b", "d"], epoch=0),
    "P4 known copy not named": change_event("outage", replicas=["b", "c", "d"]),
    "P4 complete during an outage": change_event("outage", completed=10),
    "P4 unreadable during an outage": fail_request("partial_read", "unavailable"),
    "P5 wrong component": change_event(
        "last_lookup", reply=[{"account": "3", "component": "3", "component_size": 1}]
    ),
    "P5 wrong component during a restore": lambda history: history["last_lookup"].update(
        reply=[{"account": "3", "component": "3", "component_size": 1}],
        **{key: history["restored_status"][key] for key in ("invoked", "completed")},
    ),
    "P5 wrong account": change_event("last_lookup", query={"account": ["2"]}),
    "P5 wrong table": change_reply("components", sha256=""),
    "P5 unknown account": fail_request("last_lookup", "unknown_account"),
    "P5 uncommitted again": fail_request("last_lookup", "not_finished"),
    "P5 error with a reachable replica": fail_request("lookup", "unavailable"),
    "P3 backward without a restore": lambda history: history.pop("restore"),
    "P4 wrong count during a restore": change_reply("restored_status", cycle_count=3),
    "P9 deleted segment": lambda history: history["restored_disks"]["copies"].popitem(),
    "P9 job open again": change_event("imported_status", reply=make_status(1)),
    "P9 name of another job": change_reply("imported_status", job_id="deleted"),
    "recovery failed job": change_reply("status", state="failed"),
    "recovery corrupt data": fail_request("complete_read", "corrupt"),
    "recovery ranks never read": lambda history: history.pop("ranks"),
    "recovery internal error": fail_request("blob", "internal"),
}


def test_correct_history_passes():
    assert list_violated_promises(make_history()) == set()


def test_older_reply_passes_if_its_request_was_concurrent():
    history = make_history()
    history["last_status"].update(reply=make_status(1), invoked=history["complete_status"]["invoked"])
    assert list_violated_promises(history) == set()


def make_history_with_replaced_range():
    """The second range is computed again after its segment was destroyed."""
    history = make_history()
    del history["restore"]
    replacement = SEGMENTS[1] | {"id": "job/e1-9/segment-0"}
    listing = {
        "segments": [SEGMENTS[0], replacement],
        "superseded_segments": [SEGMENTS[1] | {"ranks": [3, 5]}],
    }
    copies = {SEGMENTS[0]["id"]: {"a": "20:hash"}, replacement["id"]: {"a": "20:new", "c": "20:new"}}
    later_events = {
        "destruction": {"type": "destruction", "blob_id": SEGMENTS[1]["id"], "size": 10},
        "replaced_segments": make_request("segments", make_coverage(2) | listing),
        "replaced_disks": {"type": "disks", "copy_count": 2, "copies": copies},
    }
    del history["restored_status"]
    for index, event in enumerate(later_events.values(), 100):
        event.update(invoked=index, completed=index + 0.5)
    return history | later_events


REPLACEMENT_ALTERATIONS = {
    "no destruction": lambda history: history.pop("destruction"),
    "unlisted original": change_reply("replaced_segments", superseded_segments=[]),
    "intact range replaced": lambda history: history["replaced_segments"]["reply"][
        "superseded_segments"
    ].append(SEGMENTS[0] | {"ranks": [0, 3]}),
    "intact segment deleted": lambda history: history["replaced_disks"]["copies"].pop(SEGMENTS[0]["id"]),
}


def test_replacement_of_a_destroyed_segment_passes():
    assert list_violated_promises(make_history_with_replaced_range()) == set()


@pytest.mark.parametrize("name", REPLACEMENT_ALTERATIONS)
def test_only_destroyed_segments_are_exempt(name):
    history = make_history_with_replaced_range()
    REPLACEMENT_ALTERATIONS[name](history)
    assert list_violated_promises(history) == {"P2"}


@pytest.mark.parametrize(("remaining_nodes", "expected_promises"), [("abc", set()), ("ab", {"P9"})])
def test_restore_may_delete_only_a_surplus_copy(remaining_nodes, expected_promises):
    history, blob_id = make_history(), SEGMENTS[0]["id"]
    history["last_disks"]["copies"][blob_id] = dict.fromkeys("abcd", "20:hash")
    history["restored_disks"]["copies"][blob_id] = dict.fromkeys(remaining_nodes, "20:hash")
    assert list_violated_promises(history) == expected_promises


@pytest.mark.parametrize("name", ALTERATIONS)
def test_altered_history_fails(name):
    history = make_history()
    ALTERATIONS[name](history)
    assert name.split()[0] in list_violated_promises(history)


@pytest.mark.parametrize("max_length", range(1, 9))
def test_oracle_agrees_with_brute_force(max_length):
    edges = graphs.draw_graph(random.Random(max_length), max_length)
    oracle = solve_graph(edges, max_length)
    expected = solve_by_brute_force([(str(source), str(target)) for source, target in edges], max_length)
    assert sorted(oracle.cycles) == expected.cycles
    assert oracle.components == expected.components


def test_job_with_all_ranges_finished_is_not_yet_complete():
    status = {"phase": "search", "finished_range_count": 2, "range_count": 2}
    assert get_progress(status) < COMPLETE == get_progress(status | {"phase": "done"})
