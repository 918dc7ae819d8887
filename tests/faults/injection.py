"""Injects the faults of a schedule. Each inject_KIND is a context manager that removes its fault on exit."""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from tests.faults.commands import CommandClient, repeat_in_thread
from tests.faults.disk import flip_bit
from tests.faults.disk_faults import DiskFault, break_disks
from tests.faults.history import COMMAND_JOB, PHASES
from tests.faults.machine import Machine
from tests.faults.metadata_faults import DATABASE_FIELDS, find_member_directory, flip_database_field
from tests.faults.network import RESET
from tests.faults.operator_client import OperatorClient
from tests.faults.schedule import COORDINATOR_CRASH_POINTS, POINT_KINDS, Fault, Schedule, Step
from tests.faults.seed_restore import restore_seeds, save_seed_snapshots
from tests.faults.testbed import SEED_COUNT, Testbed
from tests.harness import processes

CLOCK_JUMPS_SECONDS = (-400 * 86400, -3600, -10, 10, 3600, 400 * 86400)
SLOW_SYNC_MICROSECONDS = 2_500_000
# Nothing at all, which stops etcd too; or less than the reserve that the blob store leaves for etcd.
FULL_DISK_FREE_BYTES = (0, 100 << 20)
RESET_SECONDS = 0.3
REWRITE_INTERVALS_SECONDS = (0.01, 0.3)


