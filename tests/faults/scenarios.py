"""Fixed sequences of faults, for the promises that hold only under stated conditions."""

import contextlib
import functools
import json
import math
import random
import re
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from tests.faults.checker import COPY_COUNT_MIN, FULL_COPY_COUNT
from tests.faults.disk_faults import fail_disks_in_turn, hang_disks, remount_holders_read_only
from tests.faults.disk_scenarios import (
    corrupt_checkpoints,
    corrupt_every_disk,
    corrupt_shard_transfers,
    destroy_graph_blobs,
    destroy_segments,
    fill_all_disks,
    fill_majority_of_seed_disks,
    replace_every_disk,
)
from tests.faults.history import PHASES, Event
from tests.faults.history_scenarios import HISTORY_OPTIONS, crash_while_shortening_history
from tests.faults.injection import Injection, run_step
from tests.faults.lasting_scenarios import (
    LARGE_GRAPH_OPTIONS,
    MANY_PARTITION_OPTIONS,
    interrupt_graph_that_fits_once,
    interrupt_partitions_that_fit_once,
    outlast_absent_nodes,
    outlast_blocked_logs,
    outlast_nearly_full_disks,
    outlast_one_way_partitions,
)
from tests.faults.machine import Machine
from tests.faults.pipeline_scenarios import (
    break_input_mounts,
    cut_five_pairs,
    cut_links_between_workers,
    damage_saved_outputs,
    lose_unsynced_chunks,
    read_logs,
    replace_coordinator_during_runs,
)
from tests.faults.scenario_steps import (
    HELD_SYNC_MICROSECONDS,
    restart_machine,
    run_complete_job,
    set_sync_delay,
    start_slow_search,
    wait_for_status,
)
from tests.faults.schedule import DURATION_SECONDS, Fault, Step
from tests.faults.testbed import SCRUB_PERIOD_SECONDS, SEED_COUNT, SMALL_SEARCH_MEMORY_BYTES, Setup, Testbed

