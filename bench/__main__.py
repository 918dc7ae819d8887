"""Runs benchmark scenarios on a local cluster and checks every answer.

Each run starts a new cluster, whose start-up is not timed. A RUN line describes one run. A RESULT line has
the medians of one scenario and program, and ends with median_seconds, the time from submit to complete.
"""

import argparse
import dataclasses
import json
import os
import signal
import sys
import tempfile
from pathlib import Path

from bench import peers, reads, report
from bench.job import check_streamed_output, measure_job
from bench.scenarios import SCENARIOS, Scenario
from bench.workloads import UsageError, Workload, WorkloadSource
from tests.harness.cluster import LocalCluster
from tests.harness.program import REPOSITORY_ROOT, JsonObject, Program, get_default_program_path


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev bench", description=__doc__)
    add = parser.add_argument
    add("scenarios", nargs="*", default=["quick"], metavar="SCENARIO", help=", ".join(SCENARIOS))
    add("--program", type=Path, action="append", help="give it twice to run two builds alternately")
    add("--repeats", type=int, default=1, help="runs per scenario and program")
    add(
        "--workloads",
        type=Path,
        help="directory with generate.cc, reference.cc, check_output.cc, expected.json",
    )
    add("--files", type=Path, help="directory of input files with an expected.json; --workload names a file")
    add("--data-cache", type=Path, default=REPOSITORY_ROOT / "data", help="where generated inputs are kept")
    add("--work-dir", type=Path, default=REPOSITORY_ROOT / "build/bench", help="where the nodes store data")
    add("--check-output", action="store_true", help="also stream the results through check_output")
    add("--reference", metavar="measure|SECONDS", help="R, the reference's search CPU time, for ratio_to_r")
    add("--timeout", type=float, default=3600, help="seconds after which a job or a command fails")
    add("--json", type=Path, help="append each run, with its full status, to this file as a JSON line")
    override = parser.add_argument_group("overrides of the scenario's settings").add_argument
    for name in ("--workload", "--node-memory", "--strategy"):
        override(name)
    for name in ("--nodes", "--threads", "--max-length", "--partitions", "--cores"):
        override(
            name, type=int, help="0 leaves the choice to the planner" if name == "--partitions" else None
        )
    override("--reads", nargs="*", choices=reads.MEASUREMENTS)
    override("--peers", nargs="*", choices=peers.PEERS)
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenario {', '.join(sorted(unknown))}; choose from {', '.join(SCENARIOS)}")
    if arguments.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {arguments.repeats}")
    return arguments


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        paths = arguments.program or [get_default_program_path()]
        self._programs = [Program(path.resolve(), timeout_seconds=arguments.timeout) for path in paths]
        self._source = WorkloadSource(
            self._programs[-1], arguments.data_cache, arguments.workloads, arguments.files
        )
        self._checker = self._source.build_tool("check_output") if arguments.check_output else None
        self._cores = sorted(os.sched_getaffinity(0))
        self._fault_free_seconds: dict[tuple[Path, Scenario], float] = {}
        arguments.work_dir.mkdir(parents=True, exist_ok=True)

    def run_scenario(self, name: str) -> list[JsonObject]:
        """Return one summary per program."""
        scenario = self._apply_overrides(SCENARIOS[name])
        os.sched_setaffinity(0, self._cores)
        workload = self._source.prepare_workload(scenario.workload, scenario.max_length)
        os.sched_setaffinity(0, self._cores[: scenario.cores])
        reference_seconds = self._get_reference_seconds(workload)
        labels = [
            {"scenario": name, "workload": workload.name, "program": os.path.relpath(program.path)}
            for program in self._programs
        ]
        runs: list[list[JsonObject]] = [[] for _ in self._programs]
        for _ in range(self._arguments.repeats):
            for program, label, program_runs in zip(self._programs, labels, runs, strict=True):
                figures = self._measure_run(program, scenario, workload, reference_seconds)
                program_runs.append(figures)
                report.print_run(label, figures)
                if self._arguments.json:
                    with self._arguments.json.open("a") as file:
                        print(
                            json.dumps(label | {"settings": dataclasses.asdict(scenario)} | figures),
                            file=file,
                        )
        summaries = [report.summarize_runs(program_runs) for program_runs in runs]
        for label, summary in zip(labels[1:], summaries[1:], strict=True):
            label["speedup_over_first"] = summaries[0]["median_seconds"] / summary["median_seconds"]
        return [label | summary for label, summary in zip(labels, summaries, strict=True)]

    def _apply_overrides(self, scenario: Scenario) -> Scenario:
        values = {
            field.name: getattr(self._arguments, field.name, None) for field in dataclasses.fields(scenario)
        }
        overrides: JsonObject = {
            name: tuple(value) if isinstance(value, list) else value
            for name, value in values.items()
            if value is not None
        }
        if overrides.get("partitions") == 0:
            overrides["partitions"] = None
        return dataclasses.replace(scenario, **overrides)

    def _get_reference_seconds(self, workload: Workload) -> float | None:
        if self._arguments.reference == "measure":
            return self._source.run_reference(workload.path, workload.expected["max_length"])[1]
        return float(self._arguments.reference) if self._arguments.reference else None

    def _get_fault_free_seconds(self, program: Program, scenario: Scenario, workload: Workload) -> float:
        """Runs that differ only in their faults share one run without faults."""
        fault_free = dataclasses.replace(scenario, faults=())
        key = (program.path, fault_free)
        if key not in self._fault_free_seconds:
            self._fault_free_seconds[key] = self._measure_cluster(program, fault_free, workload)["seconds"]
        return self._fault_free_seconds[key]

    def _measure_run(
        self, program: Program, scenario: Scenario, workload: Workload, reference_seconds: float | None
    ) -> JsonObject:
        figures = {}
        if scenario.faults:
            figures["fault_free_seconds"] = self._get_fault_free_seconds(program, scenario, workload)
        figures |= self._measure_cluster(program, scenario, workload)
        if scenario.faults:
            figures["slowdown"] = figures["seconds"] / figures["fault_free_seconds"]
        if reference_seconds:
            core_count = min(scenario.nodes * scenario.threads, len(os.sched_getaffinity(0)))
            figures["r_seconds"] = reference_seconds
            figures["ratio_to_r"] = figures["seconds"] * core_count / reference_seconds
        for peer in scenario.peers:
            figures[f"{peer}_seconds"] = peers.measure_peer(peer, workload, self._arguments.work_dir)
        return figures

    def _measure_cluster(self, program: Program, scenario: Scenario, workload: Workload) -> JsonObject:
        options = {"nodes": scenario.nodes, "threads": scenario.threads, "node_memory": scenario.node_memory}
        with (
            tempfile.TemporaryDirectory(prefix="cluster-", dir=self._arguments.work_dir) as directory,
            LocalCluster(program, Path(directory) / "cluster", **options) as cluster,
        ):
            figures = measure_job(cluster, scenario, workload)
            if self._checker:
                check_streamed_output(cluster, workload, self._checker)
            for name in scenario.reads:
                figures |= reads.MEASUREMENTS[name](reads.CompleteJob(cluster, scenario, workload))
            return figures


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # stops the cluster, as SIGINT does
    try:
        benchmark = Benchmark(arguments)
        summaries = [summary for name in arguments.scenarios for summary in benchmark.run_scenario(name)]
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    for summary in summaries:
        print("RESULT", report.format_fields(summary))


if __name__ == "__main__":
    main()
