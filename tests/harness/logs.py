"""Diagnostics in the output of commands and in the logs of nodes."""

import re
import sys
from pathlib import Path

SANITIZER_REPORT = re.compile(r"(?:ERROR|WARNING|FATAL): \w+Sanitizer|: runtime error: ")
REPORT_CHARACTERS_MAX = 8000
LOG_TAIL_LINES = 15


def check_no_sanitizer_report(text: str, origin: object) -> None:
    if match := SANITIZER_REPORT.search(text):
        start = text.rfind("\n", 0, match.start()) + 1
        raise AssertionError(f"sanitizer report in {origin}:\n{text[start : start + REPORT_CHARACTERS_MAX]}")


def check_logs(directory: Path) -> None:
    """Fail on a sanitizer report in a log file below `directory`."""
    for path in directory.rglob("*.log"):
        check_no_sanitizer_report(path.read_text(errors="replace"), path)


def print_log_tails(directory: Path) -> None:
    for path in sorted(directory.rglob("node.log")):
        lines = path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:]
        print(f"--- {path}", *lines, sep="\n", file=sys.stderr)