SEARCH = PHASES.index("search")
# How long a condition is kept, so that the concurrent clients test it too.
HOLD_SECONDS = 4
# No scrubber runs during a scenario that has it.
NO_SCRUB_SECONDS = 86400
OBSERVED_SEGMENT_COUNT = 10
OBSERVATION_COUNT = 20
# After 30 s a write has failed on the blocked machines, and two copies are all that it can get.
BLOCK_SECONDS_MAX = 15
LASTING_KINDS = (
    *("kill", "power_loss", "pause", "full_disk", "slow_disk", "etcd_kill", "clock_jump"),
    *("partition", "partial_partition", "one_way_partition", "metadata_partition"),
)
# Larger groups relay their packets through a grid; see docs/internals/network.md.
DIRECT_WORKER_COUNT_MAX = 16
LARGE_GROUP_OPTIONS = {"thread_count": 4, "memo_bytes": 1000}
# The heaviest start then has more slices than there are cells.
HEAVY_START_OPTIONS = {"search_memory_limit": SMALL_SEARCH_MEMORY_BYTES // 3, "send_delay_microseconds": 0}
# For the scenarios in which three machines can always take a copy.
FULL_COPY_OPTIONS = {"copy_count": FULL_COPY_COUNT}
WRITE_BEHIND_FAULTS = (
    *(("power_loss", "worker"), ("power_loss", "coordinator"), ("pause", "partition_holder")),
    *(("dead_disk", "worker"), ("full_disk", "worker"), ("partition", "partition_replicas")),
    *(("metadata_partition", "coordinator"), ("wiped_disk", "worker")),
)
RELAY_FAULT_KINDS = ("kill", "pause", "partial_partition", "connection_reset")


@contextlib.contextmanager
def require_of_interval(
    testbed: Testbed, event_type: str, job: str, machines: Sequence[Machine], **fields: object
) -> Iterator[None]:
    """Record a requirement that the checker applies to the requests to `machines` in this interval."""
    invoked = testbed.history.get_time()
    yield
    endpoints = [machine.endpoint for machine in machines]
    testbed.history.record_event(event_type, invoked, job=job, endpoints=endpoints, **fields)


def keeps_quorum(testbed: Testbed, machines: Sequence[Machine]) -> bool:
    return sum(machine.index < SEED_COUNT for machine in machines) <= SEED_COUNT // 2


def cut_off_partition(testbed: Testbed) -> None:
    """The job stalls and names what is missing. Partial results stay readable, and it resumes."""
    job, status = start_slow_search(testbed)
    replica_sets = [
        testbed.find_machines(entry["storage_nodes"] + entry["serving_nodes"])
        for entry in status["partitions"]
    ]
    partition = min(
        range(len(replica_sets)),
        key=lambda index: sum(machine.index < SEED_COUNT for machine in replica_sets[index]),
    )
    replicas = replica_sets[partition]
    assert keeps_quorum(testbed, replicas), (
        f"every partition is on a majority of the seeds: {status['partitions']}"
    )
    others = testbed.list_other_machines(replicas)
    storage_nodes = status["partitions"][partition]["storage_nodes"]
    with (
        testbed.cut_links(replicas),
        require_of_interval(
            testbed,
            "partition_outage",
            job,
            others,
            partition=partition,
            replicas=storage_nodes,
            epoch=status["epoch"],
        ),
    ):
        set_sync_delay(testbed, 0)
        wait_for_status(
            testbed,
            job,
            others[0],
            f"partition {partition} is missing",
            lambda status: partition in status["missing_partitions"],
        )
        time.sleep(HOLD_SECONDS)
        wait_for_status(testbed, job, others[0], "a stall", lambda status: status["state"] == "stalled")
        assert "recomputation_started" not in read_logs(testbed), "a timeout has started a recomputation"
        for machine in others:
            testbed.workload.request_until_answered("cycles", job, machine.endpoint)


def cut_off_segment(testbed: Testbed) -> None:
    """A read fails and names the segment. With reachable_only it returns the other ranges."""
    job = run_complete_job(testbed)
    segments = testbed.workload.request_until_answered("segments", job)["segments"]
    holders = next(
        machines
        for segment in segments
        if keeps_quorum(testbed, machines := testbed.find_machines(segment["replicas"]))
    )
    lost_ids = [
        segment["id"]
        for segment in segments
        if set(segment["replicas"]) <= {machine.id for machine in holders}
    ]
    reader = testbed.list_other_machines(holders)[0].endpoint

    def read_cycles() -> Event:
        event = testbed.recorder.send_request("cycles", reader, job)
        assert "error" in event, f"the read succeeded without the segments {lost_ids}"
        return event

    with testbed.cut_links(holders):
        testbed.workload.wait_until(
            lambda: any(blob_id in read_cycles()["error"]["message"] for blob_id in lost_ids),
            f"an error names one of {lost_ids}",
        )
        reply = testbed.workload.request_until_answered("cycles", job, reader, reachable_only="true")
        assert reply["partial"] and reply["row_count"] > 0, reply


def abandon_attempts(testbed: Testbed) -> None:
    """Segments that were synced but never committed are removed, also from a node that returns later."""
    job, _ = start_slow_search(testbed)
    coordinator, worker = testbed.find_coordinator(), testbed.machines[-1]
    known_ids = testbed.observe_disks().keys()
    with coordinator.pause_processes():
        testbed.workload.wait_until(
            lambda: testbed.observe_disks().keys() - known_ids, "a further segment is written"
        )
        testbed.kill_machines(testbed.machines)
    written_ids = {blob_id for blob_id in testbed.observe_disks() if "/segment" in blob_id}
    set_sync_delay(testbed, 0)
    for machine in testbed.list_other_machines([worker]):
        machine.start()
    testbed.workload.wait_for_progress(job)
    worker.start()
    committed_ids = {
        segment["id"] for segment in testbed.workload.request_until_answered("segments", job)["segments"]
    }
    assert written_ids - committed_ids, "the scenario left no uncommitted segment"


def replace_all_workers(testbed: Testbed) -> None:
    """Nodes join during a search, and all the original workers are decommissioned and wiped."""
    run_complete_job(testbed)
    leaving = testbed.machines[SEED_COUNT:]
    testbed.reach_progress(SEARCH)
    joined = [testbed.add_machine() for _ in leaving]
    testbed.wait_until_all_up()
    for machine in leaving:
        testbed.workload.request_until_answered("decommission", machine.id)
    testbed.wait_for_cluster(
        "the workers are decommissioned",
        lambda cluster: (
            {node["id"] for node in cluster["nodes"] if node["state"] == "decommissioned"}
            == {machine.id for machine in leaving}
        ),
    )
    for machine in leaving:
        testbed.remove_machine(machine)
    testbed.workload.wait_for_progress(testbed.submit_job())
    assert all(machine.disk.list_blob_files() for machine in joined), "a node that joined stores nothing"


def look_up_during_failures(testbed: Testbed) -> None:
    """With one machine killed, paused or cut off during a search, no lookup through another fails."""

    @contextlib.contextmanager
    def kill_machine(machine: Machine) -> Iterator[None]:
        machine.kill()
        yield
        machine.start()

    failures: list[Callable[[Machine], contextlib.AbstractContextManager[None]]] = [
        kill_machine,
        Machine.pause_processes,
        lambda machine: testbed.cut_links([machine]),
    ]
    for index, fail_machine in enumerate(failures * 2):
        job = testbed.submit_job()
        testbed.workload.wait_for_progress(job, SEARCH)
        table_holders = [
            machine
            for machine in testbed.machines
            if machine.disk.list_blob_files(f"{testbed.recorder.statuses[job]['job_id']}*+components-*")
        ]
        machine = testbed.find_coordinator() if index % 2 else table_holders[-1]
        others = testbed.list_other_machines([machine])
        with fail_machine(machine), require_of_interval(testbed, "lookups_required", job, others):
            generator = random.Random(index)
            deadline = time.monotonic() + HOLD_SECONDS
            while time.monotonic() < deadline:
                testbed.clients.look_up_components(generator, generator.choice(others).endpoint, job)
                time.sleep(0.01)
        testbed.wait_until_healthy(job)


def roll_back_with_lagging_member(testbed: Testbed) -> None:
    """One etcd member is rolled back, one lags and the current one is down, and no write is lost."""
    lagging, rolled_back, current = testbed.machines[:SEED_COUNT]
    snapshot = testbed.directory / "disks" / "snapshot"
    with rolled_back.freeze_disk():
        rolled_back.disk.save_snapshot(snapshot)
    lagging.kill()
    testbed.workload.wait_for_progress(testbed.submit_job())
    testbed.kill_machines([rolled_back, current])
    testbed.replace_disk(rolled_back, snapshot)
    rolled_back.start()
    lagging.start()
    time.sleep(2 * HOLD_SECONDS)
    current.start()


def wait_for_successor(testbed: Testbed, coordinator: Machine) -> None:
    expected_ids = {machine.id for machine in testbed.list_other_machines([coordinator])}
    testbed.wait_for_cluster(
        "all other nodes follow another coordinator",
        lambda cluster: (
            cluster["coordinator"] != coordinator.id
            and expected_ids <= {node["id"] for node in cluster["nodes"] if node["state"] == "up"}
        ),
    )


def depose_committing_coordinator(testbed: Testbed) -> None:
    """The coordinator receives results that it cannot commit, until its successor has finished the job."""
    for _ in range(3):
        job = testbed.submit_job()
        testbed.workload.wait_for_progress(job, SEARCH + 0.01)
        coordinator = testbed.find_coordinator()
        with testbed.cut_metadata_links([coordinator]):
            wait_for_successor(testbed, coordinator)
            testbed.workload.wait_for_progress(job)
        time.sleep(HOLD_SECONDS)
        # A late write for an earlier job becomes visible only once a successor has loaded it.
        for listed_job in testbed.clients.jobs:
            testbed.workload.request_until_answered("segments", listed_job)


def complete_jobs_during_faults(testbed: Testbed, target: str) -> None:
    """No fault of one machine holds a job up: each stays in force until a job is complete."""
    generator = random.Random(testbed.setup.seed)
    for kind in LASTING_KINDS:
        job = testbed.submit_job()
        testbed.workload.wait_for_progress(job, generator.choice((0, 1, 2, SEARCH, SEARCH + 0.3)))
        with Injection(testbed, Fault(kind, target, 0, 0, generator.randrange(1 << 32))).apply_fault(job):
            testbed.workload.wait_for_progress(job)
        testbed.wait_until_healthy(job)


def outlast_coordinator_faults(testbed: Testbed) -> None:
    complete_jobs_during_faults(testbed, "coordinator")


def outlast_worker_faults(testbed: Testbed) -> None:
    complete_jobs_during_faults(testbed, "worker")


def crash_during_recovery(testbed: Testbed) -> None:
    """Hits the crash points that only the recovery from another fault reaches."""
    job = run_complete_job(testbed)
    for crash_point in ("metadata.data_discarded", "metadata.admitted", "storage.before_copy_finish"):
        machine = testbed.machines[-1 if crash_point.startswith("storage") else 0]
        machine.kill()
        if crash_point == "metadata.data_discarded":
            for path in machine.disk.directory.glob("metadata/**/*.wal"):
                path.write_bytes(random.Random(0).randbytes(4096))
        else:
            testbed.replace_disk(machine)
        machine.start(crash_point)
        testbed.wait_for_crash(crash_point)
        testbed.wait_until_healthy(job)
        testbed.wait_until_repaired()


def observe_slow_commits(testbed: Testbed) -> None:
    """Scan the disks after each commit. A hedged write can still hide a missing copy."""
    job = testbed.reach_progress(SEARCH)
    set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)

    def observe_segments() -> bool:
        reply = testbed.workload.request_until_answered("segments", job)
        testbed.workload.request_until_answered("status", job)
        testbed.observe_disks()
        return len(reply["segments"]) >= OBSERVED_SEGMENT_COUNT or not reply["partial"]

    testbed.workload.wait_until(observe_segments, f"{OBSERVED_SEGMENT_COUNT} segments are committed")
    set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
    testbed.workload.wait_for_progress(job)
    testbed.wait_until_repaired()


