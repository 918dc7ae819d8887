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

type Category = Literal["compile", "unit", "cluster", "light"]

LOG_DIRECTORY = Path("build/logs")
JOB_COUNT = int(os.environ["ROUNDTRIP_JOBS"])
# How many stages of each category run at once. A compile stage uses every core, at a low priority.
CONCURRENCY_LIMITS: dict[Category, int] = {
    "compile": 1,
    "unit": 1,
    "cluster": 1 + JOB_COUNT // 16,
    "light": 1,
}
# These keep every core busy, so the cluster stages start after them. A low priority is not enough: Linux
# applies it only within a session, and the nodes of a test run in sessions of their own.
SATURATING_CATEGORIES: tuple[Category, ...] = ("compile", "unit")
# Each pytest process runs clusters of several nodes.
CLUSTER_PROCESS_COUNT = max(2, min(JOB_COUNT // 4, 8))
# A fault test mostly waits: it needs about 0.4 cores and 1 GiB.
FAULT_PROCESS_COUNT = max(3, min(JOB_COUNT // 2, 16))
STAGE_TIMEOUT_SECONDS = 3600
UNIT_TIMEOUT_SECONDS = 900
STOP_TIMEOUT_SECONDS = 30
FAILURE_LINES_MAX = 200


@dataclass(frozen=True)
class Stage:
    # A name is GROUP-VARIANT, and either word selects the stage.
    name: str
    category: Category
    command: str
    prerequisite: str | None = None


def define_stages() -> list[Stage]:
    """The stages by descending priority."""
    pytest = "pytest --quiet -rfEs --durations 10 --dist worksteal"
    ctest = (
        f"ctest --output-on-failure --no-tests=error --timeout {UNIT_TIMEOUT_SECONDS} --parallel {JOB_COUNT}"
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
    for preset in ("release", "asan", "tsan"):
        build = f"build-{preset}"
        program = f"ROUNDTRIP_PROGRAM=$PWD/build/{preset}/bin/roundtrip"
        # The sanitizers cannot see allocations in Arrow's own allocator, and mistake its reuse for races.
        allocator = "" if preset == "release" else "ARROW_DEFAULT_MEMORY_POOL=system"
        unit = f"GTEST_BRIEF=1 {ctest} --test-dir build/{preset}"
        markers = "not extended" if preset == "release" else "sanitized"
        cluster = f"{pytest} --numprocesses {CLUSTER_PROCESS_COUNT} -m '{markers}' tests/cluster"
        stages += [
            Stage(build, "compile", f"nice ./dev build {preset} -k 0 all roundtrip"),
            Stage(f"cluster-{preset}", "cluster", f"{allocator} {program} {cluster}", build),
            Stage(f"unit-{preset}", "unit", f"{allocator} {unit}", build),
        ]
        if preset == "release":
            faults = f"{pytest} --numprocesses {FAULT_PROCESS_COUNT} -m '{markers}' tests/faults"
            stages.append(Stage("faults", "cluster", f"{program} {faults}", build))
    return [
        *stages,
        Stage("lint-tidy", "compile", "nice python -m scripts.clang_tidy", "build-release"),
        Stage(
            "package", "light", "python -m scripts.package && pytest --quiet tests/package", "build-release"
        ),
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
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self._log_path = LOG_DIRECTORY / f"{stage.name}.log"
        self._start = time.monotonic()
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(
                ["bash", "-o", "pipefail", "-c", stage.command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # Linux divides CPU time among sessions, so one session for all cluster stages would give
                # their test processes together the share of one node.
                start_new_session=stage.category == "cluster",
                process_group=None if stage.category == "cluster" else 0,
            )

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
            lines = [*lines[-FAILURE_LINES_MAX:], f"command: {self.stage.command}", f"log: {self._log_path}"]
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


def run_stages(stages: list[Stage]) -> dict[str, str]:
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
                    running.append(StageRun(stage))
                    waiting.remove(stage)
            time.sleep(0.2)
            for run in list(running):
                if outcome := run.poll_outcome():
                    outcomes[run.stage.name] = outcome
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
        print(*(f"{stage.name:18}{stage.command}" for stage in stages), sep="\n")
        return
    # A shell starts a background job with SIGINT ignored, which the stages would inherit.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    print(f"running {len(stages)} stages with {JOB_COUNT} jobs; logs are in {LOG_DIRECTORY}", flush=True)
    start = time.monotonic()
    failures = [f"{name} ({outcome})" for name, outcome in run_stages(stages).items() if outcome != "PASSED"]
    print(f"{len(stages) - len(failures)} of {len(stages)} stages passed in {time.monotonic() - start:.0f} s")
    if failures:
        sys.exit(f"not passed: {', '.join(failures)}")


if __name__ == "__main__":
    main()
