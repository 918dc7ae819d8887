"""The last lines of `./dev test` name each failed test, the command that repeats it, and its cause."""

import subprocess
import sys

from scripts.failure_summary import Summary
from tests.harness.program import REPOSITORY_ROOT

PYTEST_SAMPLE = """import pytest
from tests.harness.waiting import wait_until

def get_status():
    return {"state": "stalled"}

def test_passes(): pass

@pytest.mark.parametrize("name", ["a b"])
def test_times_out(name, tmp_path):
    (tmp_path / "node-2.log").write_text(
        "2001-01-01T00:00:00.000Z warning earlier_event\\n"
        "2999-01-01T00:00:01.000Z warning node_down node=1\\n"
        "2999-01-01T00:00:02.000Z info job_started\\n"
    )
    wait_until(lambda: get_status()["state"] == "complete", "the job is complete", timeout_seconds=0)
"""
CTEST_SAMPLE = """add_test(passes true)
add_test(graph-3 sh -c "cat output.txt; false")
"""
GTEST_OUTPUT = """[2027-01-01 00:00:00.000] [warning] request_failed error=timeout
graph_test.cc:12: Failure
Expected equality of these values:
[  FAILED  ] GraphTest.CountsEdges (1 ms)
"""


def test_failed_pytest_has_its_condition_last_value_and_warnings(tmp_path):
    (tmp_path / "test_sample.py").write_text(PYTEST_SAMPLE)
    report_path = tmp_path / "report.xml"
    options = ["-c", "pyproject.toml", "-p", "no:cacheprovider", "--rootdir", tmp_path, "-n", "1"]
    options += ["--basetemp", tmp_path / "base", "--junitxml", report_path]
    subprocess.run(
        [sys.executable, "-m", "pytest", *options, tmp_path / "test_sample.py"],
        cwd=REPOSITORY_ROOT,
        check=False,
    )
    summary = Summary()
    assert summary.add_junit_report("faults", report_path, 900, "NAME=value") == 1
    name, command, location, *details = summary.format_lines()
    assert name == "FAILED faults test_sample.py::test_times_out[a b]"
    assert command == "  repeat: NAME=value ./dev exec pytest 'test_sample.py::test_times_out[a b]'"
    assert location.startswith("  at test_sample.py:16, in the call phase; load ")
    assert details == [
        "  TimeoutError: timeout after 0 s waiting until the job is complete",
        "  after the timeout, get_status returned {'state': 'stalled'}",
        "  after the timeout, <lambda> returned False",
        "  node-2: 2999-01-01T00:00:01.000Z warning node_down node=1",
        "1 passed, 1 failed",
    ]


def test_failed_shard_has_its_test_and_expectation(tmp_path):
    (tmp_path / "CTestTestfile.cmake").write_text(CTEST_SAMPLE)
    (tmp_path / "output.txt").write_text(GTEST_OUTPUT)
    subprocess.run(["ctest", "--output-junit", "report.xml"], cwd=tmp_path, check=False)
    summary = Summary()
    assert summary.add_junit_report("unit-asan", tmp_path / "report.xml", 900, "NAME=value") == 1
    assert summary.format_lines() == [
        "FAILED unit-asan graph-3: GraphTest.CountsEdges",
        "  repeat: NAME=value ./dev exec ctest --output-on-failure --test-dir build/asan -R '^graph-3$'",
        *(f"  {line}" for line in GTEST_OUTPUT.splitlines()[1:]),
        "1 passed, 1 failed",
    ]


def test_test_that_used_over_half_of_its_timeout_is_listed(tmp_path):
    report_path = tmp_path / "report.xml"
    report_path.write_text(
        '<testsuite><testcase name="a" time="449"/><testcase name="b" time="451"/></testsuite>'
    )
    summary = Summary()
    summary.add_junit_report("faults", report_path, 900, "")
    assert summary.format_lines() == ["SLOW faults b: 451 s of 900", "2 passed, 0 failed"]
