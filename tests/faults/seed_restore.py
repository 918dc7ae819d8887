"""Restores the metadata of all seeds from snapshots that are older than the results on the disks."""

import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

from tests.faults.machine import Machine
from tests.faults.metadata_faults import find_member_directory, replace_directory
from tests.faults.schedule import IMPORT_CRASH_POINTS
from tests.faults.testbed import SEED_COUNT, Testbed

IMPORT_PAUSE_SECONDS = 4


def get_snapshot_path(machine: Machine) -> Path:
    return machine.disk.directory.with_name(f"metadata-snapshot-{machine.index}")


def save_seed_snapshots(testbed: Testbed) -> None:
    for machine in testbed.machines[:SEED_COUNT]:
        with machine.lock, machine.freeze_disk():
            replace_directory(machine.disk.directory / "metadata", get_snapshot_path(machine))


def delete_restored_jobs(testbed: Testbed) -> None:
    """A job that was deleted after the snapshot returns without its blobs. It must not block a new job."""
    request = testbed.workload.request_until_answered
    testbed.workload.wait_for_progress(testbed.submit_job())
    while names := {job["job"] for job in request("jobs")["jobs"]} - set(testbed.list_all_jobs()):
        name = names.pop()
        version = request("version", name)["version"]
        testbed.recorder.send_request("delete", testbed.endpoints[-1], name, if_version=version)


@contextlib.contextmanager
def record_restore(testbed: Testbed, generator: random.Random) -> Iterator[None]:
    """The body restores older metadata. Call it with no fault in force.

    It applies the documented override if the seeds report the rollback.
    """
    for job in testbed.list_all_jobs():
        testbed.workload.request_until_answered("status", job)
        testbed.workload.wait_for_progress(job)
    testbed.wait_until_repaired()
    seeds = testbed.machines[:SEED_COUNT]

    def are_jobs_complete() -> bool:
        for job in testbed.list_all_jobs():
            event = testbed.recorder.send_request("status", generator.choice(seeds).endpoint, job)
            if "rolled back or lost" in event.get("error", {}).get("message", ""):
                (find_member_directory(seeds[0].disk.directory) / "accept-data-loss").touch()
            if event.get("reply", {}).get("state") != "complete":
                return False
        return True

    invoked = testbed.history.get_time()
    try:
        yield
        testbed.workload.wait_until(are_jobs_complete, "every job is complete after the restore")
    finally:
        testbed.history.record_event("metadata_restore", invoked)
    delete_restored_jobs(testbed)


def restore_seeds(testbed: Testbed, generator: random.Random) -> None:
    seeds = testbed.machines[:SEED_COUNT]
    with record_restore(testbed, generator):
        testbed.kill_machines(seeds)
        crash_point = f"{generator.choice(IMPORT_CRASH_POINTS)}:{generator.randint(1, 4)}"
        for machine, pause_seconds in zip(
            seeds, generator.sample((0, IMPORT_PAUSE_SECONDS, None), SEED_COUNT), strict=True
        ):
            with machine.lock:
                machine.kill()
                replace_directory(get_snapshot_path(machine), machine.disk.directory / "metadata")
                machine.start("" if pause_seconds is None else crash_point, pause_seconds or 0)
