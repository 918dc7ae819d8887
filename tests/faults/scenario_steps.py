"""Steps that several scenarios share."""

from collections.abc import Callable
from typing import Any

from tests.faults.history import PHASES
from tests.faults.machine import Machine
from tests.faults.testbed import Testbed

# Holds the search back while a scenario sets up its fault.
HELD_SYNC_MICROSECONDS = 1_000_000


def wait_for_status(
    testbed: Testbed, job: str, machine: Machine, description: str, is_reached: Callable[[Any], object]
) -> Any:
    def get_matching_status() -> Any:
        status = testbed.workload.request_until_answered("status", job, machine.endpoint)
        assert status["partial"], f"{job} is complete, expected: {description}"
        return is_reached(status) and status

    return testbed.workload.wait_until(get_matching_status, description)


def set_sync_delay(testbed: Testbed, microseconds: int) -> None:
    for machine in testbed.machines:
        machine.configure_shim(sync_delay_microseconds=microseconds)


def restart_machine(testbed: Testbed, machine: Machine, crash_point: str = "") -> int:
    """Return the new process ID once the coordinator counts the node as up."""
    machine.kill()
    machine.start(crash_point)
    pid: int = machine.list_processes()[0].pid
    testbed.wait_for_cluster(
        f"{machine.id} has restarted",
        lambda cluster: any(node["pid"] == pid and node["state"] == "up" for node in cluster["nodes"]),
    )
    return pid


def start_slow_search(testbed: Testbed) -> tuple[str, Any]:
    """Return a job that has finished a range with cycles, but is far from complete, and its status."""
    # The clients may see the partition phase so late that an unhindered search would have ended.
    for machine in testbed.machines:
        machine.configure_shim(blocks_segments=True)
    job = testbed.submit_job()
    testbed.workload.wait_for_progress(job, PHASES.index("partition"))
    for machine in testbed.machines:
        machine.configure_shim(sync_delay_microseconds=HELD_SYNC_MICROSECONDS, blocks_segments=False)
    return job, wait_for_status(
        testbed, job, testbed.machines[0], "a range is finished", lambda status: status["cycle_count"]
    )


def run_complete_job(testbed: Testbed) -> str:
    job = testbed.submit_job()
    testbed.workload.wait_for_progress(job)
    testbed.wait_until_repaired()
    testbed.workload.read_results(job)
    return job
