"""The scenarios in which a condition lasts from before a job's submission until it is complete."""

import contextlib
import http.client
import json
import os
import random
from collections.abc import Iterator, Sequence
from typing import Any

from tests.faults.history import PHASES
from tests.faults.injection import Injection
from tests.faults.machine import Machine
from tests.faults.scenario_steps import run_complete_job, set_sync_delay, start_slow_search
from tests.faults.schedule import Fault
from tests.faults.testbed import SEED_COUNT, Testbed
from tests.harness.generated import find_recorded_answer, generate_graph

SEARCH = PHASES.index("search")
DISK_RESERVE_BYTES = 256 << 20
# Beyond the reserve: room for no blob, for one, and for a part of a job.
SPARE_BYTES = (4 << 10, 64 << 10, 512 << 10)
# A node then runs three dfs workers, so five nodes hold ten partitions once, and so do four.
MANY_PARTITION_OPTIONS: dict[str, Any] = {"node_memory": "160MiB"}
LARGE_GRAPH = "generated-10m"
LARGE_GRAPH_MAX_LENGTH = 4
LARGE_GRAPH_OPTIONS: dict[str, Any] = {"node_memory": "128MiB"}


def run_jobs_with_faults(testbed: Testbed, faults: Sequence[tuple[str, Machine]], **options: object) -> None:
    """One job for each fault, which starts in a random phase and lasts 3 s."""
    generator = random.Random(testbed.setup.seed)
    for kind, machine in faults:
        job = testbed.submit_job(**options)
        testbed.workload.wait_for_progress(job, generator.choice((0, 1, 2, SEARCH, SEARCH + 0.3)))
        Injection(testbed, Fault(kind, "worker", 0, 3, generator.randrange(1 << 32)), [machine]).run_fault(
            job
        )
        testbed.workload.wait_for_progress(job)


def outlast_one_way_partitions(testbed: Testbed) -> None:
    """The coordinator only sends, or only receives: with all others, with the seeds, and with the workers."""
    seeds, workers = testbed.machines[:SEED_COUNT], testbed.machines[SEED_COUNT:]
    for group in (testbed.machines, seeds, workers):
        for direction, progress in (("in", 1), ("out", SEARCH)):
            job = testbed.submit_job()
            testbed.workload.wait_for_progress(job, progress)
            coordinator = testbed.find_coordinator()
            others = [machine for machine in group if machine is not coordinator]
            with testbed.cut_links([coordinator], directions=[direction], other_side=others):
                testbed.workload.wait_for_progress(job)
                testbed.workload.wait_for_progress(testbed.submit_job())
            testbed.wait_until_healthy(job)


@contextlib.contextmanager
def open_full_pipe() -> Iterator[int]:
    """Yield a descriptor on which every write blocks."""
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, b"\n")
    os.set_blocking(write_descriptor, True)
    yield write_descriptor
    os.close(read_descriptor)
    os.close(write_descriptor)


def outlast_blocked_logs(testbed: Testbed) -> None:
    """No node can write its log, while jobs run and the coordinator and a worker fail."""
    with open_full_pipe() as descriptor:
        testbed.kill_machines(testbed.machines)
        for machine in testbed.machines:
            machine.log_descriptor = descriptor
            machine.start()
        run_complete_job(testbed)
        run_jobs_with_faults(testbed, [("pause", testbed.find_coordinator()), ("kill", testbed.machines[-1])])
        testbed.wait_until_repaired()
        testbed.kill_machines(testbed.machines)
    for machine in testbed.machines:
        machine.log_descriptor = None
        machine.start()


def outlast_nearly_full_disks(testbed: Testbed) -> None:
    """Only two disks have room. The third copies follow when the others have it again."""
    generator = random.Random(testbed.setup.seed)
    for spare_bytes in SPARE_BYTES:
        full_machines = generator.sample(testbed.machines, len(testbed.machines) - 2)
        for machine in full_machines:
            machine.disk.set_free_bytes(DISK_RESERVE_BYTES + spare_bytes)
        testbed.workload.wait_for_progress(testbed.submit_job())
        run_jobs_with_faults(testbed, [("kill", full_machines[0])])
        for machine in full_machines:
            machine.disk.set_free_bytes(None)
        testbed.wait_until_healthy(testbed.clients.jobs[-1])