def block_further_copies(testbed: Testbed, disk_count: int, block_seconds_max: float) -> None:
    """Only `disk_count` disks store segments, so neither a hedged write nor a repair can add a copy."""
    blocked, storing = testbed.machines[:-disk_count], testbed.machines[-disk_count:]
    for machine in blocked:
        machine.configure_shim(blocks_segments=True)
    job = testbed.submit_job()
    job_id = testbed.workload.request_until_answered("status", job)["job_id"]
    pattern = f"{job_id}+*+segment*.blob"

    def list_common_segments() -> set[str]:
        names = [{path.name for path in machine.disk.list_blob_files(pattern)} for machine in storing]
        return set.intersection(*names)

    testbed.workload.wait_until(list_common_segments, f"{disk_count} machines store a segment of {job}")
    # A status waits for the metadata store as a commit does, so this interval grows with the load.
    end_time = time.monotonic() + block_seconds_max
    for _ in range(OBSERVATION_COUNT):
        time.sleep(HOLD_SECONDS / OBSERVATION_COUNT)
        testbed.workload.request_until_answered("status", job)
        testbed.observe_disks()
        if time.monotonic() > end_time:
            break
    for machine in blocked:
        assert not machine.disk.list_blob_files(pattern), f"the shim let {machine.id} store a segment"
    for machine in blocked:
        machine.configure_shim(blocks_segments=False)


