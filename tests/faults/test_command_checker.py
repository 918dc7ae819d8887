"""The rules for commands accept a correct history, and reject each alteration under the right promise."""

import pytest

from tests.faults.command_checker import check_commands
from tests.faults.test_checker import change_event, change_reply, fail_request, number_events

MANIFEST = {
    "job_id": "a",
    "state": "complete",
    "partial": False,
    "cycle_digest": "2",
    "files": [{"path": "cycles/part", "size": 9}],
}


def make_status(job_id, state, cycle_digest=""):
    return {"job_id": job_id, "state": state, "cycle_digest": cycle_digest, "reason": ""}


def make_command(name, reply=None, exit_code=0):
    command = {"type": "command", "name": name, "exit_code": exit_code, "stderr": ""}
    return command if exit_code else command | {"reply": reply or {}}


def make_observation(*status):
    outcome = {"reply": make_status(*status)} if status else {"error": {"code": "unknown_job"}}
    return {"type": "observation", **outcome}


def make_scan(**changes):
    content = {
        "manifest": MANIFEST,
        "file_sizes": {"cycles/part": 9},
        "cycle_digest": "2",
        "has_success": True,
    }
    return {"type": "export_scan", "content": content | changes}


def make_history():
    """By name, in the order of time."""
    return number_events(
        {
            "input_0": {"type": "input", "cycle_digest": "0"},
            "input_1": {"type": "input", "cycle_digest": "1"},
            "submit": make_command("submit", make_status("a", "running")),
            "input_2": {"type": "input", "cycle_digest": "2"},
            "unconfirmed_delete": make_command("delete", exit_code=5),
            "unconfirmed_cancel": make_command("cancel", exit_code=5),
            "running": make_observation("a", "running"),
            "cancelled": make_observation("a", "cancelled"),
            "resume": make_command("resume", make_status("a", "queued")),
            "resumed": make_observation("a", "running"),
            "complete": make_observation("a", "complete", "2"),
            "empty_scan": make_scan(manifest=None, file_sizes={}, has_success=False),
            "export": make_command("export", MANIFEST),
            "scan": make_scan(),
            "last_scan": make_scan(),
            "input_3": {"type": "input", "cycle_digest": "3"},
            "refused_submit": make_command("submit", exit_code=2),
            "still_complete": make_observation("a", "complete", "2"),
            "delete": make_command("delete"),
            "deleted": make_observation(),
            "unconfirmed_submit": make_command("submit", exit_code=5),
            "input_4": {"type": "input", "cycle_digest": "4"},
            "successor": make_observation("b", "complete", "3"),
            "last_observation": make_observation("b", "complete", "3"),
        }
    )


def change_scan(name, **changes):
    return change_event(name, **make_scan(**changes))


def remove_events(*names):
    return lambda history: [history.pop(name) for name in names]


# By promise and a part of the expected message.
ALTERATIONS = [
    ("P6", "current `delete`", fail_request("last_observation", "unknown_job")),
    ("P6", "current `delete`", fail_request("resumed", "unknown_job")),
    ("P6", "current `cancel`", change_reply("resumed", state="cancelled")),
    ("P6", "current `cancel`", remove_events("unconfirmed_cancel")),
    ("P6", "current `resume`", remove_events("resume")),
    ("P6", "current `submit`", remove_events("unconfirmed_submit")),
    ("P6", "after its deletion", change_event("deleted", reply=make_status("a", "complete", "2"))),
    ("P6", "after its deletion", change_reply("successor", job_id="a", cycle_digest="2")),
    ("P3", "became job a (running)", change_reply("still_complete", state="running")),
    ("P7", "no manifest", change_scan("empty_scan", manifest=None)),
    ("P7", "no manifest", change_scan("empty_scan", manifest=MANIFEST | {"partial": True})),
    ("P7", "the files", change_scan("scan", file_sizes={})),
    ("P7", "the files", change_scan("scan", file_sizes={"cycles/part": 9, "cycles/stale": 9})),
    ("P7", "cycles with the digest", change_scan("scan", cycle_digest="1")),
    ("P7", "changed without", change_scan("last_scan", has_success=False)),
    ("P7", "lacks the export", change_scan("scan", has_success=False)),
    ("P7", "lacks the export", change_scan("scan", manifest=MANIFEST | {"job_id": "z"})),
    ("P1", "cycle_digest of job a", change_reply("export", cycle_digest="1")),
    ("P8", "no version", change_reply("complete", cycle_digest="mixture")),
    ("P8", "no version", change_reply("complete", cycle_digest="0")),
    (
        "P8",
        "no version",
        change_event("refused_submit", exit_code=0, reply=make_status("a", "complete", "2")),
    ),
    ("recovery", "unchanged input", change_reply("submit", state="failed")),
    ("recovery", "exited with 1", change_event("refused_submit", exit_code=1)),
]


def test_correct_history_passes():
    assert not list(check_commands(list(make_history().values())))


def test_export_may_be_replaced_by_one_that_overlaps_it():
    history = make_history()
    history["other_export"] = history["export"] | {"reply": MANIFEST | {"export_id": "other"}}
    assert not list(check_commands(list(history.values())))


@pytest.mark.parametrize(("promise", "expected_text", "alter_history"), ALTERATIONS)
def test_altered_history_fails(promise, expected_text, alter_history):
    history = make_history()
    alter_history(history)
    violations = list(check_commands(list(history.values())))
    assert any(item.promise == promise and expected_text in item.message for item in violations), violations
