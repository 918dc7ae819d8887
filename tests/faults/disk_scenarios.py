"""The scenarios in which disks are full or lose data."""

import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

from tests.faults.disk import flip_bit
from tests.faults.history import PHASES
from tests.faults.scenario_steps import (
    HELD_SYNC_MICROSECONDS,
    run_complete_job,
    set_sync_delay,
    start_slow_search,
    wait_for_status,
)
from tests.faults.testbed import SEED_COUNT, Testbed

# More than the three unexplained exits after which a member's data counts as damaged.
ETCD_EXIT_COUNT = 4


def fill_all_disks(testbed: Testbed) -> None:
    """The job stalls with the cause, and resumes when there is space. An earlier job stays readable."""
    earlier_job = run_complete_job(testbed)
    # A node must also start with a full disk, to serve what it holds.
    restarted = testbed.machines[-1]
    restarted.kill()
    restarted.disk.set_free_bytes(0)
    restarted.start()
    testbed.workload.read_results(earlier_job)
    restarted.disk.set_free_bytes(None)

    job, _ = start_slow_search(testbed)
    for machine in testbed.machines:
        machine.disk.set_free_bytes(100 << 20 if machine.index < SEED_COUNT else 0)
    set_sync_delay(testbed, 0)
    status = wait_for_status(
        testbed,
        job,
        testbed.machines[0],
        "the job stalls",
        lambda status: status["error_code"] == "disk_full",
    )
    assert status["state"] == "stalled", status
    testbed.workload.read_results(earlier_job)
    testbed.workload.request_until_answered("cycles", job)
    for machine in testbed.machines:
        machine.disk.set_free_bytes(None)


def fill_majority_of_seed_disks(testbed: Testbed) -> None:
    """etcd keeps exiting on two full disks, to which it cannot log the cause. That is no damage."""
    job = run_complete_job(testbed)
    seeds = testbed.machines[: SEED_COUNT // 2 + 1]

    def keep_disks_full() -> bool:
        for machine in seeds:
            # A restarted etcd frees some space, by deleting its preallocated files.
            machine.disk.set_free_bytes(0)
            machine.disk.fill_last_blocks("metadata/*/etcd.log")
        logs = [machine.read_process_log() for machine in seeds]
        assert not any("log=damaged" in log for log in logs), "a seed reported its intact data as damaged"
        # Without a quorum, the comparison of the logs need not restart both members.
        exit_counts = [log.count("metadata.member_exited") for log in logs]
        return min(exit_counts) > 0 and max(exit_counts) >= ETCD_EXIT_COUNT

    testbed.workload.wait_until(keep_disks_full, f"both etcd members exit, one {ETCD_EXIT_COUNT} times", 0.5)
    for machine in seeds:
        machine.disk.set_free_bytes(None)
    testbed.wait_until_healthy(job)


def replace_every_disk(testbed: Testbed) -> None:
    """No original copy of anything survives, in the blob stores or in etcd, so only repair keeps the job."""
    job = run_complete_job(testbed)
    set_sync_delay(testbed, 0)
    for machine in testbed.machines:
        testbed.replace_disk(machine)
        machine.start()
        testbed.wait_until_healthy(job)
        testbed.wait_until_repaired()


def corrupt_every_disk(testbed: Testbed) -> None:
    """No client reads the job meanwhile, so only the scrubber can find the flipped bits."""
    run_complete_job(testbed)
    set_sync_delay(testbed, 0)
    testbed.clients.stop_threads()
    for machine in testbed.machines[-3:]:
        expected = testbed.observe_disks()
        testbed.flip_blob_bits(machine, random.Random(machine.index))

        def is_restored(expected: dict[str, dict[str, str]] = expected) -> bool:
            copies = testbed.observe_disks()
            return all(
                len(copies.get(blob_id, ())) >= min(len(nodes), 3) for blob_id, nodes in expected.items()
            )

        testbed.workload.wait_until(is_restored, f"the copies on {machine.id} are replaced", 0.5)
    testbed.clients.start_threads()


def require_recomputation(testbed: Testbed, job: str) -> None:
    set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
    testbed.workload.wait_for_progress(job)
    logs = "".join(machine.log_path.read_text() for machine in testbed.machines)
    assert f"job_checkpoint_replaced job={job} " in logs, f"{job} is complete without a recomputation"


def list_job_files(testbed: Testbed, job: str, blob_name: str) -> list[Path]:
    pattern = f"{testbed.recorder.statuses[job]['job_id']}*[+.]{blob_name}.blob"
    paths = [path for machine in testbed.machines for path in machine.disk.list_blob_files(pattern)]
    assert paths, f"no disk has {pattern}"
    return paths


@contextlib.contextmanager
def stop_cluster(testbed: Testbed, crash_point: str = "") -> Iterator[None]:
    testbed.kill_machines(testbed.machines)
    yield
    for machine in testbed.machines:
        machine.start(crash_point)


def destroy_graph_blobs(testbed: Testbed) -> None:
    """In a search, a shard of the component table vanishes under running nodes, and a piece in an outage."""
    job, _ = start_slow_search(testbed)
    for path in list_job_files(testbed, job, "components-0"):
        path.unlink()
    wait_for_status(
        testbed,
        job,
        testbed.machines[0],
        "a lookup finds the loss",
        lambda status: "destroyed" in (status["reason"] or ""),
    )
    require_recomputation(testbed, job)

    job, _ = start_slow_search(testbed)
    crash_point = "cluster.after_checkpoint_replacement"
    with stop_cluster(testbed, crash_point):
        for path in list_job_files(testbed, job, "piece-0"):
            path.unlink()
    require_recomputation(testbed, job)
    testbed.wait_for_crash(crash_point)


def destroy_segments(testbed: Testbed) -> None:
    """A segment vanishes in the search and one after it, and a coordinator crashes at each replacement."""
    job, _ = start_slow_search(testbed)
    for crash_point in ("cluster.before_range_replacement", "cluster.after_range_replacement"):
        segment = testbed.workload.request_until_answered("segments", job)["segments"][0]
        with stop_cluster(testbed, crash_point):
            testbed.destroy_segment(segment)
        set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
        testbed.wait_for_crash(crash_point)
        testbed.workload.wait_for_progress(job)
        superseded_segments = testbed.workload.request_until_answered("segments", job)["superseded_segments"]
        assert segment["id"] in [item["id"] for item in superseded_segments]
        testbed.workload.read_results(job)


def corrupt_blob(testbed: Testbed, phase: str, name: str) -> None:
    """All copies of a blob that the running phase reads have the same bit flipped. Only a read finds that."""
    set_sync_delay(testbed, HELD_SYNC_MICROSECONDS)
    job = testbed.submit_job()
    testbed.workload.wait_for_progress(job, PHASES.index(phase))
    with stop_cluster(testbed):
        for path in list_job_files(testbed, job, name):
            flip_bit(path, random.Random(0))
    require_recomputation(testbed, job)


def corrupt_checkpoints(testbed: Testbed) -> None:
    for phase, name in (("scc", "in-edges-0"), ("partition", "accounts-1"), ("partition", "component-ids-0")):
        corrupt_blob(testbed, phase, name)


def corrupt_shard_transfers(testbed: Testbed) -> None:
    corrupt_blob(testbed, "partition", "transfers-1")
