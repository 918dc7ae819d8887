"""A cluster of simulated machines under client load, and the history of both. Use it only in the sandbox."""

import contextlib
import http.client
import random
import re
import shutil
import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

from tests.faults.changing_input import ChangingInput
from tests.faults.checker import COPY_COUNT_MIN, FULL_COPY_COUNT, list_all_segments
from tests.faults.clients import Clients
from tests.faults.command_checker import USAGE_EXIT_CODE
from tests.faults.disk import flip_bit, get_blob_id
from tests.faults.history import HistoryWriter
from tests.faults.machine import PEER_PORT, Machine
from tests.faults.network import DROP, Network, format_rule, get_host
from tests.faults.oracle import (
    MAX_LENGTH,
    MEMO_BYTES,
    Edge,
    Oracle,
    generate_community_edges,
    generate_edges,
    solve_graph,
    write_input,
)
from tests.faults.recorder import Recorder
from tests.faults.transfers import TIME_ORDER_OPTIONS, TransferGraph
from tests.faults.workload import Workload
from tests.harness.program import Program, format_options

SEED_COUNT = 3
MONITOR_INTERVAL_SECONDS = 0.2
SCRUB_PERIOD_SECONDS = 10
JOB_COUNT_MAX = 50
# The planner would give each worker one range of so small a graph, and all would finish at the same moment.
RANGE_COUNT = 43
# With so little memory for a search worker, dfs spills its messages and the hubs are searched in slices.
SMALL_SEARCH_MEMORY_BYTES = 96 << 10
# The ports of etcd follow those of the node.
ETCD_PORTS = f"{PEER_PORT + 2}-{PEER_PORT + 9}"


@dataclass(frozen=True)
class Setup:
    seed: int
    strategy: str
    node_count: int
    partition_count: int
    # Without delays a job takes 0.2 s. They stretch each phase, at no cost in CPU time.
    sync_delay_microseconds: int = 100_000
    send_delay_microseconds: int = 500
    # None is the node's default, with which the search runs ahead. With 0, the sync delay paces the search.
    syncing_attempt_count: int | None = None
    scrub_period_seconds: int = SCRUB_PERIOD_SECONDS
    dead_timeout_seconds: int | None = None
    thread_count: int = 1
    memo_bytes: int = MEMO_BYTES
    search_memory_limit: int = 0
    range_count: int = RANGE_COUNT
    node_memory: str = "512MiB"
    is_time_ordered: bool = False
    # At every commit. It is FULL_COPY_COUNT if that many machines can always take a copy.
    copy_count: int = COPY_COUNT_MIN
    # Node i gets the label `--machine zone-(i % zone_count)`, so that each seed is in another zone.
    zone_count: int = 0
    has_communities: bool = False