def block_second_copies(testbed: Testbed) -> None:
    """No timeout allows a commit with one copy, so every observation takes place."""
    block_further_copies(testbed, COPY_COUNT_MIN - 1, math.inf)


def block_third_copies(testbed: Testbed) -> None:
    block_further_copies(testbed, FULL_COPY_COUNT - 1, BLOCK_SECONDS_MAX)


def count_copies_at_commit(testbed: Testbed) -> None:
    """Blocking stops each worker at the job's first segment, so another job covers the later segments."""
    observe_slow_commits(testbed)
    block_third_copies(testbed)


def interrupt_large_groups(testbed: Testbed) -> None:
    """In each phase, a node fails that relays packets between other workers."""
    generator = random.Random(testbed.setup.seed)
    for kind in RELAY_FAULT_KINDS:
        for progress in (0, 1, 2, SEARCH + 0.1):
            fault = Fault(kind, "worker", generator.uniform(0, 0.1), 1, generator.randrange(1 << 32))
            run_step(testbed, Step(progress, (fault,)))
            testbed.wait_until_all_up()
    logs = read_logs(testbed)
    worker_counts = [int(count) for count in re.findall(r"attempt_started .* worker_count=(\d+)", logs)]
    assert max(worker_counts) > DIRECT_WORKER_COUNT_MAX, worker_counts


