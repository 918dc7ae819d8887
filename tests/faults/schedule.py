"""A schedule is a pure function of its seed: a cluster's shape, and the faults to inject into it."""

import random
from dataclasses import dataclass, replace

from tests.faults.history import PHASES
from tests.faults.testbed import SMALL_SEARCH_MEMORY_BYTES, Setup

# injection.py has a function inject_KIND for each.
FAULT_KINDS = (
    *("kill", "power_loss", "pause", "restart", "cluster_kill"),
    *("wiped_disk", "rolled_back_disk", "flipped_bits", "full_disk", "slow_disk"),
    *("partition", "group_partition", "partial_partition", "one_way_partition", "metadata_partition"),
    *("connection_reset", "clock_jump", "etcd_kill", "crash_point", "pause_point"),
    *("dead_disk", "hung_disk", "flipped_etcd_field", "restored_seeds", "changed_input"),
)
# A schedule has at most one of these, on one machine, so it never destroys the last copy of confirmed data.
DESTRUCTIVE_KINDS = ("wiped_disk", "rolled_back_disk", "flipped_bits", "flipped_etcd_field", "restored_seeds")
POINT_KINDS = ("crash_point", "pause_point")
# A pause leaves the process running, so one fault can set several points.
PAUSE_POINT_COUNT = 3
SINGLE_TARGETS = ("coordinator", "worker", "etcd_member", "partition_holder", "cell_leader")
GROUP_TARGETS = ("partition_replicas", "etcd_majority")
STEP_COUNT = 3
# From this seed on, a search may run ahead of its syncs, which otherwise pace it.
FIRST_WRITE_BEHIND_SEED = 50_000
# The schedules from this seed on run time-ordered jobs, which ignore the strategy.
FIRST_TIME_ORDERED_SEED = 100_000
# The schedules from this seed on also suspend jobs by priority, change named tokens and restore backups.
FIRST_OPERATOR_SEED = 200_000
# A time-ordered search needs far more memory per edge. With this much, the hubs have some dozens of slices.
SMALL_TRANSFER_SEARCH_MEMORY_BYTES = 4 << 20
# From shorter than the 2 s after which a silent node counts as down, to longer than repair waits for it.
DURATION_SECONDS = (0.5, 3, 3, 4, 7)
# The longest exceeds the 15 s after which the disk probe reports a hang.
HANG_SECONDS = (3, 7, 19)

# By name: the largest hit count at which the process crashes.
COORDINATOR_CRASH_POINTS = {
    **{
        f"cluster.{moment}_{step}": count
        for step, count in (
            ("task_commit", 12),
            ("phase_commit", 4),
            ("chunk_write", 4),
            ("run_start", 2),
            ("submit", 1),
            ("complete", 1),
            ("manifest_commit", 1),
            ("node_record", 1),
            ("state_change", 2),
            ("delete", 1),
            ("name_release", 1),
            ("cost_update", 2),
            ("input_discard", 1),
            ("checkpoint_replacement", 1),
            ("chunk_deletion", 1),
        )
        for moment in ("before", "after")
    },
    **{f"metadata.{step}": 1 for step in ("elected", "admitted", "outcome_unknown", "data_discarded")},
}
WORKER_CRASH_POINTS = {
    "cluster.after_segment_sync": 2,
    "cluster.after_checkpoint_sync": 3,
    "cluster.before_blob_deletion": 1,
    "pipeline.after_chunks_written": 8,
    "pipeline.after_blob_sync": 2,
    "pipeline.before_pull_reply": 20,
    "scc.before_manifest": 2,
    "scc.after_manifest": 2,
    **{
        f"storage.{step}": 8
        for step in (
            "after_append",
            "before_file_sync",
            "before_rename",
            "before_directory_sync",
            "after_directory_sync",
            "before_write_reply",
            "before_last_part",
            "after_replication",
        )
    },
    **{f"storage.{step}": 2 for step in ("before_delete", "before_copy_finish")},
    **{
        f"export.{step}": 1
        for step in (
            *("before_adoption", "before_takeover", "before_revocation", "during_revocation"),
            *("before_removal", "before_part_open", "before_part_finish", "after_parts"),
            *("before_publication", "before_manifest", "before_success", "before_release"),
        )
    },
}
CRASH_POINTS = COORDINATOR_CRASH_POINTS | WORKER_CRASH_POINTS
# Only the recovery from `restored_seeds` reaches these, so that fault sets them.
IMPORT_CRASH_POINTS = ("cluster.before_import", "cluster.after_import")


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    # From the moment at which the step's job reaches its progress.
    delay_seconds: float
    duration_seconds: float
    # For the choices that depend on the cluster's state, and for the variants of a kind.
    seed: int
    crash_point: str = ""


