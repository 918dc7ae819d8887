"""The check of a running case's history."""

import os
from functools import partial

import pytest

from tests.faults import workload
from tests.faults.early_check import run_early_check
from tests.faults.history import HistoryWriter
from tests.faults.oracle import solve_graph
from tests.faults.workload import Workload

ORACLE = solve_graph([(1, 2), (2, 1)])


@pytest.fixture
def history_path(tmp_path):
    return tmp_path / "history.jsonl"


@pytest.fixture
def wait_until(history_path, monkeypatch):
    monkeypatch.setattr(workload, "SLOW_WAIT_SECONDS", 0)
    checked_workload = Workload(None, None, [], 0)
    checked_workload.run_early_check = partial(run_early_check, history_path, ORACLE)
    return checked_workload.wait_until


def test_wait_polls_while_the_check_is_blocked(history_path, wait_until):
    os.mkfifo(history_path)
    descriptors = []

    def has_check_opened_history():
        try:
            descriptors.append(os.open(history_path, os.O_WRONLY | os.O_NONBLOCK))
        except OSError:
            return False
        return True

    wait_until(has_check_opened_history, "the check reads the history")
    # The end of the wait has ended the check.
    with pytest.raises(BrokenPipeError):
        os.write(descriptors[0], b"\n")
    os.close(descriptors[0])


def test_violation_ends_a_wait(history_path, wait_until):
    history = HistoryWriter(history_path)
    copies = {"job/run/segment-0": {"first": "1:aa", "second": "1:bb"}}
    history.record_event("segments", 0, reply={"segments": [{"id": "job/run/segment-0"}]})
    history.record_event("disks", history.get_time() + 1, copies=copies, copy_count=2)
    with pytest.raises(AssertionError, match="stopped at a violation"):
        wait_until(lambda: False, "the check ends")


def test_crash_of_the_check_is_not_reported_as_a_violation(history_path, wait_until):
    history_path.write_text("not JSON\n")
    with pytest.raises(AssertionError, match="exited with 1"):
        wait_until(lambda: False, "the check ends")
