"""The client commands of the command line, bound to one cluster."""

import csv
import io
import subprocess
from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass

from tests.harness.oracle import Answer, Component, Cycle
from tests.harness.program import Argument, CommandResult, JsonObject, Program, format_options


def parse_csv(text: str) -> list[list[str]]:
    return list(csv.reader(io.StringIO(text, newline=""), strict=True))


def parse_cycles(text: str) -> list[Cycle]:
    """Parse the CSV of `roundtrip cycles` and check its header, length column and padding."""
    header, *rows = parse_csv(text)
    assert header == ["length", *(f"account_{index}" for index in range(1, len(header)))], header
    cycles = []
    for row in rows:
        cycle = tuple(row[1 : int(row[0]) + 1])
        assert len(row) == len(header) and cycle == tuple(filter(None, row[1:])), f"invalid row {row}"
        cycles.append(cycle)
    return cycles


def parse_components(text: str) -> dict[str, Component]:
    """Parse the CSV of `roundtrip components` and check that no account has two rows."""
    header, *rows = parse_csv(text)
    assert header == ["account", "component", "component_size"], header
    components = {account: Component(label, int(size)) for account, label, size in rows}
    assert len(components) == len(rows), f"{len(rows)} rows for {len(components)} accounts"
    return components


@dataclass(frozen=True)
class Client:
    program: Program
    # The options that find the cluster and its credentials.
    connection_options: Sequence[Argument]

    def run(self, *arguments: Argument, expected_exit_code: int | None = 0) -> CommandResult:
        return self.program.run(*arguments, *self.connection_options, expected_exit_code=expected_exit_code)

    def start(self, *arguments: Argument) -> AbstractContextManager[subprocess.Popen[str]]:
        return self.program.start(*arguments, *self.connection_options)

    def get_command(self, *arguments: Argument) -> list[str]:
        return self.program.get_command(*arguments, *self.connection_options)

    def run_json(self, *arguments: Argument) -> JsonObject:
        document: JsonObject = self.run(*arguments, "--json").parse_json()
        return document

    def submit_job(self, job: str, *inputs: Argument, **options: object) -> JsonObject:
        """Submit with the options of `roundtrip submit`, such as `wait=True`, and return the status."""
        return self.run_json("submit", *inputs, *format_options(job=job, **options))

    def wait_for_job(self, job: str) -> JsonObject:
        return self.run_json("wait", job)

    def get_status(self, job: str) -> JsonObject:
        return self.run_json("status", job)

    def read_answer(self, job: str) -> Answer:
        """Stream the whole result of a complete job."""
        cycles = parse_cycles(self.run("cycles", job).stdout)
        return Answer(sorted(cycles), parse_components(self.run("components", job).stdout))
