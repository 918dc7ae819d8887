"""Runs fault schedules and scenarios in parallel, and reports their violations and coverage."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.rack_scenarios import RACK_SCENARIOS
from tests.faults.sandbox import Outcome, prepare_sandbox, run_case
from tests.faults.scenarios import SCENARIOS
from tests.faults.schedule import (
    CRASH_POINTS,
    FIRST_OPERATOR_SEED,
    FIRST_TIME_ORDERED_SEED,
    FIRST_WRITE_BEHIND_SEED,
    IMPORT_CRASH_POINTS,
)
from tests.harness.program import get_default_program_path

CAMPAIGN_SEEDS = [
    "0-299",
    *(
        f"{first}-{first + 99}"
        for first in (FIRST_WRITE_BEHIND_SEED, FIRST_TIME_ORDERED_SEED, FIRST_OPERATOR_SEED)
    ),
]


def expand_cases(words: list[str]) -> list[str]:
    cases: list[str] = []
    for word in words:
        if word[0].isdigit():
            first, _, last = word.partition("-")
            cases += map(str, range(int(first), int(last or first) + 1))
        else:
            names = [name for name in SCENARIOS | RACK_SCENARIOS if name.startswith(word)]
            groups = {"scenarios": SCENARIOS, "racks": RACK_SCENARIOS}
            cases += groups.get(word, names) or sys.exit(f"no scenario {word}")
    return cases


def summarize_outcomes(outcomes: list[Outcome]) -> dict[str, object]:
    summaries = [outcome.summary for outcome in outcomes if outcome.summary]
    faults = [fault for summary in summaries for fault in summary["faults"]]
    crash_points = Counter(name for summary in summaries for name in summary["crash_points"])
    pause_points = Counter(name for summary in summaries for name in summary["pause_points"])
    all_points = {*CRASH_POINTS, *IMPORT_CRASH_POINTS}
    return {
        **{
            key: sum((Counter(summary[key]) for summary in summaries), Counter[str]())
            for key in ("replies", "errors", "commands", "events")
        },
        **{
            key: sum(summary[key] for summary in summaries)
            for key in ("complete_job_count", "partial_read_count", "epoch_count")
        },
        **{
            f"faults_by_{name}": Counter(fault[index] for fault in faults)
            for index, name in enumerate(("kind", "target", "phase"))
        },
        "kind_and_phase_pair_count": len({(kind, phase) for kind, _, phase in faults}),
        "crash_count": crash_points.total(),
        "crash_points_not_hit": sorted(all_points - crash_points.keys()),
        "pause_count": pause_points.total(),
        "pause_points_not_hit": sorted(all_points - pause_points.keys()),
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.faults.campaign", description=__doc__)
    parser.add_argument(
        "cases",
        nargs="*",
        default=CAMPAIGN_SEEDS,
        help=f"SEED, FIRST-LAST, a scenario, `scenarios` or `racks`; {' '.join(CAMPAIGN_SEEDS)} by default",
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(2, (os.process_cpu_count() or 1) // 2),
        help="cases at once; each takes about 1 GiB",
    )
    parser.add_argument(
        "--output", type=Path, help="for the histories and logs; a new directory in /dev/shm by default"
    )
    parser.add_argument("--program", type=Path, default=get_default_program_path())
    parser.add_argument("--keep", action="store_true", help="also keep the files of the cases that pass")
    arguments = parser.parse_args()
    # The cases end with this process.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if reason := prepare_sandbox():
        sys.exit(reason)
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="roundtrip-faults-", dir="/dev/shm"))
    output_directory.mkdir(parents=True, exist_ok=True)
    # A build during the campaign must not change the program under test.
    program_path = Path(shutil.copy(arguments.program, output_directory))

    def run_and_report(case: str) -> Outcome:
        outcome = run_case(case, output_directory / case, program_path)
        if outcome.violated_promises:
            print(f"FAILED {case}: {output_directory / case}\n{outcome.report}", flush=True)
        else:
            print(f"passed {case} in {outcome.summary['seconds']} s", flush=True)
            if not arguments.keep:
                shutil.rmtree(output_directory / case)
        return outcome

    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(run_and_report, expand_cases(arguments.cases)))
    program_path.unlink()
    for key, value in summarize_outcomes(outcomes).items():
        print(f"{key}: {json.dumps(value, sort_keys=True)}")
    failed_count = sum(bool(outcome.violated_promises) for outcome in outcomes)
    print(f"{len(outcomes) - failed_count} passed, {failed_count} failed")
    sys.exit(failed_count > 0)


if __name__ == "__main__":
    main()