@dataclass(frozen=True)
class Step:
    """Faults that overlap. The next step does not wait until the cluster has recovered from them."""

    # The index of a phase, plus the finished fraction of the ranges in the search.
    progress: float
    faults: tuple[Fault, ...]


@dataclass(frozen=True)
class Schedule:
    setup: Setup
    steps: tuple[Step, ...]
    has_operator: bool = False


def draw_crash_points(generator: random.Random, kind: str, point_index: int) -> str:
    count = {"crash_point": 1, "pause_point": PAUSE_POINT_COUNT}.get(kind, 0)
    indexes = (point_index + offset * len(CRASH_POINTS) // count for offset in range(count))
    names = [list(CRASH_POINTS)[index % len(CRASH_POINTS)] for index in indexes]
    return ",".join(f"{name}:{generator.randint(1, CRASH_POINTS[name])}" for name in names)


def draw_fault(generator: random.Random, kind: str, delay_seconds_max: float, point_index: int) -> Fault:
    targets = SINGLE_TARGETS + (() if kind in DESTRUCTIVE_KINDS else GROUP_TARGETS)
    target = generator.choice(("coordinator", *targets))
    if kind in ("metadata_partition", "etcd_kill"):
        target = generator.choice(("coordinator", "etcd_member", "etcd_majority"))
    elif kind == "flipped_etcd_field":
        target = generator.choice(("coordinator", "etcd_member"))
    return Fault(
        kind,
        target,
        round(generator.uniform(0, delay_seconds_max), 3),
        generator.choice(HANG_SECONDS if kind == "hung_disk" else DURATION_SECONDS),
        generator.randrange(1 << 32),
        draw_crash_points(generator, kind, point_index),
    )


def generate_schedule(seed: int) -> Schedule:
    """Consecutive seeds enumerate the kind and the phase of the first fault, and the crash points."""
    generator = random.Random(f"schedule {seed}")
    has_operator = seed >= FIRST_OPERATOR_SEED
    is_time_ordered = FIRST_TIME_ORDERED_SEED <= seed < FIRST_OPERATOR_SEED
    small_memory_bytes = SMALL_TRANSFER_SEARCH_MEMORY_BYTES if is_time_ordered else SMALL_SEARCH_MEMORY_BYTES
    setup = Setup(
        seed,
        strategy="join" if is_time_ordered else ("join", "dfs")[seed % 2],
        node_count=generator.randint(5, 8),
        partition_count=generator.randint(2, 4),
        sync_delay_microseconds=generator.choice((50_000, 100_000)),
        send_delay_microseconds=generator.choice((0, 200, 500)),
        syncing_attempt_count=seed // 4 % 2 if is_time_ordered else int(seed >= FIRST_WRITE_BEHIND_SEED),
        search_memory_limit=small_memory_bytes if seed % 16 == 3 else 0,
        is_time_ordered=is_time_ordered,
    )
    if has_operator:
        setup = replace(setup, syncing_attempt_count=(None, None, 0)[seed // 4 % 3])
        if seed % 4 == 3:
            setup = replace(setup, partition_count=4, memo_bytes=0, has_communities=True)
    kinds = [kind for kind in FAULT_KINDS if kind not in POINT_KINDS]
    first_kinds = [FAULT_KINDS[seed % len(FAULT_KINDS)], (*POINT_KINDS, None)[seed % 3], None]
    steps = []
    for index in range(STEP_COUNT):
        phase = PHASES[seed % 4] if index == 0 else generator.choice((*PHASES, "search", "search"))
        faults = []
        for position in range(generator.choice((1, 1, 2, 2, 3))):
            kind = (first_kinds[index] if position == 0 else None) or generator.choice(kinds)
            if kind in DESTRUCTIVE_KINDS:
                kinds = [other for other in kinds if other not in DESTRUCTIVE_KINDS]
            faults.append(draw_fault(generator, kind, 0.1 if position == 0 else 3, seed // 3))
        fraction = round(generator.uniform(0, 0.7), 2) if phase == "search" else 0
        steps.append(Step(PHASES.index(phase) + fraction, tuple(faults)))
    return Schedule(setup, tuple(steps), has_operator)