def cut_pairs_during_scc(testbed: Testbed) -> None:
    """The SCC phase relays around two cut links, and ends in its first attempt."""
    first, *others = testbed.machines[SEED_COUNT:]
    job = testbed.submit_job(scc_gather_limit=0)
    wait_for_status(testbed, job, first, "the SCC phase starts", lambda status: status["phase"] != "ingest")
    # Each of the phase's checkpoints now holds it up, until the links are cut.
    set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)
    with testbed.cut_links([first], other_side=others):
        set_sync_delay(testbed, 0)
        wait_for_status(
            testbed, job, first, "the SCC phase ends", lambda status: status["phase"] not in ("ingest", "scc")
        )
    logs = read_logs(testbed)
    assert logs.count(f"attempt_started job={job} phase=scc") == 1
    assert "link_relayed" in logs


def resume_scc_from_checkpoints(testbed: Testbed) -> None:
    """A worker crashes with a checkpoint half written, and with one complete. Each job restores one."""
    for restore_count, crash_point in enumerate(("scc.before_manifest:2", "scc.after_manifest:2"), 1):
        restart_machine(testbed, testbed.machines[-1], crash_point)
        testbed.workload.wait_for_progress(testbed.submit_job(scc_gather_limit=0))
        testbed.wait_for_crash(crash_point)
        assert read_logs(testbed).count("scc_checkpoint_restored") >= restore_count, (
            f"no checkpoint was restored after {crash_point}"
        )


def interrupt_heavy_starts(testbed: Testbed) -> None:
    """Nodes fail while the heaviest start is committed in part, and after dfs has spilled messages."""
    is_join = testbed.setup.strategy == "join"

    def configure_shims(**changes: int) -> None:
        for machine in testbed.machines:
            machine.configure_shim(**changes)

    def is_partly_committed() -> bool:
        request_nanoseconds = time.monotonic_ns()
        target = f"/v1/jobs/{testbed.clients.jobs[-1]}"
        status = json.loads(testbed.recorder.fetch_response(testbed.endpoints[0], "GET", target, None)[1])
        if not status.get("estimate"):
            return False
        assert all(first > 0 for first, _ in status["finished_ranges"]), f"rank 0 is finished: {status}"
        heaviest = status["estimate"]["heaviest_accounts"][0]
        spilled_bytes = status["phase_costs"]["search"]["spilled_bytes"]
        if heaviest["committed_cycle_count"] and (is_join or spilled_bytes):
            return True
        # The search advances by one round of segments per status, however slow the replies are.
        configure_shims(segment_release_nanoseconds=request_nanoseconds)
        return False

    generator = random.Random(testbed.setup.seed)
    for kind, target in (
        ("kill", "partition_holder" if is_join else "cell_leader"),
        ("power_loss", "coordinator"),
    ):
        configure_shims(blocks_segments=True)
        job = testbed.reach_progress(PHASES.index("partition"))
        set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)
        testbed.workload.wait_until(is_partly_committed, "rank 0 is committed in part, after a spill")
        set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
        fault = Fault(kind, target, 0, 1, generator.randrange(1 << 32))
        with Injection(testbed, fault).apply_fault(job):
            configure_shims(blocks_segments=False)
            time.sleep(fault.duration_seconds)
        testbed.wait_until_healthy(job)
        testbed.workload.wait_for_progress(job)


def interrupt_syncing_attempts(testbed: Testbed) -> None:
    """Workers are released before their segments are synced, which commits nothing and loses nothing."""
    crash_point = "cluster.after_worker_release"
    restart_machine(testbed, testbed.machines[-1], crash_point)
    testbed.workload.wait_for_progress(testbed.submit_job())
    testbed.wait_for_crash(crash_point)
    testbed.wait_until_all_up()

    block_third_copies(testbed)
    coordinator = testbed.find_coordinator()
    testbed.kill_machines([coordinator])
    coordinator.start()