class Injection:
    """One fault. Constructing it prepares what must precede the job of its step."""

    def __init__(self, testbed: Testbed, fault: Fault, machines: Sequence[Machine] = ()) -> None:
        """`machines` overrides the fault's target, unless its kind needs a preparation."""
        self._testbed, self._fault = testbed, fault
        self._generator = random.Random(fault.seed)
        self._machines = list(machines)
        self._snapshot: Path | None = None
        if fault.kind == "rolled_back_disk":
            self._machines = self._select_machines()
            self._snapshot = testbed.directory / "disks" / "snapshot"
            with self._machines[0].freeze_disk():
                self._machines[0].disk.save_snapshot(self._snapshot)
        elif fault.kind in POINT_KINDS:
            self._arm_crash_point()

    def run_fault(self, job: str) -> None:
        with self.apply_fault(job):
            time.sleep(self._fault.duration_seconds)

    @contextlib.contextmanager
    def apply_fault(self, job: str) -> Iterator[None]:
        testbed, fault = self._testbed, self._fault
        time.sleep(fault.delay_seconds)
        self._machines = self._machines or self._select_machines()
        phase = PHASES[int(testbed.workload.get_job_progress(job))]
        nodes = [machine.id for machine in self._machines]
        testbed.history.record_event("fault", **asdict(fault), nodes=nodes, phase=phase)
        with contextlib.contextmanager(getattr(self, f"inject_{fault.kind}"))():
            yield
        testbed.history.record_event("fault_removed", kind=fault.kind, nodes=nodes)

    def _select_machines(self) -> list[Machine]:
        testbed, target, choose = self._testbed, self._fault.target, self._generator.choice
        coordinator = testbed.find_coordinator()
        seeds = testbed.machines[:SEED_COUNT]
        if target == "coordinator":
            return [coordinator]
        if target == "etcd_member":
            return [choose([machine for machine in seeds if machine is not coordinator])]
        if target == "etcd_majority":
            return self._generator.sample(seeds, 2)
        statuses = [status for status in list(testbed.recorder.statuses.values()) if status["partitions"]]
        if target == "worker" or not statuses:
            return self._generator.sample(
                testbed.machines[SEED_COUNT:], 2 if target == "partition_replicas" else 1
            )
        # The first worker of a cell runs on a node that serves partition 0.
        partition = (
            statuses[-1]["partitions"][0] if target == "cell_leader" else choose(statuses[-1]["partitions"])
        )
        storing, serving = partition["storage_nodes"], partition["serving_nodes"]
        if target == "partition_replicas":
            return testbed.find_machines(storing + serving)
        candidates = (serving if target == "cell_leader" else storing) or storing
        return [choose(testbed.find_machines(candidates) or testbed.machines)]

    def _select_other_machine(self) -> Machine:
        return self._generator.choice(self._testbed.list_other_machines(self._machines) or self._machines)

    def _arm_crash_point(self) -> None:
        """A crash point is set when a node starts. Any seed may become the coordinator, so all get it."""
        testbed, crash_point = self._testbed, self._fault.crash_point
        is_for_seeds = any(
            point.partition(":")[0] in COORDINATOR_CRASH_POINTS for point in crash_point.split(",")
        )
        pause_seconds = self._fault.duration_seconds if self._fault.kind == "pause_point" else 0
        self._machines = (
            testbed.machines[:SEED_COUNT] if is_for_seeds else self._generator.sample(testbed.machines, 3)
        )
        for machine in self._machines:
            with machine.lock:
                machine.kill()
                machine.start(crash_point, pause_seconds)
        testbed.wait_until_all_up()

    def _start_machines(self) -> None:
        for machine in self._machines:
            machine.start()

    def inject_crash_point(self) -> Iterator[None]:
        """The point stays armed until it is hit or its node restarts."""
        yield

    inject_pause_point = inject_crash_point

    def inject_kill(self) -> Iterator[None]:
        self._testbed.kill_machines(self._machines)
        yield
        self._start_machines()

    def inject_power_loss(self) -> Iterator[None]:
        """Unlike after a kill, no peer sees the connections close."""
        with self._testbed.cut_links(self._machines):
            self._testbed.kill_machines(self._machines)
            yield
        self._start_machines()

    def inject_restart(self) -> Iterator[None]:
        for machine in self._machines:
            with machine.lock:
                machine.terminate()
                machine.start()
        yield

    def inject_cluster_kill(self) -> Iterator[None]:
        machines = self._testbed.machines
        self._testbed.kill_machines(machines)
        yield
        for machine in self._generator.sample(machines, len(machines)):
            machine.start()
            time.sleep(self._generator.uniform(0, 0.5))

    def inject_pause(self) -> Iterator[None]:
        """Either the whole machine pauses, or the node alone while its etcd member runs."""
        process_count = self._generator.choice((1, None))
        paused = [
            process for machine in self._machines for process in machine.list_processes()[:process_count]
        ]
        processes.send_signal(paused, signal.SIGSTOP)
        yield
        processes.send_signal(paused, signal.SIGCONT)

    def inject_etcd_kill(self) -> Iterator[None]:
        """The etcd process alone hangs, and is killed afterwards."""
        members = [process for machine in self._machines for process in machine.list_processes()[1:]]
        processes.send_signal(members, self._generator.choice((signal.SIGSTOP, signal.SIGKILL)))
        yield
        processes.send_signal(members, signal.SIGKILL)

    def inject_wiped_disk(self) -> Iterator[None]:
        self._testbed.replace_disk(self._machines[0], self._snapshot)
        yield
        self._start_machines()

    inject_rolled_back_disk = inject_wiped_disk

    def inject_flipped_bits(self) -> Iterator[None]:
        """In every blob under the running node. Half of the time also in its other state, with a restart."""
        [machine] = self._machines
        self._testbed.flip_blob_bits(machine, self._generator)
        if self._generator.random() < 0.5:
            with machine.lock:
                machine.kill()
                for pattern in ("term", self._generator.choice(("metadata/**/*.wal", "metadata/**/db"))):
                    for path in machine.disk.directory.glob(pattern):
                        flip_bit(path, self._generator)
                machine.start()
        yield

    def inject_flipped_etcd_field(self) -> Iterator[None]:
        """Afterwards another seed restarts, so that the damaged member is needed for a quorum."""
        [machine] = self._machines
        with machine.lock:
            machine.kill()
            directory = find_member_directory(machine.disk.directory)
            content = next(directory.glob("data/**/db")).read_bytes()
            # A key is missing until etcd has flushed it.
            fields = [field for field, find_bits in DATABASE_FIELDS.items() if find_bits(content)]
            flip_database_field(directory, field := self._generator.choice(fields))
            self._testbed.history.record_event("flipped_field", node=machine.id, field=field)
            machine.start()
        yield
        other_seed = self._generator.choice(self._testbed.list_other_machines([machine])[: SEED_COUNT - 1])
        with other_seed.lock:
            other_seed.kill()
            other_seed.start()

    def inject_restored_seeds(self) -> Iterator[None]:
        """run_schedule restores the snapshots after the last step."""
        save_seed_snapshots(self._testbed)
        yield

    def inject_changed_input(self) -> Iterator[None]:
        interval_seconds = self._generator.choice(REWRITE_INTERVALS_SECONDS)
        with repeat_in_thread(self._testbed.changing_input.rewrite_file, interval_seconds):
            yield

    def inject_full_disk(self) -> Iterator[None]:
        for machine in self._machines:
            machine.disk.set_free_bytes(self._generator.choice(FULL_DISK_FREE_BYTES))
        yield
        for machine in self._machines:
            machine.disk.set_free_bytes(None)

    def inject_slow_disk(self) -> Iterator[None]:
        for machine in self._machines:
            machine.configure_shim(sync_delay_microseconds=SLOW_SYNC_MICROSECONDS)
        yield
        for machine in self._machines:
            machine.configure_shim(sync_delay_microseconds=self._testbed.setup.sync_delay_microseconds)

    def inject_dead_disk(self) -> Iterator[None]:
        with break_disks(self._machines, self._generator.choice((DiskFault.DEAD, DiskFault.READ_ONLY))):
            yield

    def inject_hung_disk(self) -> Iterator[None]:
        with break_disks(self._machines, DiskFault.HUNG):
            yield

    def inject_clock_jump(self) -> Iterator[None]:
        """The clock stays wrong, so the cluster must also recover with it."""
        for machine in self._machines:
            machine.configure_shim(clock_offset_seconds=self._generator.choice(CLOCK_JUMPS_SECONDS))
        yield

    def inject_partition(self) -> Iterator[None]:
        with self._testbed.cut_links(self._machines):
            yield

    def inject_group_partition(self) -> Iterator[None]:
        """One more machine is on the target's side."""
        with self._testbed.cut_links([*self._machines, self._select_other_machine()]):
            yield

    def inject_partial_partition(self) -> Iterator[None]:
        """The target is cut off from one machine, and all others reach both."""
        with self._testbed.cut_links(self._machines, other_side=[self._select_other_machine()]):
            yield

    def inject_one_way_partition(self) -> Iterator[None]:
        with self._testbed.cut_links(self._machines, directions=[self._generator.choice(("in", "out"))]):
            yield

    def inject_metadata_partition(self) -> Iterator[None]:
        with self._testbed.cut_metadata_links(self._machines):
            yield

    def inject_connection_reset(self) -> Iterator[None]:
        """At first every packet causes a reset, and afterwards one in 50."""
        with self._testbed.cut_links(self._machines, RESET):
            time.sleep(RESET_SECONDS)
        with self._testbed.cut_links(self._machines, f"numgen inc mod 50 == 0 {RESET}"):
            yield


def run_step(testbed: Testbed, step: Step, during_faults: Callable[[], None] = lambda: None) -> None:
    injections = [Injection(testbed, fault) for fault in step.faults]
    if step.faults[0].crash_point:
        testbed.submit_job()
    job = testbed.reach_progress(step.progress)
    with ThreadPoolExecutor(len(injections)) as executor:
        outcomes = executor.map(lambda injection: injection.run_fault(job), injections)
        during_faults()
        list(outcomes)


def run_schedule(testbed: Testbed, schedule: Schedule) -> None:
    operator = OperatorClient(testbed)
    with (
        CommandClient(testbed).run_actions(),
        operator.change_tokens() if schedule.has_operator else contextlib.nullcontext(),
    ):
        for step in schedule.steps:
            run_step(testbed, step, operator.interrupt_job if schedule.has_operator else lambda: None)
    testbed.unpolled_jobs.append(COMMAND_JOB)
    faults = [fault for step in schedule.steps for fault in step.faults if fault.kind == "restored_seeds"]
    for fault in faults:
        restore_seeds(testbed, random.Random(fault.seed))
    if schedule.has_operator and not faults:
        operator.restore_backup()
