"""Runs commands of the `roundtrip` program."""

import contextlib
import json
import os
import re
import shlex
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.harness.logs import REPORT_CHARACTERS_MAX, check_no_sanitizer_report
from tests.harness.waiting import TIMEOUT_SECONDS

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]

type Argument = str | int | Path
type JsonObject = dict[str, Any]


def get_default_program_path() -> Path:
    return Path(os.environ.get("ROUNDTRIP_PROGRAM", REPOSITORY_ROOT / "build/release/bin/roundtrip"))


def format_options(**options: object) -> list[str]:
    """Turn `max_length=6, wait=True, partitions=None` into `--max-length 6 --wait`."""
    arguments = []
    for name, value in options.items():
        if value is not None and value is not False:
            arguments.append("--" + name.replace("_", "-"))
            if value is not True:
                arguments.append(str(value))
    return arguments


@dataclass(frozen=True)
class CommandResult:
    exit_code: int
    stdout: str
    stderr: str

    def parse_json(self) -> Any:
        return json.loads(self.stdout)


@dataclass(frozen=True)
class Program:
    path: Path = field(default_factory=get_default_program_path)
    extra_environment: Mapping[str, str] = field(default_factory=dict)
    timeout_seconds: float = TIMEOUT_SECONDS

    def is_sanitized(self) -> bool:
        return re.search(r"lib[at]san", subprocess.check_output(["ldd", self.path], text=True)) is not None

    def get_environment(self) -> dict[str, str]:
        return {**os.environ, "AWS_EC2_METADATA_DISABLED": "true", **self.extra_environment}

    def get_command(self, *arguments: Argument) -> list[str]:
        return [str(self.path), *map(str, arguments)]

    def run(self, *arguments: Argument, expected_exit_code: int | None = 0) -> CommandResult:
        """Run one command to its end. An `expected_exit_code` of None accepts every exit code."""
        command = self.get_command(*arguments)
        process = subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            env=self.get_environment(),
            timeout=self.timeout_seconds,
            check=False,
        )
        result = CommandResult(
            process.returncode, process.stdout.decode(), process.stderr.decode(errors="replace")
        )
        check_no_sanitizer_report(result.stderr, shlex.join(command))
        if expected_exit_code not in (None, result.exit_code):
            raise AssertionError(
                f"exit code {result.exit_code}, expected {expected_exit_code}: {shlex.join(command)}\n"
                f"{result.stdout[-REPORT_CHARACTERS_MAX:]}{result.stderr[-REPORT_CHARACTERS_MAX:]}"
            )
        return result

    @contextlib.contextmanager
    def start(self, *arguments: Argument) -> Iterator[subprocess.Popen[str]]:
        """Start one command with piped output. The end of the `with` statement kills it."""
        with subprocess.Popen(
            self.get_command(*arguments),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=self.get_environment(),
        ) as process:
            try:
                yield process
            finally:
                process.kill()
