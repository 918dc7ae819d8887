"""Disks that fail or hang under a running node: the injector and its scenarios."""

import contextlib
import enum
import signal
from collections.abc import Iterator, Sequence

from tests.faults.checker import FULL_COPY_COUNT
from tests.faults.machine import Machine
from tests.faults.scenario_steps import run_complete_job, set_sync_delay, start_slow_search
from tests.faults.testbed import SEED_COUNT, Testbed
from tests.harness import processes


class DiskFault(enum.IntEnum):
    """`enum DiskFault` of shim.c."""

    NONE = 0
    DEAD = 1  # every access fails with EIO
    READ_ONLY = 2  # every write fails with EROFS
    HUNG = 3  # every access blocks
    # These apply to the input files instead of the data disk.
    HUNG_INPUT = 4
    MISSING_INPUT = 5


@contextlib.contextmanager
def break_disks(machines: Sequence[Machine], fault: DiskFault) -> Iterator[None]:
    """The data stays intact. The shim does not apply to etcd, so a seed's member is paused instead."""
    members = [process for machine in machines for process in machine.list_processes()[1:]]
    processes.send_signal(members, signal.SIGSTOP)
    for machine in machines:
        machine.configure_shim(disk_fault=fault)
    try:
        yield
    finally:
        for machine in machines:
            machine.configure_shim(disk_fault=DiskFault.NONE)
        processes.send_signal(members, signal.SIGCONT)


def wait_until_reported(testbed: Testbed, machines: Sequence[Machine], cause: str) -> None:
    expected_ids = {machine.id for machine in machines}
    testbed.wait_for_cluster(
        f"{expected_ids} are down with the cause {cause!r}",
        lambda cluster: (
            expected_ids
            <= {
                node["id"]
                for node in cluster["nodes"]
                if node["state"] == "down" and cause in (node["disk_fault"] or "")
            }
        ),
    )


def wait_until_copied(testbed: Testbed, broken: Sequence[Machine]) -> None:
    """Once the cluster reports no missing copy, the other disks must have every copy of every segment."""
    testbed.wait_for_cluster(
        "no blob lacks a copy", lambda cluster: cluster["under_replicated_blob_count"] == 0
    )
    broken_ids = {machine.id for machine in broken}
    copies = testbed.observe_disks()
    for job in testbed.clients.jobs:
        for segment in testbed.workload.request_until_answered("segments", job)["segments"]:
            holders = copies[segment["id"]].keys() - broken_ids
            assert len(holders) >= FULL_COPY_COUNT, f"only {holders} have a readable copy of {segment['id']}"


def fail_disks_in_turn(testbed: Testbed) -> None:
    """Every worker's file system dies, each as soon as the cluster reports that it tolerates another loss."""
    job = run_complete_job(testbed)
    set_sync_delay(testbed, 0)
    workers = testbed.machines[SEED_COUNT:]
    with contextlib.ExitStack() as faults:
        for count, machine in enumerate(workers, 1):
            faults.enter_context(break_disks([machine], DiskFault.DEAD))
            wait_until_reported(testbed, [machine], "Input/output error")
            wait_until_copied(testbed, workers[:count])
        testbed.workload.read_results(job)
        testbed.workload.wait_for_progress(testbed.submit_job())


def remount_holders_read_only(testbed: Testbed) -> None:
    """All workers' disks become read-only at once. Repair reads the blobs that no seed has from them."""
    job = run_complete_job(testbed)
    set_sync_delay(testbed, 0)
    workers = testbed.machines[SEED_COUNT:]
    worker_ids = {machine.id for machine in workers}
    assert any(nodes.keys() <= worker_ids for nodes in testbed.observe_disks().values()), (
        "the seeds have every blob"
    )
    with break_disks(workers, DiskFault.READ_ONLY):
        wait_until_reported(testbed, workers, "Read-only file system")
        wait_until_copied(testbed, workers)
        testbed.workload.read_results(job)


def hang_disks(testbed: Testbed) -> None:
    """A worker's disk hangs before a job, and the coordinator's in a search. Both jobs complete meanwhile."""
    worker = testbed.machines[-1]
    with break_disks([worker], DiskFault.HUNG):
        testbed.workload.wait_for_progress(testbed.submit_job())
        wait_until_reported(testbed, [worker], "hangs")
    testbed.wait_until_all_up()

    job, _ = start_slow_search(testbed)
    coordinator = testbed.find_coordinator()
    with break_disks([coordinator], DiskFault.HUNG):
        set_sync_delay(testbed, 0)
        testbed.workload.wait_for_progress(job)
        wait_until_reported(testbed, [coordinator], "hangs")
        wait_until_copied(testbed, [coordinator])