def interrupt_write_behind(testbed: Testbed) -> None:
    """Each fault hits a search whose workers have run ahead, while no segment can be synced."""
    generator = random.Random(testbed.setup.seed)

    def have_workers_run_ahead() -> bool:
        unsynced_count = sum(len(machine.disk.list_blob_files("*.tmp")) for machine in testbed.machines)
        return unsynced_count > FULL_COPY_COUNT * len(testbed.machines)

    for kind, target in WRITE_BEHIND_FAULTS:
        fault = Fault(kind, target, 0, 0, generator.randrange(1 << 32))
        duration_seconds = generator.choice(DURATION_SECONDS)
        for machine in testbed.machines:
            machine.configure_shim(blocks_segments=True)
        job = testbed.submit_job()
        testbed.workload.wait_for_progress(job, SEARCH)
        testbed.workload.wait_until(have_workers_run_ahead, "there are more unsynced segments than workers")
        with Injection(testbed, fault).apply_fault(job):
            for machine in testbed.machines:
                machine.configure_shim(blocks_segments=False)
            time.sleep(duration_seconds)
        testbed.workload.wait_for_progress(job)
        testbed.wait_until_healthy(job)


def inject_no_fault(testbed: Testbed) -> None:
    testbed.submit_job()


def run_in_two_phases(run: Callable[[Testbed], None], testbed: Testbed) -> None:
    run(testbed)
    assert "cut_index_built" in read_logs(testbed), "no cell has run the crossing phase"


Scenario = tuple[Callable[[Testbed], None], Setup]

# Their faults must hit a running search. With write-behind, the search of so small a graph ends at once.
PACED_RUNS = (
    *(cut_off_partition, abandon_attempts, replace_all_workers, look_up_during_failures),
    *(depose_committing_coordinator, outlast_coordinator_faults, outlast_worker_faults),
    *(count_copies_at_commit, interrupt_large_groups, interrupt_heavy_starts, fill_all_disks),
    *(destroy_graph_blobs, destroy_segments, hang_disks, outlast_one_way_partitions, outlast_blocked_logs),
    *(outlast_nearly_full_disks, outlast_absent_nodes, interrupt_partitions_that_fit_once),
)


def pace_search(run: Callable[[Testbed], None], setup: Setup) -> Setup:
    return replace(setup, syncing_attempt_count=0) if run in PACED_RUNS else setup


