"""Runs benchmark scenarios on a local cluster and checks every answer.

Each run starts a new cluster, whose start-up is not timed. A RUN line describes one run. A RESULT line has
the medians of one scenario and program, and ends with median_seconds, the time from submit to complete.
With --sweep-partitions, a SWEEP line compares the planner's partition count with the best.
"""

import argparse
import signal
import sys
from pathlib import Path

from bench import peers, reads
from bench.runner import Benchmark
from bench.scenarios import SCENARIOS, TARGET_SCENARIOS
from bench.workloads import UsageError
from tests.harness.program import REPOSITORY_ROOT


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev bench", description=__doc__)
    add = parser.add_argument
    names = [*SCENARIOS, "targets"]
    add("scenarios", nargs="*", default=["quick"], metavar="SCENARIO", help=", ".join(names))
    add("--program", type=Path, action="append", help="give it twice to run two builds alternately")
    add("--repeats", type=int, default=1, help="runs per scenario and program")
    add("--files", type=Path, help="directory of input files with an expected.json; --workload names a file")
    add("--data-cache", type=Path, default=REPOSITORY_ROOT / "data", help="where generated inputs are kept")
    add("--work-dir", type=Path, default=REPOSITORY_ROOT / "build/bench", help="where the nodes store data")
    add("--check-output", action="store_true", help="also stream the results through check_output")
    add("--reference", metavar="measure|SECONDS", help="R, the reference's search CPU time, for ratio_to_r")
    add("--timeout", type=float, default=3600, help="seconds after which a job or a command fails")
    add("--peer-timeout", type=float, default=600, help="seconds after which a peer's time is inf")
    add(
        "--sweep-partitions",
        type=int,
        nargs="+",
        metavar="G",
        help="run with each partition count and with the planner's",
    )
    add("--round-trip-ms", type=float, help="delay all packets, and report their sizes and the idle share")
    add(
        "--unequal-cores", action="store_true", help="pin the nodes, and halve the speed of every fourth core"
    )
    add("--json", type=Path, help="append each run, with its full status, to this file as a JSON line")
    override = parser.add_argument_group("overrides of the scenario's settings").add_argument
    for name in ("--workload", "--node-memory", "--strategy"):
        override(name)
    for name in ("--nodes", "--threads", "--max-length", "--partitions", "--cores"):
        override(
            name, type=int, help="0 leaves the choice to the planner" if name == "--partitions" else None
        )
    override("--reads", nargs="*", choices=reads.MEASUREMENTS)
    override("--peers", nargs="*", choices=[*peers.PEERS, peers.RINGS_PEER])
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(names):
        parser.error(f"unknown scenario {', '.join(sorted(unknown))}; choose from {', '.join(names)}")
    arguments.scenarios = [
        each for name in arguments.scenarios for each in (TARGET_SCENARIOS if name == "targets" else [name])
    ]
    if arguments.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {arguments.repeats}")
    if arguments.sweep_partitions and (
        min(arguments.sweep_partitions) < 1 or arguments.partitions is not None
    ):
        parser.error("--sweep-partitions takes counts of at least 1, and excludes --partitions")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # stops the cluster, as SIGINT does
    try:
        benchmark = Benchmark(arguments)
        lines = [line for name in arguments.scenarios for line in benchmark.run_scenario(name)]
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    print(*lines, sep="\n")


if __name__ == "__main__":
    main()
