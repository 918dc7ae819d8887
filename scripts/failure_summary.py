"""The last lines of `./dev test`: the slow tests, each failure with its cause, and the totals."""

import re
import shlex
import xml.etree.ElementTree as ElementTree
from dataclasses import dataclass, field
from pathlib import Path

# The details of this many failures and the totals fit into the last 60 lines of the output.
DETAILED_FAILURES_MAX = 4
DETAIL_LINES_MAX = 11
LINE_CHARACTERS_MAX = 400
GTEST_FAILED_NAME = re.compile(r"^\[  FAILED  \] (\S+\.[^\s,]+)", re.MULTILINE)
FIRST_ERROR_LINE = re.compile(r": Failure$|Sanitizer|\berror\b|^terminate called")


@dataclass
class Failure:
    name: str
    details: list[str]


@dataclass
class Summary:
    passed_count: int = 0
    slow_tests: list[str] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)

    def add_junit_report(self, stage_name: str, path: Path, timeout_seconds: float, environment: str) -> int:
        """Add the tests of a report of pytest or CTest, and return how many of them failed.

        `environment` has the variable assignments that a command needs to repeat one of them.
        """
        earlier_failure_count = len(self.failures)
        for case in ElementTree.parse(path).iter("testcase"):
            seconds = float(case.get("time", 0))
            if seconds > timeout_seconds / 2:
                self.slow_tests.append(
                    f"SLOW {stage_name} {case.get('name')}: {seconds:.0f} s of {timeout_seconds:.0f}"
                )
            if case.find("failure") is not None or case.find("error") is not None:
                describe = describe_ctest_failure if "status" in case.attrib else describe_pytest_failure
                name, command, details = describe(case, stage_name)
                repeat_line = f"repeat: {environment} {command}"
                self.failures.append(Failure(f"{stage_name} {name}", [repeat_line, *details]))
            elif case.find("skipped") is None:
                self.passed_count += 1
        return len(self.failures) - earlier_failure_count

    def add_failed_stage(self, stage_name: str, log_text: str) -> None:
        """Add a stage that failed without a failed test."""
        details = [f"repeat: ./dev test {stage_name}", *select_error_lines(log_text)]
        self.failures.append(Failure(stage_name, details))

    def format_lines(self) -> list[str]:
        lines = list(self.slow_tests)
        for index, failure in enumerate(self.failures):
            lines.append(f"FAILED {failure.name}")
            if index < DETAILED_FAILURES_MAX:
                lines += [f"  {line}" for line in failure.details[:DETAIL_LINES_MAX]]
        lines.append(f"{self.passed_count} passed, {len(self.failures)} failed")
        return [line[:LINE_CHARACTERS_MAX] for line in lines]


def select_error_lines(output: str) -> list[str]:
    """The lines from the first error of a compiler, test or sanitizer on, or else the last lines."""
    lines = [line for line in output.splitlines() if line.strip()]
    error_indices = (index for index, line in enumerate(lines) if FIRST_ERROR_LINE.search(line))
    return lines[next(error_indices, 1 - DETAIL_LINES_MAX) :]


def describe_pytest_failure(case: ElementTree.Element, stage_name: str) -> tuple[str, str, list[str]]:
    """Return the name, the command and the details that tests/harness/failure_report.py has recorded."""
    properties = [(item.get("name"), item.get("value", "")) for item in case.iter("property")]
    test_id = dict(properties).get("test_id", f"{case.get('classname')}::{case.get('name')}")
    details = [value for name, value in properties if name == "detail"]
    # A failed collection and a crashed worker leave no properties.
    details = details or select_error_lines("".join(case.itertext()))
    return test_id, f"./dev exec pytest {shlex.quote(test_id)}", details


def describe_ctest_failure(case: ElementTree.Element, stage_name: str) -> tuple[str, str, list[str]]:
    """Return the name, the command and the details of one shard of a GoogleTest program."""
    shard, output = case.get("name"), case.findtext("system-out", "")
    test_names = dict.fromkeys(GTEST_FAILED_NAME.findall(output))
    cause = " ".join(test_names) or " ".join(item.get("message", "") for item in case.iter("failure"))
    build_directory = f"build/{stage_name.removeprefix('unit-')}"
    command = f"./dev exec ctest --output-on-failure --test-dir {build_directory} -R '^{shard}$'"
    # The log lines of the passed tests begin with a time, and often have the word "error".
    messages = "\n".join(line for line in output.splitlines() if not re.match(r"\[?\d{4}-\d\d-\d\d", line))
    return f"{shard}: {cause}", command, select_error_lines(messages)