SCENARIOS: dict[str, Scenario] = {
    f"{run.__name__}-{strategy}": (
        run,
        pace_search(
            run,
            Setup(1000 + 2 * index + (strategy == "dfs"), strategy, node_count, partition_count, **options),
        ),
    )
    for index, (run, strategies, node_count, partition_count, options) in enumerate(
        [
            (cut_off_partition, ("join", "dfs"), 8, 4, {"dead_timeout_seconds": HOLD_SECONDS // 2}),
            (cut_off_segment, ("join",), 8, 4, FULL_COPY_OPTIONS),
            (fill_all_disks, ("join", "dfs"), 5, 2, {}),
            (replace_every_disk, ("join",), 5, 2, {"scrub_period_seconds": NO_SCRUB_SECONDS}),
            (corrupt_every_disk, ("join",), 5, 2, {"scrub_period_seconds": 2}),
            (abandon_attempts, ("join",), 6, 3, {}),
            (replace_all_workers, ("join", "dfs"), 5, 2, {}),
            (look_up_during_failures, ("join",), 6, 3, FULL_COPY_OPTIONS),
            (roll_back_with_lagging_member, ("join",), 5, 2, {}),
            (depose_committing_coordinator, ("join",), 5, 2, {}),
            (outlast_coordinator_faults, ("join", "dfs"), 6, 2, {}),
            (outlast_worker_faults, ("join", "dfs"), 6, 3, {}),
            (crash_during_recovery, ("join",), 4, 2, {}),
            (inject_no_fault, ("join", "dfs"), 6, 3, FULL_COPY_OPTIONS),
            (count_copies_at_commit, ("join",), 6, 3, FULL_COPY_OPTIONS),
            (fill_majority_of_seed_disks, ("join",), 4, 2, {}),
            (destroy_graph_blobs, ("join", "dfs"), 5, 2, {}),
            (corrupt_checkpoints, ("join",), 5, 2, {"scrub_period_seconds": NO_SCRUB_SECONDS}),
            (interrupt_large_groups, ("join", "dfs"), 6, DIRECT_WORKER_COUNT_MAX + 2, LARGE_GROUP_OPTIONS),
            (fail_disks_in_turn, ("join",), 6, 2, {}),
            (remount_holders_read_only, ("join",), 8, 2, {}),
            (hang_disks, ("join", "dfs"), 6, 2, {}),
            (lose_unsynced_chunks, ("join",), 5, 2, {}),
            (replace_coordinator_during_runs, ("join",), 5, 2, {}),
            (cut_links_between_workers, ("join",), 6, 2, {}),
            (break_input_mounts, ("join",), 6, 2, {}),
            (cut_pairs_during_scc, ("join",), 6, 2, {}),
            (interrupt_heavy_starts, ("join", "dfs"), 6, 3, HEAVY_START_OPTIONS),
            (cut_five_pairs, ("join", "dfs"), 7, 3, {}),
            (damage_saved_outputs, ("join",), 6, 2, {}),
            (resume_scc_from_checkpoints, ("join",), 5, 2, {}),
            (crash_while_shortening_history, ("join",), 5, 2, HISTORY_OPTIONS),
            (outlast_one_way_partitions, ("join",), 6, 2, {}),
            (outlast_blocked_logs, ("join",), 5, 2, {}),
            (outlast_nearly_full_disks, ("join", "dfs"), 6, 2, {}),
            (outlast_absent_nodes, ("join", "dfs"), 7, 3, {}),
            (interrupt_partitions_that_fit_once, ("dfs",), 5, 10, MANY_PARTITION_OPTIONS),
            (interrupt_graph_that_fits_once, ("join", "dfs"), 4, 2, LARGE_GRAPH_OPTIONS),
            (destroy_segments, ("join", "dfs"), 5, 2, {}),
            (
                interrupt_syncing_attempts,
                ("join", "dfs"),
                6,
                3,
                FULL_COPY_OPTIONS,
            ),
            (block_second_copies, ("join",), 6, 3, {}),
            (interrupt_write_behind, ("join", "dfs"), 6, 3, {}),
        ]
    )
    for strategy in strategies
}
SCENARIOS |= {
    f"{run.__name__}-time-ordered": (
        run,
        pace_search(
            run,
            Setup(
                2000 + index,
                "join",
                node_count,
                partition_count,
                scrub_period_seconds=scrub_period_seconds,
                is_time_ordered=True,
            ),
        ),
    )
    for index, (run, node_count, partition_count, scrub_period_seconds) in enumerate(
        [
            (cut_off_partition, 8, 4, SCRUB_PERIOD_SECONDS),
            (destroy_graph_blobs, 5, 2, SCRUB_PERIOD_SECONDS),
            (corrupt_shard_transfers, 5, 2, NO_SCRUB_SECONDS),
            (lose_unsynced_chunks, 5, 2, SCRUB_PERIOD_SECONDS),
            (replace_coordinator_during_runs, 5, 2, SCRUB_PERIOD_SECONDS),
        ]
    )
}
SCENARIOS |= {
    f"{run.__name__}-two-phases": (
        functools.partial(run_in_two_phases, run),
        Setup(
            4000 + index,
            "dfs",
            node_count,
            4,
            syncing_attempt_count=0,
            memo_bytes=0,
            search_memory_limit=memory_limit,
            range_count=8 if memory_limit else Setup.range_count,
            has_communities=True,
        ),
    )
    for index, (run, node_count, memory_limit) in enumerate(
        [
            (outlast_worker_faults, 6, SMALL_SEARCH_MEMORY_BYTES),
            (outlast_coordinator_faults, 6, 0),
            (cut_off_partition, 8, 0),
            (destroy_segments, 5, 0),
        ]
    )
}
