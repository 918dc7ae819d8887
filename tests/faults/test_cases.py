"""The fixed subset of the fault schedules, the scenarios and the planted bugs."""

import fcntl

import pytest

from tests.faults.planted_bugs import PLANTED_BUGS, build_planted_bug
from tests.faults.rack_scenarios import RACK_SCENARIOS
from tests.faults.sandbox import prepare_sandbox, run_case
from tests.faults.scenarios import SCENARIOS
from tests.faults.schedule import (
    FAULT_KINDS,
    FIRST_TIME_ORDERED_SEED,
    FIRST_WRITE_BEHIND_SEED,
    GROUP_TARGETS,
    SINGLE_TARGETS,
    generate_schedule,
)
from tests.harness.program import get_default_program_path

SEEDS = range(len(FAULT_KINDS))
# Their first faults are in the four phases.
WRITE_BEHIND_SEEDS = range(FIRST_WRITE_BEHIND_SEED, FIRST_WRITE_BEHIND_SEED + 4)
TIME_ORDERED_SEEDS = range(FIRST_TIME_ORDERED_SEED, FIRST_TIME_ORDERED_SEED + 4)
# By descending duration. They start first, so that none of them runs alone at the end.
LONG_SCENARIO_NAMES = (
    "outlast_coordinator_faults-two-phases",
    "interrupt_write_behind-dfs",
    "outlast_coordinator_faults-dfs",
    "outlast_worker_faults-two-phases",
    "interrupt_large_groups-dfs",
    "outlast_worker_faults-dfs",
    "outlast_coordinator_faults-join",
    "interrupt_write_behind-join",
    "outlast_worker_faults-join",
    "interrupt_large_groups-join",
)


@pytest.fixture(scope="session")
def program_path(tmp_path_factory):
    # The lock keeps the processes of pytest-xdist from installing packages at the same time.
    with (tmp_path_factory.getbasetemp().parent / "faults.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if reason := prepare_sandbox():
            pytest.skip(reason)
    return get_default_program_path()


def test_subset_covers_every_fault_kind_target_phase_and_strategy():
    schedules = [generate_schedule(seed) for seed in SEEDS]
    steps = [step for schedule in schedules for step in schedule.steps]
    assert {fault.kind for step in steps for fault in step.faults} == set(FAULT_KINDS)
    assert {fault.target for step in steps for fault in step.faults} == {*SINGLE_TARGETS, *GROUP_TARGETS}
    assert {int(step.progress) for step in steps} == {0, 1, 2, 3, 4}
    assert {schedule.setup.strategy for schedule in schedules} == {"join", "dfs"}


@pytest.mark.parametrize(
    "case",
    [
        *LONG_SCENARIO_NAMES,
        *(name for name in SCENARIOS if name not in LONG_SCENARIO_NAMES),
        *map(str, SEEDS),
        *map(str, WRITE_BEHIND_SEEDS),
        *map(str, TIME_ORDERED_SEEDS),
        *(pytest.param(name, marks=pytest.mark.extended) for name in RACK_SCENARIOS),
    ],
)
def test_case_has_no_violation(case, program_path, tmp_path):
    outcome = run_case(case, tmp_path / case, program_path)
    assert not outcome.violated_promises, f"{outcome.report}\nthe history and logs are in {tmp_path / case}"


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_detected(name, program_path, tmp_path):
    bug = PLANTED_BUGS[name]
    outcome = run_case(bug.case, tmp_path / name, build_planted_bug(bug, program_path.parents[1], tmp_path))
    print(outcome.report)
    assert bug.violated_promise in outcome.violated_promises, (
        f"{bug.case} has no violation of {bug.violated_promise}\n{outcome.report}"
    )
