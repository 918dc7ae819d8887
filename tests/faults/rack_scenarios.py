"""Several of 40 machines lose their disks at once, in each phase and just after it. No operator acts."""

import itertools
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from tests.faults.history import PHASES
from tests.faults.machine import Machine
from tests.faults.pipeline_scenarios import read_logs
from tests.faults.scenario_steps import (
    HELD_SYNC_MICROSECONDS,
    run_complete_job,
    set_sync_delay,
    start_slow_search,
)
from tests.faults.scenarios import Scenario, keeps_quorum
from tests.faults.testbed import RANGE_COUNT, SEED_COUNT, Setup, Testbed

NODE_COUNT = 40
# Each partition then has three replicas.
PARTITION_COUNT = NODE_COUNT // 3
CONSECUTIVE_WORKER_COUNT = 4
ZONE_COUNT = 3
TERMINATED_WORKER_COUNT = 4
# The search of restart_holders then outlasts the hedged writes of its first segments.
SEARCH_RANGE_COUNT = 10 * NODE_COUNT


def start_job_in_phase(testbed: Testbed, phase: str) -> str:
    """Slow disks keep the job in `phase`, until the caller resets their delay."""
    if phase == "search":
        return start_slow_search(testbed)[0]
    if phase != "done":
        set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)
    job = testbed.submit_job()
    testbed.workload.wait_for_progress(job, PHASES.index(phase))
    return job


def record_fault(testbed: Testbed, job: str, machines: Sequence[Machine], kind: str) -> None:
    phase = PHASES[int(testbed.workload.get_job_progress(job))]
    node_ids = [machine.id for machine in machines]
    testbed.history.record_event("fault", kind=kind, target="machines", phase=phase, nodes=node_ids)


def destroy_machines(testbed: Testbed, job: str, machines: Sequence[Machine], kind: str) -> None:
    """Kill them at once and empty their disks. The checker exempts the segments that had no other copy."""
    testbed.kill_machines(machines)
    node_ids = {machine.id for machine in machines}
    record_fault(testbed, job, machines, kind)
    if kind == "restart_holders":
        for blob_id, hashes in testbed.observe_disks().items():
            if "/segment" in blob_id and hashes.keys() <= node_ids:
                testbed.destroy_segment({"id": blob_id, "size": int(max(hashes.values()).split(":")[0])})
    for machine in machines:
        testbed.replace_disk(machine)
    set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)


def select_worst_group(testbed: Testbed, groups: Sequence[Sequence[Machine]]) -> Sequence[Machine]:
    """Return the group whose loss leaves the most blobs without a copy, or else with one."""
    holder_sets = [set(hashes) for hashes in testbed.observe_disks().values()]

    def count_remaining_copies(group: Sequence[Machine]) -> tuple[int, int]:
        node_ids = {machine.id for machine in group}
        counts = Counter(len(holders - node_ids) for holders in holder_sets)
        return counts[0], counts[1]

    return max(groups, key=count_remaining_copies)


def select_seed_and_worker(testbed: Testbed) -> Sequence[Machine]:
    coordinator = testbed.find_coordinator()
    return select_worst_group(testbed, [(coordinator, worker) for worker in testbed.machines[SEED_COUNT:]])


def select_consecutive_workers(testbed: Testbed) -> Sequence[Machine]:
    first_indexes = range(SEED_COUNT, NODE_COUNT - CONSECUTIVE_WORKER_COUNT + 1)
    groups = [testbed.machines[first : first + CONSECUTIVE_WORKER_COUNT] for first in first_indexes]
    return select_worst_group(testbed, groups)


def select_zone(testbed: Testbed) -> Sequence[Machine]:
    return testbed.machines[testbed.find_coordinator().index % ZONE_COUNT :: ZONE_COUNT]


def require_reads(testbed: Testbed, job: str, machines: Sequence[Machine]) -> None:
    """Whatever `job` has committed is readable at the first attempt."""
    phase_index = int(testbed.workload.get_job_progress(job))
    event_types = ["components"] if phase_index > PHASES.index("scc") else []
    event_types += ["ranks", "cycles", "verify"] if phase_index >= PHASES.index("search") else []
    for event_type, machine in zip(event_types, reversed(machines), strict=False):
        event = testbed.recorder.send_request(event_type, machine.endpoint, job)
        assert "reply" in event, f"{event_type} of {job} failed through {machine.id}: {event['error']}"