def outlast_absent_nodes(testbed: Testbed) -> None:
    """A seed and a worker are down before the first job, and stay down while other workers fail."""
    absent_machines = [testbed.find_coordinator(), testbed.machines[-1]]
    # As after a power loss, no peer sees a connection refused.
    with testbed.cut_links(absent_machines):
        testbed.kill_machines(absent_machines)
        for machine in absent_machines:
            testbed.endpoints.remove(machine.endpoint)
        run_complete_job(testbed)
        workers = testbed.machines[SEED_COUNT:-1]
        run_jobs_with_faults(testbed, list(zip(("kill", "pause", "partition"), workers * 3, strict=False)))
        testbed.wait_until_repaired()
    for machine in absent_machines:
        machine.start()
        testbed.endpoints.append(machine.endpoint)


def interrupt_partitions_that_fit_once(testbed: Testbed) -> None:
    """The nodes have memory for one dfs worker per partition, but not for two."""
    job, _ = start_slow_search(testbed)
    set_sync_delay(testbed, testbed.setup.sync_delay_microseconds)
    with Injection(testbed, Fault("kill", "worker", 0, 0, testbed.setup.seed)).apply_fault(job):
        testbed.workload.wait_for_progress(job)
    assert testbed.recorder.statuses[job]["fits_memory_once"], testbed.recorder.statuses[job]
    testbed.wait_until_healthy(job)
    run_jobs_with_faults(
        testbed, [("power_loss", testbed.find_coordinator()), ("pause", testbed.machines[-1])]
    )


def interrupt_graph_that_fits_once(testbed: Testbed) -> None:
    """The seeds hold the graph only once. One is lost after the SCC phase, and a worker joins.

    The oracle's graph is too small for this, so these jobs have a generated one, and are not recorded.
    """
    path = generate_graph(testbed.program, LARGE_GRAPH, testbed.directory / "disks" / "large")
    expected = find_recorded_answer(LARGE_GRAPH, 6)
    assert expected

    def request_job(method: str, suffix: str = "", body: object = None) -> Any:
        def send_request() -> Any:
            with contextlib.suppress(OSError, http.client.HTTPException):
                response, content = testbed.recorder.fetch_response(
                    testbed.endpoints[0],
                    method,
                    f"/v1/jobs/large{suffix}",
                    json.dumps(body).encode() if body else None,
                )
                return response.status == http.HTTPStatus.OK and json.loads(content)
            return None

        return testbed.workload.wait_until(send_request, f"{method} large{suffix} is answered")

    def wait_for_phase(phase: str) -> Any:
        def get_matching_status() -> Any:
            status = request_job("GET")
            assert status["state"] != "failed", status["reason"]
            return PHASES.index(status["phase"]) >= PHASES.index(phase) and status

        return testbed.workload.wait_until(get_matching_status, f"the large job reaches the phase {phase}")

    specification = {
        "inputs": [str(path)],
        "strategy": testbed.setup.strategy,
        "count_only": True,
        "max_length": LARGE_GRAPH_MAX_LENGTH,
    }
    seed, worker = testbed.machines[SEED_COUNT - 1 :]
    for phase in ("partition", "search"):
        worker.kill()
        testbed.wait_for_cluster(
            "the worker is down", lambda cluster: any(node["state"] == "down" for node in cluster["nodes"])
        )
        request_job("PUT", body=specification)
        wait_for_phase(phase)
        seed.kill()
        worker.start()
        status = wait_for_phase("done")
        assert status["fits_memory_once"], status
        assert (
            status["cycle_count_by_length"] == expected["cycle_count_by_length"][:LARGE_GRAPH_MAX_LENGTH]
        ), status
        assert status["component_digest"] == expected["component_digest"], status
        seed.start()
        testbed.wait_until_healthy(testbed.submit_job())
        request_job("DELETE", f"?if_version={request_job('GET', '/version')['version']}")
        testbed.workload.wait_for_progress(testbed.clients.jobs[-1])