class Testbed:
    __test__ = False  # not a test class, despite its name

    def __init__(self, setup: Setup, directory: Path, program: Program, shim_path: Path) -> None:
        self.setup, self.directory, self.program = setup, directory, program
        self._node_program = replace(program, extra_environment={"LD_PRELOAD": str(shim_path)})
        self.history = HistoryWriter(directory / "history.jsonl")
        self.network = Network()
        self.machines: list[Machine] = []
        self.endpoints: list[str] = []
        edges = self._generate_edges()
        self._transfer_graph = TransferGraph(edges, setup.seed) if setup.is_time_ordered else None
        if self._transfer_graph:
            self._transfer_graph.write_input(directory / "disks" / "input", setup.memo_bytes)
        else:
            write_input(directory / "disks" / "input", edges, setup.memo_bytes)
        self.changing_input = ChangingInput(directory / "disks" / "changing-input", self.history)
        # Complete jobs that the clients do not query, because the oracle does not describe their input.
        self.unpolled_jobs: list[str] = []
        program.run("credentials", "create", directory / "credentials")
        self.recorder = Recorder(self.history, directory / "credentials")
        accounts = list(dict.fromkeys(str(source) for source, _ in edges))
        self.clients = Clients(self.recorder, self.endpoints, accounts, setup.seed)
        self.workload = Workload(self.recorder, self.clients, self.endpoints, setup.seed)
        # Makes each observation of the disks atomic with respect to the faults that damage them.
        self._disk_lock = threading.Lock()
        self._hit_crash_points: set[str] = set()
        self._stop_event = threading.Event()
        self._destroyed_ids: set[str] = set()
        # By node and blob ID: the hash of a file after a bit of it was flipped.
        self._flipped_hashes: dict[tuple[str, str], str | None] = {}

    def _generate_edges(self) -> list[Edge]:
        return (generate_community_edges if self.setup.has_communities else generate_edges)(self.setup.seed)

    def solve_input(self) -> Oracle:
        return self._transfer_graph.solve() if self._transfer_graph else solve_graph(self._generate_edges())

    @contextlib.contextmanager
    def run_cluster(self) -> Iterator[None]:
        for _ in range(self.setup.node_count):
            self.add_machine()
        monitor = threading.Thread(target=self._monitor_machines)
        monitor.start()
        try:
            self.wait_until_all_up()
            self.clients.start_threads()
            yield
        finally:
            self._stop_event.set()
            monitor.join()
            self.kill_machines(self.machines)
            self.clients.stop_threads()
            for machine in self.machines:
                self._save_etcd_log(machine)

    def add_machine(self) -> Machine:
        options = format_options(
            seeds=",".join(f"{get_host(index)}:{PEER_PORT}" for index in range(SEED_COUNT)),
            credentials=self.directory / "credentials",
            threads=self.setup.thread_count,
            node_memory=self.setup.node_memory,
            scrub_period=self.setup.scrub_period_seconds,
            dead_timeout=self.setup.dead_timeout_seconds,
            syncing_attempts=self.setup.syncing_attempt_count,
        )
        if self.setup.zone_count:
            options += format_options(machine=f"zone-{len(self.machines) % self.setup.zone_count}")
        machine = Machine(len(self.machines), self.network, self.directory, self._node_program, options)
        machine.configure_shim(
            sync_delay_microseconds=self.setup.sync_delay_microseconds,
            send_delay_microseconds=self.setup.send_delay_microseconds,
        )
        machine.start()
        self.machines.append(machine)
        self.endpoints.append(machine.endpoint)
        return machine

    def remove_machine(self, machine: Machine) -> None:
        self.endpoints.remove(machine.endpoint)
        self.replace_disk(machine)
        self.machines.remove(machine)

    def find_machines(self, node_ids: Sequence[str]) -> list[Machine]:
        return [machine for machine in self.machines if machine.id in node_ids]

    def list_other_machines(self, excluded: Sequence[Machine]) -> list[Machine]:
        return [machine for machine in self.machines if machine not in excluded]

    def find_coordinator(self) -> Machine:
        """According to the status replies so far."""
        statuses = list(self.recorder.statuses.values()) or [self.workload.request_until_answered("cluster")]
        return self.find_machines([max(statuses, key=lambda status: status["epoch"])["coordinator"]])[0]

    def list_all_jobs(self) -> list[str]:
        return self.clients.jobs + self.unpolled_jobs

    def submit_job(self, **options: object) -> str:
        assert len(self.clients.jobs) < JOB_COUNT_MAX, f"more than {JOB_COUNT_MAX} jobs"
        job = f"job-{len(self.clients.jobs)}"
        specification = {
            "inputs": [str(self.directory / "disks" / "input")],
            "max_length": MAX_LENGTH,
            "strategy": self.setup.strategy,
            "partitions": self.setup.partition_count,
            "ranges": self.setup.range_count,
            **(TIME_ORDER_OPTIONS if self.setup.is_time_ordered else {}),
            **options,
            "search_memory_limit": self.setup.search_memory_limit,
        }
        # Half of the graphs go through the distributed rounds of the SCC phase to their end.
        self.workload.submit_job(
            job, specification | ({"scc_gather_limit": 0} if self.setup.seed % 4 < 2 else {})
        )
        return job

    def reach_progress(self, progress: float) -> str:
        """Return a job that has just reached `progress`. It is a new one if the newest is past that phase."""
        jobs = self.clients.jobs
        is_past = not jobs or int(self.workload.get_job_progress(jobs[-1])) > progress
        job = self.submit_job() if is_past else jobs[-1]
        self.workload.wait_for_progress(job, progress)
        return job

    def cut_links(
        self,
        side: Sequence[Machine],
        action: str = DROP,
        directions: Sequence[str] = ("in", "out"),
        other_side: Sequence[Machine] | None = None,
    ) -> contextlib.AbstractContextManager[None]:
        """Filter the packets between `side` and `other_side`, which defaults to all other machines."""
        other_side = other_side or self.list_other_machines(side)
        inside, outside = ([machine.host for machine in group] for group in (side, other_side))
        rules = {"in": format_rule(outside, inside, action), "out": format_rule(inside, outside, action)}
        return self.network.apply_rules(*(rules[direction] for direction in directions if outside))

    @contextlib.contextmanager
    def cut_metadata_links(self, side: Sequence[Machine]) -> Iterator[None]:
        """Cut only etcd's traffic, so that a coordinator on `side` keeps its workers but cannot commit."""
        with (
            self.cut_links(side, f"tcp dport {ETCD_PORTS} {DROP}"),
            self.cut_links(side, f"tcp sport {ETCD_PORTS} {DROP}"),
        ):
            yield

    def replace_disk(self, machine: Machine, snapshot: Path | None = None) -> None:
        """Kill the node, and leave its disk empty or as in `snapshot`."""
        with machine.lock:
            machine.kill()
            self._save_etcd_log(machine)
            with self._disk_lock:
                blob_ids = set(machine.disk.hash_blobs())
                machine.disk.replace_content(snapshot)
                self.history.record_event(
                    "damage", node=machine.id, blob_ids=sorted(blob_ids - machine.disk.hash_blobs().keys())
                )

    def destroy_segment(self, segment: dict[str, Any]) -> None:
        """Remove every copy of a segment. No holder may be running. A running write may still add copies."""
        with self._disk_lock:
            for machine in self.machines:
                for path in machine.disk.list_blob_files(segment["id"].replace("/", "+") + ".blob"):
                    path.unlink()
            self._destroyed_ids.add(segment["id"])
            self.history.record_event("destruction", blob_id=segment["id"], size=segment["size"])

    def flip_blob_bits(self, machine: Machine, generator: random.Random) -> None:
        """Flip one bit in each of the machine's blobs."""
        with self._disk_lock, machine.freeze_disk():
            paths = machine.disk.list_blob_files()
            for path in paths:
                flip_bit(path, generator)
            hashes = machine.disk.hash_blobs()
            blob_ids = list(map(get_blob_id, paths))
            self._flipped_hashes.update({(machine.id, blob_id): hashes.get(blob_id) for blob_id in blob_ids})
            self.history.record_event("damage", node=machine.id, blob_ids=blob_ids)

    def observe_disks(self, copy_count: int | None = None) -> dict[str, dict[str, str]]:
        """Return the hashes of the intact copies, by blob ID and node. Record those of the segments."""
        with self._disk_lock:
            invoked = self.history.get_time()
            copies: dict[str, dict[str, str]] = {}
            for machine in self.machines:
                for blob_id, file_hash in machine.disk.hash_blobs().items():
                    if self._flipped_hashes.get((machine.id, blob_id)) != file_hash:
                        copies.setdefault(blob_id, {})[machine.id] = file_hash
            segments = {blob_id: nodes for blob_id, nodes in copies.items() if "/segment" in blob_id}
            self.history.record_event(
                "disks", invoked, copies=segments, copy_count=copy_count or self.setup.copy_count
            )
            return copies

    def wait_for_cluster(self, description: str, is_reached: Callable[[Any], bool]) -> None:
        cluster: dict[str, Any] = {}

        def probe_cluster() -> bool:
            nonlocal cluster
            cluster = self.workload.request_until_answered("cluster")
            return is_reached(cluster)

        def describe_cluster() -> object:
            states = {node["id"]: node["state"] for node in cluster["nodes"]}
            return {key: cluster[key] for key in ("coordinator", "under_replicated_blob_count")} | states

        self.workload.wait_until(probe_cluster, description, describe_state=describe_cluster)

    def wait_until_all_up(self) -> None:
        expected_ids = {machine.id for machine in self.machines}
        self.wait_for_cluster(
            "every node is up",
            lambda cluster: (
                {node["id"] for node in cluster["nodes"] if node["state"] != "down"} >= expected_ids
            ),
        )

    def wait_for_crash(self, crash_point: str) -> None:
        self.workload.wait_until(lambda: crash_point in self._hit_crash_points, f"a node hits {crash_point}")

    def wait_until_healthy(self, job: str) -> None:
        """Afterwards the cluster tolerates the loss of any one machine again."""
        for machine in self.machines:
            self.workload.request_until_answered("status", job, machine.endpoint)
        for machine in self.machines[:SEED_COUNT]:
            self.workload.wait_until(machine.is_in_quorum, f"the etcd member of {machine.id} is in a quorum")
        self.wait_until_all_up()

    def wait_until_repaired(self) -> None:
        """With all jobs complete: each has a manifest, no blob lacks a copy, and nothing else remains."""
        self.wait_for_cluster(
            "no blob lacks a copy", lambda cluster: cluster["under_replicated_blob_count"] == 0
        )
        committed_ids = {
            segment["id"]
            for job in self.list_all_jobs()
            for segment in list_all_segments(self.workload.request_until_answered("segments", job))
        }
        defects = ["not observed"]

        def find_no_defect() -> bool:
            copies = self.observe_disks()
            defects[:] = [
                f"{blob_id} has too few copies"
                for blob_id in (committed_ids - self._destroyed_ids) | copies.keys()
                if len(copies.get(blob_id, ())) < FULL_COPY_COUNT
            ]
            worker_ids = {machine.id for machine in self.machines if machine.index >= SEED_COUNT}
            defects.extend(
                f"{blob_id} is only on seeds"
                for blob_id, holders in copies.items()
                if worker_ids and worker_ids.isdisjoint(holders)
            )
            defects.extend(
                f"{blob_id} is not committed"
                for blob_id in copies.keys() - committed_ids
                if "/segment" in blob_id
            )
            defects.extend(
                f"job {job_id} has no manifest with commits"
                for job_id in {blob_id.split("/")[0] for blob_id in committed_ids}
                if not any(re.match(f"{job_id}/.*/manifest-(?!0{{16}})", blob_id) for blob_id in copies)
            )
            defects.extend(
                f"{path} is unfinished"
                for machine in self.machines
                for path in machine.disk.list_blob_files("*.tmp")
            )
            return not defects

        self.workload.wait_until(find_no_defect, "the disks are repaired", 0.5, lambda: defects[:5])

    def demand_recovery(self) -> None:
        """Call it with no fault in force. All results must come, and survive a kill of the whole cluster."""
        self.history.record_event("recovery")
        self.wait_until_all_up()
        for job in self.clients.jobs:
            self.workload.wait_for_progress(job)
            range_count = self.recorder.statuses[job]["range_count"]
            assert range_count == self.setup.range_count, f"{job} has {range_count} ranges"
        self.wait_until_repaired()
        # Only a coordinator that has loaded its state shows what the metadata store holds.
        self.kill_machines(self.machines)
        for machine in self.machines:
            machine.start()
        self.wait_until_all_up()
        for job in self.clients.jobs:
            self.workload.read_results(job)
        if self._transfer_graph:
            self._check_witnesses(self._transfer_graph)
        for job in self.unpolled_jobs:
            for event_type in ("status", "observation", "verify"):
                self.workload.request_until_answered(event_type, job)
        self.observe_disks(FULL_COPY_COUNT)

    def kill_machines(self, machines: Sequence[Machine]) -> None:
        """All stop at once, so that none reacts to the end of another."""
        for machine in machines:
            machine.send_signal(signal.SIGSTOP)
        for machine in machines:
            machine.kill()

    def _check_witnesses(self, graph: TransferGraph) -> None:
        """They are valid, and no fault has changed how a tie is broken."""
        row_sets = set()
        for job in self.clients.jobs:
            header, *rows = self.workload.wait_until(
                partial(self._try_read_witnesses, job), f"the witnesses of {job} are read"
            )
            graph.check_witnesses([header, *rows], self.recorder.statuses[job]["cycle_count"])
            row_sets.add(frozenset(rows))
        assert len(row_sets) == 1, f"the jobs have {len(row_sets)} different sets of witnesses"

    def _try_read_witnesses(self, job: str) -> list[str] | None:
        target = f"/v1/jobs/{job}/cycles?transfers=true"
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, content = self.recorder.fetch_response(self.endpoints[0], "GET", target, None)
            if response.status == http.HTTPStatus.OK:
                return content.decode().splitlines()
        return None

    def _monitor_machines(self) -> None:
        """Observe the disks, and restart the nodes that have exited, as a service manager would."""
        while not self._stop_event.wait(MONITOR_INTERVAL_SECONDS):
            self.observe_disks()
            for machine in self.machines:
                if machine.lock.acquire(blocking=False):
                    try:
                        self._restart_exited_node(machine)
                    finally:
                        machine.lock.release()

    def _restart_exited_node(self, machine: Machine) -> None:
        if not (outcome := machine.take_exit()):
            return
        exit_code, crash_point = outcome
        if crash_point and exit_code == -signal.SIGKILL:
            self.history.record_event("crash", node=machine.id, crash_point=crash_point)
            self._hit_crash_points.add(crash_point)
        elif (
            machine.had_disk_fault
            and "node_started" not in machine.read_process_log()
            # The systemd unit does not restart a node after a usage error.
            and 0 < exit_code != USAGE_EXIT_CODE
        ):
            self.history.record_event("start_failure", node=machine.id, exit_code=exit_code)
        else:
            self.history.record_event("failure", node=machine.id, message=f"the node exited with {exit_code}")
        machine.start()

    def _save_etcd_log(self, machine: Machine) -> None:
        for path in machine.disk.directory.glob("metadata/*/etcd.log"):
            with (
                path.open("rb") as source,
                (self.directory / f"etcd-{machine.index}.log").open("ab") as target,
            ):
                shutil.copyfileobj(source, target)
