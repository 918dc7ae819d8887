"""Faults that must cost ingest and partition some tasks, but not their run."""

import contextlib
import os
import random
import re
import shutil
from pathlib import Path
from typing import Any

from tests.faults.disk import flip_bit
from tests.faults.disk_faults import DiskFault, break_disks
from tests.faults.network import RESET
from tests.faults.scenario_steps import HELD_SYNC_MICROSECONDS, restart_machine, set_sync_delay
from tests.faults.testbed import SEED_COUNT, Testbed

PIPELINE_PHASES = ("ingest", "partition")
FIRST_TASK_CRASH_POINT = "pipeline.after_chunks_written:1"


def read_logs(testbed: Testbed) -> str:
    return "".join(machine.log_path.read_text() for machine in testbed.machines)


def wait_for_log(testbed: Testbed, pattern: str) -> None:
    testbed.workload.wait_until(lambda: re.search(pattern, read_logs(testbed)), f"a log matches {pattern}")


def require_one_run_per_phase(testbed: Testbed, job: str) -> None:
    testbed.workload.wait_for_progress(job)
    phases = re.findall(rf"run_started job={job} phase=(\w+) .* is_inherited=false", read_logs(testbed))
    assert tuple(sorted(phases)) == PIPELINE_PHASES, f"{job} has started runs of {phases}"


def lose_unsynced_chunks(testbed: Testbed) -> None:
    """A worker crashes with chunks that nobody has read, that it has not reported, or that were all read."""
    worker = testbed.machines[-1]
    for crash_point in (
        "pipeline.before_pull_reply:1",
        "pipeline.after_chunks_written:2",
        "pipeline.after_blob_sync:1",
        "pipeline.after_chunks_written:5",
    ):
        pid = restart_machine(testbed, worker, crash_point)
        while [process.pid for process in worker.list_processes()] == [pid]:
            require_one_run_per_phase(testbed, testbed.submit_job())
        testbed.wait_for_crash(crash_point)
    assert "chunks_discarded" in read_logs(testbed), "no crash has cost a chunk"


def damage_saved_outputs(testbed: Testbed) -> None:
    """The only holder of the input restarts until it saves its outputs, which a power loss then damages."""
    generator = random.Random(testbed.setup.seed)
    holder = testbed.machines[-1]
    input_directory = shutil.copytree(testbed.directory / "disks" / "input", holder.disk.directory / "input")
    file_count = len(list(input_directory.iterdir()))

    def truncate_file(path: Path, generator: random.Random) -> None:
        os.truncate(path, generator.randrange(path.stat().st_size + 1))

    def list_saved_outputs() -> list[Path]:
        return list(holder.disk.directory.glob("task-outputs/*/*"))

    def crash_after_one_task() -> list[Path]:
        holder.start(FIRST_TASK_CRASH_POINT)
        testbed.workload.wait_until(holder.take_exit, f"{holder.id} hits {FIRST_TASK_CRASH_POINT}")
        return list_saved_outputs()

    for damage_file in (truncate_file, flip_bit):
        testbed.workload.wait_until(lambda: not list_saved_outputs(), "the earlier outputs are removed")
        with holder.lock:
            restart_machine(testbed, holder, FIRST_TASK_CRASH_POINT)
            job = testbed.submit_job(inputs=["input"], node_local=True, expect_files=file_count)
            for path in testbed.workload.wait_until(crash_after_one_task, f"{holder.id} has saved an output"):
                damage_file(path, generator)
            holder.start()
        require_one_run_per_phase(testbed, job)


def replace_coordinator_during_runs(testbed: Testbed) -> None:
    """The coordinator dies while the last stage of a phase syncs its blobs."""
    set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)
    job = testbed.submit_job()
    for phase in PIPELINE_PHASES:
        wait_for_log(testbed, f"stage={phase}.build")
        [coordinator] = testbed.find_machines(
            [testbed.workload.request_until_answered("cluster")["coordinator"]]
        )
        coordinator.kill()
        coordinator.start()
        wait_for_log(testbed, rf"stage={phase}\.\w+ task_count=\d+ adopted_count=[1-9]")
    set_sync_delay(testbed, 0)
    require_one_run_per_phase(testbed, job)


def cut_links_between_workers(testbed: Testbed) -> None:
    first, *others = testbed.machines[SEED_COUNT:]
    with testbed.cut_links([first], other_side=others):
        require_one_run_per_phase(testbed, testbed.submit_job())
    assert "link_relayed" in read_logs(testbed), "no call has used a relay"


def cut_five_pairs(testbed: Testbed) -> None:
    """The coordinator is in three of the pairs. No node goes down, and no phase is repeated."""
    coordinator = testbed.find_coordinator()
    seed, _, *workers = testbed.list_other_machines([coordinator])
    with (
        testbed.cut_links([coordinator], other_side=[seed, workers[0]]),
        testbed.cut_links([coordinator], RESET, other_side=[workers[1]]),
        testbed.cut_links([workers[0]], other_side=[seed]),
        testbed.cut_links([workers[0]], directions=["out"], other_side=[workers[2]]),
    ):
        job = testbed.submit_job()
        require_one_run_per_phase(testbed, job)
        testbed.wait_for_cluster(
            f"a warning names the cut from {workers[0].id} to a seed",
            lambda cluster: any(
                node["id"] == workers[0].id and "only through a relay" in (node["warning"] or "")
                for node in cluster["nodes"]
            ),
        )
    logs = read_logs(testbed)
    assert logs.count(f"attempt_started job={job} phase=scc") == 1, "the SCC phase was repeated"
    assert "node_down" not in logs, "a node was marked down"


def break_input_mounts(testbed: Testbed) -> None:
    """One worker's input hangs and another's is missing. The job completes, and the status names both."""
    hung, missing = testbed.machines[-2:]
    expected_causes = {hung.id: "hangs", missing.id: "input"}

    def names_both(cluster: Any) -> bool:
        warnings = {node["id"]: node["warning"] or "" for node in cluster["nodes"]}
        return all(cause in warnings[node_id] for node_id, cause in expected_causes.items())

    with contextlib.ExitStack() as faults:
        faults.enter_context(break_disks([hung], DiskFault.HUNG_INPUT))
        faults.enter_context(break_disks([missing], DiskFault.MISSING_INPUT))
        require_one_run_per_phase(testbed, testbed.submit_job())
        testbed.wait_for_cluster(f"the warnings are {expected_causes}", names_both)
