"""The failure of a test in a sandbox states its cause."""

import signal
import sys

import pytest

from tests.faults import sandbox
from tests.faults.sandbox import prepare_sandbox, run_case, run_module

MODULE_NAME = "tests.faults.test_sandbox"


@pytest.fixture(autouse=True)
def require_sandbox():
    if reason := prepare_sandbox():
        pytest.skip(reason)


def test_failure_has_the_last_exception_and_its_source_line(tmp_path):
    expected = r"^AssertionError\n  at tests/faults/test_sandbox.py:\d+: assert sys.argv\[1\] == .pause."
    with pytest.raises(AssertionError, match=expected):
        run_module(MODULE_NAME, tmp_path, "fail")
    assert "Traceback" in (tmp_path / "harness.log").read_text()


def test_time_limit_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(sandbox, "CASE_TIMEOUT_SECONDS", 1)
    with pytest.raises(TimeoutError, match="time limit of 1 s"):
        run_module(MODULE_NAME, tmp_path, "pause")


def test_case_that_cannot_start_reports_its_exception(tmp_path):
    outcome = run_case("unknown", tmp_path / "case", tmp_path / "roundtrip")
    assert outcome.violated_promises == ["harness"]
    assert outcome.report.startswith("ValueError: invalid literal")


if __name__ == "__main__":
    assert sys.argv[1] == "pause"
    signal.pause()
