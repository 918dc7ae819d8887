"""Runs the variants of a scenario alternately, each run on a new cluster."""

import argparse
import contextlib
import dataclasses
import json
import math
import os
import tempfile
from pathlib import Path

from bench import peers, report, sweep
from bench.complete_job import CompleteJob
from bench.emulation.cores import emulate_unequal_cores
from bench.emulation.network import DelayedNetwork
from bench.job import JobRefusedError, measure_job
from bench.reads import MEASUREMENTS, check_streamed_output
from bench.scenarios import SCENARIOS, Scenario
from bench.workloads import Workload, WorkloadSource, build_target, build_tool
from tests.harness.cluster import LocalCluster
from tests.harness.program import JsonObject, Program, get_default_program_path


@dataclasses.dataclass
class Variant:
    """One of the configurations of a scenario that run alternately."""

    program: Program
    scenario: Scenario
    label: JsonObject
    runs: list[JsonObject] = dataclasses.field(default_factory=list)


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._network = (
            None
            if arguments.round_trip_ms is None
            else DelayedNetwork(build_target("packet_delay"), arguments.round_trip_ms)
        )
        paths = arguments.program or [get_default_program_path()]
        self._programs = [Program(path.resolve(), timeout_seconds=arguments.timeout) for path in paths]
        self._source = WorkloadSource(self._programs[-1], arguments.data_cache, arguments.files)
        self._checker = build_tool("check_output") if arguments.check_output else None
        self._cores = sorted(os.sched_getaffinity(0))
        self._fault_free_seconds: dict[tuple[Path, Scenario], float] = {}
        self._timed_out_peers: set[tuple[str, Path, int]] = set()
        arguments.work_dir.mkdir(parents=True, exist_ok=True)

    def run_scenario(self, name: str) -> list[str]:
        """Return the RESULT and SWEEP lines."""
        scenario = self._apply_overrides(SCENARIOS[name])
        os.sched_setaffinity(0, self._cores)
        workload = self._source.prepare_workload(scenario.workload, scenario.max_length)
        os.sched_setaffinity(0, self._cores[: scenario.cores])
        reference_seconds = self._get_reference_seconds(workload)
        label = {"scenario": name, "workload": workload.name}
        variants_by_program = [self._list_variants(program, scenario, label) for program in self._programs]
        for _ in range(self._arguments.repeats):
            for variants in zip(*variants_by_program, strict=True):
                for variant in variants:
                    self._record_run(
                        variant,
                        self._measure_run(variant.program, variant.scenario, workload, reference_seconds),
                    )
        return self._format_results(variants_by_program)

    def _list_variants(self, program: Program, scenario: Scenario, label: JsonObject) -> list[Variant]:
        label = label | {"program": os.path.relpath(program.path)}
        if not self._arguments.sweep_partitions:
            return [Variant(program, scenario, label)]
        scenarios = sweep.list_sweep_scenarios(scenario, self._arguments.sweep_partitions)
        return [Variant(program, each, label | {"partitions": name}) for name, each in scenarios.items()]

    def _record_run(self, variant: Variant, figures: JsonObject) -> None:
        variant.runs.append(figures)
        report.print_run(variant.label, figures)
        if self._arguments.json:
            with self._arguments.json.open("a") as file:
                settings = dataclasses.asdict(variant.scenario)
                print(json.dumps(variant.label | {"settings": settings} | figures), file=file)

    def _format_results(self, variants_by_program: list[list[Variant]]) -> list[str]:
        lines = []
        for variants in variants_by_program:
            summaries = []
            for variant, first in zip(variants, variants_by_program[0], strict=True):
                medians = report.summarize_runs(variant.runs)
                label = dict(variant.label)
                if variant is not first:
                    first_seconds = report.summarize_runs(first.runs)["median_seconds"]
                    label["speedup_over_first"] = first_seconds / medians["median_seconds"]
                summaries.append(label | medians)
            lines += [f"RESULT {report.format_fields(summary)}" for summary in summaries]
            if self._arguments.sweep_partitions:
                lines.append(f"SWEEP {report.format_fields(sweep.compare_with_planner(summaries))}")
        return lines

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
            return self._source.measure_reference_seconds(workload)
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
        try:
            if scenario.faults:
                figures["fault_free_seconds"] = self._get_fault_free_seconds(program, scenario, workload)
            figures |= self._measure_cluster(program, scenario, workload)
        except JobRefusedError:
            if not self._arguments.sweep_partitions or scenario.partitions is None:
                raise
            return {"seconds": math.inf}
        if scenario.faults:
            figures["slowdown"] = figures["seconds"] / figures["fault_free_seconds"]
        if reference_seconds:
            core_count = min(scenario.nodes * scenario.threads, len(os.sched_getaffinity(0)))
            figures["r_seconds"] = reference_seconds
            figures["ratio_to_r"] = figures["seconds"] * core_count / reference_seconds
        if scenario.peers:
            peer_seconds = {f"{peer}_seconds": self._measure_peer(peer, workload) for peer in scenario.peers}
            figures |= peer_seconds
            figures["speedup_over_fastest_peer"] = min(peer_seconds.values()) / figures["seconds"]
        return figures

    def _measure_peer(self, name: str, workload: Workload) -> float:
        """A peer that has timed out on a workload does not run on it again."""
        key = (name, workload.path, workload.expected.get("max_length", 0))
        if key in self._timed_out_peers:
            return math.inf
        seconds = peers.measure_peer(name, workload, self._arguments.work_dir, self._arguments.peer_timeout)
        if math.isinf(seconds):
            self._timed_out_peers.add(key)
        return seconds

    def _measure_cluster(self, program: Program, scenario: Scenario, workload: Workload) -> JsonObject:
        options = {"nodes": scenario.nodes, "threads": scenario.threads, "node_memory": scenario.node_memory}
        with (
            tempfile.TemporaryDirectory(prefix="cluster-", dir=self._arguments.work_dir) as directory,
            LocalCluster(program, Path(directory) / "cluster", **options) as cluster,
            emulate_unequal_cores(cluster.list_nodes(), scenario.threads)
            if self._arguments.unequal_cores
            else contextlib.nullcontext(),
        ):
            figures = measure_job(cluster, scenario, workload, self._network)
            job = CompleteJob(cluster, scenario, workload)
            if self._checker:
                check_streamed_output(job, self._checker)
            for name in scenario.reads:
                figures |= MEASUREMENTS[name](job)
            return figures
