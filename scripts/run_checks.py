"""Runs the stages of `./dev test`, several at once. Each stage logs to build/logs."""

import argparse
import os
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from scripts.failure_summary import Summary

type Category = Literal["compile", "unit", "cluster", "light"]

LOG_DIRECTORY = Path("build/logs")
JOB_COUNT = int(os.environ["ROUNDTRIP_JOBS"])
CORES = sorted(os.sched_getaffinity(0))
# A cluster stage has one of these sets to itself. Linux divides CPU time among sessions, so on shared cores a
# test with many nodes, or with a sanitizer, would starve the tests of another stage.
CORE_SETS = [CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]] if JOB_COUNT >= 16 else [CORES]
# How many stages of each category run at once.
CONCURRENCY_LIMITS: dict[Category, int] = {"compile": 1, "unit": 1, "cluster": len(CORE_SETS), "light": 1}
# These keep every core busy, so the cluster stages start after them.
SATURATING_CATEGORIES: tuple[Category, ...] = ("compile", "unit")
# Each pytest process runs clusters of several nodes.
CLUSTER_PROCESS_COUNT = max(2, min(JOB_COUNT // 4, 8))
# A fault test needs up to one core and 1 GiB.
FAULT_PROCESS_COUNT = max(3, min(JOB_COUNT // 2, 16))
STAGE_TIMEOUT_SECONDS = 3600
# Of a shard of the unit tests, and of a fault test.
TEST_TIMEOUT_SECONDS = 900
# Another test has no timeout of its own, but each of its commands and waits has this one.
WAIT_TIMEOUT_SECONDS = 300
STOP_TIMEOUT_SECONDS = 30
FAILURE_LINES_MAX = 200
# Through this variable a stage's command learns where to write its JUnit report.
REPORT_VARIABLE = "JUNIT_REPORT"


@dataclass(frozen=True)
class Stage:
    # A name is GROUP-VARIANT, and either word selects the stage.
    name: str
    category: Category
    command: str
    prerequisite: str | None = None
    # Variable assignments for the command, in the shell's syntax.
    environment: str = ""
    test_timeout_seconds: int = WAIT_TIMEOUT_SECONDS

    def get_command(self) -> str:
        return f"{self.environment} {self.command}".strip()


def define_stages() -> list[Stage]:
    """The stages by descending priority."""
    pytest = f"pytest --quiet -rfEs --durations 10 --junitxml ${REPORT_VARIABLE}"
    cluster_pytest = f"{pytest} --dist worksteal --numprocesses {CLUSTER_PROCESS_COUNT} tests/cluster"
    # This distribution hands out single tests in their order, so each of the first ones gets its own worker.
    fault_pytest = f"{pytest} --dist loadgroup --numprocesses {FAULT_PROCESS_COUNT} tests/faults"
    ctest = (
        f"ctest --output-on-failure --no-tests=error --timeout {TEST_TIMEOUT_SECONDS} --parallel {JOB_COUNT}"
        f" --output-junit ${REPORT_VARIABLE}"
    )
    stages = [
        Stage(
            "lint-format",
            "light",
            "find src tests bench -name '*.cc' -o -name '*.h' | xargs clang-format --dry-run --Werror",
        ),
        Stage("lint-python", "light", "ruff format --check && ruff check && mypy"),
        Stage("lint-shell", "light", "shellcheck --external-sources dev .ci/run scripts/*.sh tests/*/*.sh"),
        Stage("model", "light", "scripts/with_spin.sh tests/model/check.sh"),
    ]
    for preset in ("release", "tsan", "asan"):
        build = f"build-{preset}"
        environment = f"ROUNDTRIP_PROGRAM=$PWD/build/{preset}/bin/roundtrip"
        # The sanitizers cannot see allocations in Arrow's own allocator, and mistake its reuse for races.
        allocator = "" if preset == "release" else " ARROW_DEFAULT_MEMORY_POOL=system"
        environment += allocator
        markers = "not extended and not many_nodes" if preset == "release" else "sanitized"
        unit = f"{ctest} --test-dir build/{preset}"
        stages += [
            Stage(build, "compile", f"./dev build {preset} -k 0 all roundtrip"),
            Stage(f"cluster-{preset}", "cluster", f"{cluster_pytest} -m '{markers}'", build, environment),
            Stage(f"unit-{preset}", "unit", unit, build, f"GTEST_BRIEF=1{allocator}", TEST_TIMEOUT_SECONDS),
        ]
        if preset == "release":
            faults = f"{fault_pytest} -m 'not extended'"
            stages.append(Stage("faults", "cluster", faults, build, environment, TEST_TIMEOUT_SECONDS))
    return [
        *stages,
        Stage(
            "cluster-large",
            "cluster",
            f"{pytest} tests/cluster -m 'many_nodes and not extended'",
            "build-release",
            "ROUNDTRIP_PROGRAM=$PWD/build/release/bin/roundtrip",
        ),
        Stage("lint-tidy", "compile", "python -m scripts.clang_tidy", "build-release"),
        Stage("package", "light", f"python -m scripts.package && {pytest} tests/package", "build-release"),
        Stage("demo", "light", "scripts/demo.sh && python -m bench quick", "build-release"),
    ]


def select_stages(stages: list[Stage], words: list[str]) -> list[Stage]:
    selected = []
    for word in words:
        matches = [stage for stage in stages if word == stage.name or word in stage.name.split("-")]
        if not matches:
            sys.exit(f"unknown stage {word}; choose from {', '.join(stage.name for stage in stages)}")
        selected += matches
    names = {name for stage in selected for name in (stage.name, stage.prerequisite)}
    return [stage for stage in stages if stage.name in names or not words]


class StageRun:
    def __init__(self, stage: Stage, cores: list[int]) -> None:
        self.stage, self.cores = stage, cores
        self._log_path = LOG_DIRECTORY / f"{stage.name}.log"
        self._report_path = self._log_path.with_suffix(".xml").resolve()
        self._report_path.unlink(missing_ok=True)
        self._start = time.monotonic()
        affinity = ["taskset", "--cpu-list", ",".join(map(str, cores))]
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(
                [*affinity, "bash", "-o", "pipefail", "-c", stage.get_command()],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {REPORT_VARIABLE: str(self._report_path)},
                # Linux divides CPU time among sessions, so each stage gets its own.
                start_new_session=True,
            )

    def add_to_summary(self, summary: Summary, outcome: str) -> None:
        stage, failed_test_count = self.stage, 0
        if self._report_path.exists():
            failed_test_count = summary.add_junit_report(
                stage.name, self._report_path, stage.test_timeout_seconds, stage.environment
            )
        if outcome != "PASSED" and not failed_test_count:
            summary.add_failed_stage(stage.name, self._log_path.read_text(errors="replace"))

    def poll_outcome(self) -> str | None:
        """None while the stage runs. Afterwards prints its report and returns PASSED, FAILED or TIMEOUT."""
        seconds = time.monotonic() - self._start
        if self._process.poll() is not None:
            outcome = "PASSED" if self._process.returncode == 0 else "FAILED"
        elif seconds > STAGE_TIMEOUT_SECONDS:
            self.stop()
            outcome = "TIMEOUT"
        else:
            return None
        lines = self._log_path.read_text(errors="replace").splitlines()
        outcome_text = outcome
        if outcome != "PASSED":
            lines = [*lines[-FAILURE_LINES_MAX:], f"log: {self._log_path}"]
        else:
            skip_reasons = [line for line in lines if line.startswith("SKIPPED")]
            lines = [*skip_reasons, *[line for line in lines if " passed" in line][-1:]]
            outcome_text = "PARTIAL" if skip_reasons else outcome
        print(f"{outcome_text:8}{self.stage.name:18}{seconds:5.0f} s", *lines, sep="\n", flush=True)
        return outcome

    def stop(self) -> None:
        """SIGINT comes first, because it lets pytest stop its clusters."""
        if self._process.poll() is None:
            os.killpg(self._process.pid, signal.SIGINT)
            try:
                self._process.wait(STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                os.killpg(self._process.pid, signal.SIGKILL)


def has_capacity(category: Category, waiting: list[Stage], running: list[Stage]) -> bool:
    """Whether a stage of `category` may start beside the `running` stages and before the `waiting` ones."""
    if category == "cluster" and any(stage.category in SATURATING_CATEGORIES for stage in waiting + running):
        return False
    return sum(stage.category == category for stage in running) < CONCURRENCY_LIMITS[category]


def select_cores(category: Category, running: list[StageRun]) -> list[int]:
    if category != "cluster":
        return CORES
    used_sets = [run.cores for run in running if run.stage.category == "cluster"]
    return next(cores for cores in CORE_SETS if cores not in used_sets)


def run_stages(stages: list[Stage], summary: Summary) -> dict[str, str]:
    """Return each stage's outcome. A failure skips only the stages that depend on it."""
    outcomes: dict[str, str] = {}
    waiting = list(stages)
    running: list[StageRun] = []
    try:
        while waiting or running:
            for stage in list(waiting):
                prerequisite_outcome = outcomes.get(stage.prerequisite) if stage.prerequisite else "PASSED"
                if prerequisite_outcome not in (None, "PASSED"):
                    outcomes[stage.name] = "SKIPPED"
                    waiting.remove(stage)
                elif prerequisite_outcome and has_capacity(
                    stage.category, waiting, [run.stage for run in running]
                ):
                    running.append(StageRun(stage, select_cores(stage.category, running)))
                    waiting.remove(stage)
            time.sleep(0.2)
            for run in list(running):
                if outcome := run.poll_outcome():
                    outcomes[run.stage.name] = outcome
                    run.add_to_summary(summary, outcome)
                    running.remove(run)
    finally:
        for run in running:
            run.stop()
    return outcomes


def main() -> None:
    parser = argparse.ArgumentParser("./dev test", description=__doc__)
    parser.add_argument(
        "stages", nargs="*", metavar="STAGE", help="a name or one word of it: unit, asan, lint"
    )
    parser.add_argument("--list", action="store_true", help="print the stages and their commands")
    arguments = parser.parse_args()
    stages = select_stages(define_stages(), arguments.stages)
    if arguments.list:
        print(*(f"{stage.name:18}{stage.get_command()}" for stage in stages), sep="\n")
        return
    # A shell starts a background job with SIGINT ignored, which the stages would inherit.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    print(f"running {len(stages)} stages with {JOB_COUNT} jobs; logs are in {LOG_DIRECTORY}", flush=True)
    start = time.monotonic()
    summary = Summary()
    outcomes = run_stages(stages, summary)
    failures = [f"{name} ({outcome})" for name, outcome in outcomes.items() if outcome != "PASSED"]
    print(f"{len(stages) - len(failures)} of {len(stages)} stages passed in {time.monotonic() - start:.0f} s")
    if failures:
        print(f"not passed: {', '.join(failures)}")
    print(*summary.format_lines(), sep="\n")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