def outlast_destruction(
    testbed: Testbed, phase: str, kind: str, select_machines: Callable[[Testbed], Sequence[Machine]]
) -> None:
    job = start_job_in_phase(testbed, phase)
    machines = select_machines(testbed)
    destroy_machines(testbed, job, machines, kind)
    finish_without_machines(testbed, job, machines)


def finish_without_machines(testbed: Testbed, job: str, machines: Sequence[Machine]) -> None:
    """They return only after the job is complete and verified."""
    survivors = testbed.list_other_machines(machines)
    expected_ids = {machine.id for machine in survivors}
    testbed.wait_for_cluster(
        "exactly the survivors are up",
        lambda cluster: {node["id"] for node in cluster["nodes"] if node["state"] != "down"} == expected_ids,
    )
    require_reads(testbed, job, survivors)
    testbed.workload.wait_for_progress(job)
    require_reads(testbed, job, survivors)
    for machine in machines:
        machine.start()
    testbed.wait_until_healthy(job)


def restart_holders(testbed: Testbed, phase: str) -> None:
    """Before its search a job has no segment, so the segment is then one of an earlier job."""
    earlier_job = run_complete_job(testbed) if PHASES.index(phase) < PHASES.index("search") else None
    job = start_job_in_phase(testbed, phase)

    def list_segments(key: str) -> list[Any]:
        return list(testbed.workload.request_until_answered("segments", earlier_job or job)[key])

    segments = list_segments("segments")
    # A hedged write can add a holder after the commit.
    paths = [path for machine in testbed.machines for path in machine.disk.list_blob_files("*.tmp")]
    testbed.workload.wait_until(lambda: not any(map(Path.exists, paths)), "the running writes have ended")
    copies = testbed.observe_disks()
    segment_id, holders = next(
        (segment["id"], holders)
        for segment in segments
        if keeps_quorum(testbed, holders := testbed.find_machines(list(copies[segment["id"]])))
    )
    destroy_machines(testbed, job, holders, "restart_holders")
    for machine in holders:
        machine.start()
    testbed.workload.wait_for_progress(job)
    testbed.workload.wait_until(
        lambda: any(segment["id"] == segment_id for segment in list_segments("superseded_segments")),
        f"{segment_id} is replaced",
    )
    testbed.wait_until_healthy(job)
    for listed_job in testbed.clients.jobs:
        testbed.workload.read_results(listed_job)


def terminate_workers(testbed: Testbed, phase: str) -> None:
    """The holders of the most blobs get SIGTERM, and lose their disks when they have exited."""
    job = start_job_in_phase(testbed, phase)
    groups = list(itertools.combinations(testbed.machines[SEED_COUNT:], TERMINATED_WORKER_COUNT))
    machines = select_worst_group(testbed, groups)
    record_fault(testbed, job, machines, "terminate_workers")
    with ThreadPoolExecutor(len(machines)) as executor:
        exits = executor.map(Machine.terminate, machines)
        set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
        list(exits)
    for machine in machines:
        testbed.replace_disk(machine)
    finish_without_machines(testbed, job, machines)
    assert "recomputation_started" not in read_logs(testbed), "the drain has lost a committed blob"


SELECTORS = {
    "destroy_seed_and_worker": select_seed_and_worker,
    "destroy_consecutive_workers": select_consecutive_workers,
    "destroy_zone": select_zone,
}

RACK_SCENARIOS: dict[str, Scenario] = {
    f"{kind}-in-{phase}": (
        partial(outlast_destruction, phase=phase, kind=kind, select_machines=SELECTORS[kind])
        if kind in SELECTORS
        else partial(restart_holders, phase=phase),
        Setup(
            3000 + index,
            ("join", "dfs")[index % 2],
            NODE_COUNT,
            PARTITION_COUNT,
            syncing_attempt_count=0 if phase == "search" else None,
            range_count=SEARCH_RANGE_COUNT if (kind, phase) == ("restart_holders", "search") else RANGE_COUNT,
            zone_count=ZONE_COUNT if kind == "destroy_zone" else 0,
        ),
    )
    for index, (kind, phase) in enumerate(itertools.product([*SELECTORS, "restart_holders"], PHASES))
}
RACK_SCENARIOS |= {
    f"terminate_workers-in-{phase}": (
        partial(terminate_workers, phase=phase),
        Setup(
            3100 + index,
            ("join", "dfs")[index % 2],
            node_count=9,
            partition_count=3,
            syncing_attempt_count=0 if phase == "search" else None,
        ),
    )
    for index, phase in enumerate(PHASES)
}
