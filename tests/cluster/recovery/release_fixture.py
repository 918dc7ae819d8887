r"""Writes the data directory that test_release_upgrade.py opens, with a released program:

    ./dev exec python -m tests.cluster.recovery.release_fixture PROGRAM \
        tests/cluster/recovery/releases/VERSION.tar.xz

The archive holds `cluster/` without credentials and logs, and what the program reported in `jobs.json`.
All jobs with one kind of ID have the same answer. It takes about 11 minutes.
"""

import contextlib
import fcntl
import itertools
import json
import lzma
import random
import re
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import astuple
from pathlib import Path

from tests.cluster.jobs import STRATEGIES, UNARCHIVED_JOB_COUNT
from tests.faults.history import PHASES
from tests.faults.machine import ShimSettings
from tests.faults.sandbox import compile_shim
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import assign_ids, draw_graph, write_edges
from tests.harness.oracle import check_answer, solve_with_networkx
from tests.harness.ports import get_lock_path
from tests.harness.program import REPOSITORY_ROOT, Program, format_options
from tests.harness.waiting import wait_until

MAX_LENGTH = 6
ID_KINDS = ("integer", "mixed")
# The stored addresses fix the ports. Other clusters take this block only when thousands of ports are in use.
FIRST_PORT = 4608
NODE_COUNT = 3
HUB_COUNT = 3
LAYER_SIZE = 1100
BRIDGE_COUNT = 400
DETOUR_DEGREE = 4
# Small components, whose vertices fill the last ranges.
TRIANGLE_COUNT = 1000
TRY_COUNT_MAX = 10
# The child tasks that the job `{id_kind}-{strategy}-{name}` must have, by name.
REQUIRED_TASK_KINDS = {"ranges": {"open_range"}, "slices": {"committed_slice", "open_slice"}}
# Less than the search of a hub needs, so that both strategies slice it at any speed of the machine.
SEARCH_MEMORY_BYTES = 32 << 10
# The cancelled job has enough commits for two compactions.
COMPACTION_COUNT_MIN = 2
COMPACTED_RANGE_COUNT = 4000
COMPACTED_FINISHED_COUNT = 1200
BLOB_FOOTER_BYTES = 40
MANIFEST_DELAY_SECONDS = 1.5
# The phases before the search last long enough to be cancelled.
THROTTLED = ShimSettings(sync_delay_microseconds=100_000, send_delay_microseconds=25_000)
# A search task returns children after a few steps, and the path search, with its many queries, still ends.
SEARCH_THROTTLED = ShimSettings(sync_delay_microseconds=100_000, send_delay_microseconds=4_000)
# A job with thousands of ranges still lasts long enough to be cancelled.
LIGHTLY_THROTTLED = ShimSettings(sync_delay_microseconds=10_000, send_delay_microseconds=2_000)


@contextlib.contextmanager
def lock_ports():
    with get_lock_path(FIRST_PORT).open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def write_shim_settings(path, settings):
    """Running nodes have mapped `path`, so it is overwritten without truncation."""
    path.touch()
    with path.open("r+b") as file:
        file.write(b"".join(struct.pack("q", value) for value in astuple(settings)))


def build_graph(id_kind):
    """Return a graph, and two lists of further edges that change no cycle and no component.

    hub -> "out" -> layer a -> layer b -> a path longer than MAX_LENGTH -> layer c -> layer d -> "in" -> hub.
    Bridges from a to d close the hubs' cycles. The layers e, f and g lie beside the middle of the path.
    The detour edges lead from b through e and f to g. They end so many paths at MAX_LENGTH that the path
    search is abandoned, and the kernel slices the hubs. The heavy edges join a to b, and c to d, completely.
    """
    generator = random.Random(1)
    a, b, c, d, e, f, g = ([(name, index) for index in range(LAYER_SIZE)] for name in "abcdefg")
    path = [("path", index) for index in range(MAX_LENGTH)]
    edges = [*draw_graph(generator, MAX_LENGTH), *itertools.pairwise(path)]
    for index in range(HUB_COUNT):
        edges += itertools.pairwise((("in", index), ("hub", index), ("out", index)))
        edges += [(("out", index), vertex) for vertex in a] + [(vertex, ("in", index)) for vertex in d]
        # These cycles of length 2 give the hubs the lowest ranks.
        for leaf in range(2 * round(LAYER_SIZE**0.5)):
            edges += itertools.pairwise((("hub", index), ("leaf", index, leaf), ("hub", index)))
    for index in range(LAYER_SIZE):
        edges += [(a[index], b[index]), (b[index], path[0]), (path[-1], c[index]), (c[index], d[index])]
        for layer in (e, f, g):
            edges += itertools.pairwise((path[2], layer[index], path[3]))
    for index in range(BRIDGE_COUNT):
        edges += itertools.pairwise((generator.choice(a), ("bridge", index), generator.choice(d)))
    # Gives every range and every child range a cycle.
    edges += [(vertex, vertex) for vertex in (*a, *b, *c, *d)]
    # The center has rank 0, so the first range that finishes has cycles.
    for index in range(LAYER_SIZE):
        edges += itertools.pairwise(("center", ("leaf", index), "center"))
    for index in range(TRIANGLE_COUNT):
        edges += itertools.pairwise(("triangle", index, corner % 3) for corner in range(4))
    vertices = list(dict.fromkeys(itertools.chain(*edges)))
    loops = assign_ids(generator, zip(vertices, vertices, strict=True), id_kind)
    ids = {vertex: account for vertex, (account, _) in zip(vertices, loops, strict=True)}
    heavy_edges = [*itertools.product(a, b), *itertools.product(c, d)]
    detour_edges = [
        (layer[index], next_layer[index - offset])
        for layer, next_layer in itertools.pairwise((b, e, f, g))
        for index, offset in itertools.product(range(LAYER_SIZE), range(DETOUR_DEGREE))
    ]
    groups = (edges, detour_edges, heavy_edges)
    return [[(ids[source], ids[target]) for source, target in group] for group in groups]


def count_child_tasks(manifest_path, segment_bytes):
    """Count the committed and the open child tasks that are slices, or the rest of a range with a segment."""
    content = manifest_path.read_bytes()
    [size] = struct.unpack_from("Q", content, -BLOB_FOOTER_BYTES)
    command = ["protoc", "--decode=roundtrip.JobManifest", "cluster/records.proto"]
    text = subprocess.check_output(command, input=content[:size], cwd=REPOSITORY_ROOT / "src").decode()
    listed_bytes = sum(map(int, re.findall(r"segment \{.*? size: (\d+)", text, re.DOTALL)))
    assert listed_bytes == segment_bytes, f"{manifest_path} lists {listed_bytes} of {segment_bytes} bytes"
    open_tasks, counts = {}, Counter()
    for attempt in text.split("\ncommits {")[1:]:
        has_segment = "segment {" in attempt
        for commit in attempt.split("joint_commits {"):
            fields = {name: int(value) for name, value in re.findall(r"(\w+_id): (\d+)", commit)}
            if (kind := open_tasks.pop(fields.get("task_id"), None)) and has_segment:
                counts[f"committed_{kind}"] += 1
            for task_id, child in enumerate(commit.split("children {")[1:], fields.get("first_child_id", 0)):
                if "forward_depth" in child:
                    open_tasks[task_id] = "slice"
                elif has_segment and "end_start" in child and "slice {" not in child:
                    open_tasks[task_id] = "range"
    return counts + Counter(f"open_{kind}" for kind in open_tasks.values())


def count_history_batches(cluster, job_id):
    """Count the batches of compacted commits that etcd holds for `job_id`."""
    host, port = cluster.list_nodes()[0].id.rsplit(":", 1)
    credentials = cluster.data_directory / "credentials"
    options = format_options(
        endpoints=f"https://{host}:{int(port) + 2}",
        cacert=credentials / "ca.pem",
        cert=credentials / "node.pem",
        key=credentials / "node-key.pem",
    )
    keys = subprocess.check_output(["etcdctl", *options, "get", "--keys-only", "--prefix", ""], text=True)
    return len(set(re.findall(rf"history/{job_id}/(\w+)/", keys)))


def describe_job(cluster, job):
    status = cluster.client.get_status(job)
    if status["phase"] not in ("search", "done"):
        return {"status": status}
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        segments = api.get_json(f"/v1/jobs/{job}/segments")["segments"]
    ranks = cluster.client.run("ranks", job).stdout
    return {
        "status": status,
        "ranks": sorted(ranks.splitlines()),
        "segment_ids": [segment["id"] for segment in segments],
    }


def cancel_when(client, job, is_reached):
    def can_cancel():
        status = client.get_status(job)
        return is_reached(status) or not status["partial"]

    wait_until(can_cancel, f"{job} can be cancelled", interval_seconds=0)
    return client.run_json("cancel", job)


def advance_search(cluster, job):
    """Resume the cancelled job until it commits further cycles. Return its status and its child tasks."""
    before = cluster.client.run_json("resume", job)
    status = cancel_when(
        cluster.client, job, lambda status: status["segment_bytes"] > before["segment_bytes"]
    )
    time.sleep(MANIFEST_DELAY_SECONDS)
    paths = cluster.data_directory.glob(f"node-*/blobs/{status['job_id']}+*+manifest-*.blob")
    manifest_path = max(paths, key=lambda path: path.name.split("+")[-1])
    return status, count_child_tasks(manifest_path, status["segment_bytes"])


def write_job(cluster, job, specification, phase, task_kinds):
    """Leave the job in `phase`; in the search, with a finished cycle and child tasks of all `task_kinds`."""
    for _ in range(TRY_COUNT_MAX):
        with cluster.connect_api(cluster.list_nodes()[0]) as api:
            api.send_request("PUT", f"/v1/jobs/{job}", specification)
        status = cancel_when(
            cluster.client, job, lambda status: PHASES.index(status["phase"]) >= PHASES.index(phase)
        )
        counts = {}
        while status["phase"] == phase:
            assert status["state"] == ("complete" if phase == "done" else "cancelled"), status
            if phase != "search" or (status["cycle_count"] and counts.keys() >= task_kinds):
                return counts
            status, counts = advance_search(cluster, job)
            print(job, status["finished_range_count"], status["cycle_count"], dict(counts), flush=True)
        cluster.client.run("delete", job)
    raise AssertionError(f"{job} passed the expected state {TRY_COUNT_MAX} times")


def write_history_jobs(cluster, path, id_kind):
    """Write jobs with compacted commits. The later ones make a release archive the earlier complete jobs."""
    specification = {"inputs": [str(path)], "max_length": MAX_LENGTH, "ranges": COMPACTED_RANGE_COUNT}
    job = f"{id_kind}-compacted-cancelled"
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        api.send_request("PUT", f"/v1/jobs/{job}", specification)
    status = cancel_when(
        cluster.client, job, lambda status: status["finished_range_count"] >= COMPACTED_FINISHED_COUNT
    )
    assert status["state"] == "cancelled", status
    yield job, {}
    for name, range_count in (("compacted", COMPACTED_FINISHED_COUNT), ("small", 5)):
        job = f"{id_kind}-{name}-complete"
        yield job, write_job(cluster, job, specification | {"ranges": range_count}, "done", set())


def write_jobs(cluster, input_directory, settings_path, id_kind):
    edges, detour_edges, heavy_edges = build_graph(id_kind)
    sparse_path = write_edges(input_directory / f"sparse-{id_kind}.csv", edges)
    detour_path = write_edges(input_directory / f"detour-{id_kind}.csv", edges + detour_edges)
    heavy_path = write_edges(input_directory / f"heavy-{id_kind}.csv", edges + heavy_edges)
    for name, strategies, path, range_count, phase in (
        ("ranges", STRATEGIES, sparse_path, 12, "search"),
        ("slices", STRATEGIES, detour_path, 12, "search"),
        ("heavy", STRATEGIES, heavy_path, 48, "search"),
        ("after-ingest", STRATEGIES, sparse_path, 5, "scc"),
        ("after-scc", STRATEGIES, sparse_path, 5, "partition"),
        ("complete", ["join"], sparse_path, 5, "done"),
    ):
        task_kinds = REQUIRED_TASK_KINDS.get(name, set())
        write_shim_settings(settings_path, THROTTLED if phase in ("scc", "partition") else SEARCH_THROTTLED)
        for strategy in strategies:
            job = f"{id_kind}-{strategy}-{name}"
            specification = {"inputs": [str(path)], "max_length": MAX_LENGTH, "strategy": strategy}
            specification |= {"partitions": NODE_COUNT, "ranges": range_count}
            if task_kinds:
                specification["search_memory_limit"] = SEARCH_MEMORY_BYTES
            yield job, write_job(cluster, job, specification, phase, task_kinds)
    check_answer(cluster.client.read_answer(job), solve_with_networkx(edges, MAX_LENGTH))
    write_shim_settings(settings_path, LIGHTLY_THROTTLED)
    yield from write_history_jobs(cluster, sparse_path, id_kind)


def record_histories(cluster, jobs):
    """Add `is_archived` and `history_batch_count` to each of `jobs`, and assert the expected values."""
    complete_jobs = [job for job, recorded in jobs.items() if recorded["status"]["state"] == "complete"]
    archived_jobs = complete_jobs[:-UNARCHIVED_JOB_COUNT]
    assert archived_jobs, complete_jobs
    wait_until(
        lambda: not any(cluster.client.get_status(job)["partitions"] for job in archived_jobs),
        f"{archived_jobs} are archived",
    )
    for job, recorded in jobs.items():
        batch_count = count_history_batches(cluster, recorded["status"]["job_id"])
        recorded.update(is_archived=job in archived_jobs, history_batch_count=batch_count)
        if "compacted" in job and job not in archived_jobs:
            assert batch_count >= COMPACTION_COUNT_MIN, f"{job} has {batch_count} history batches"


def write_fixture(program_path, scratch_directory):
    directory = scratch_directory / "fixture"
    (directory / "cluster").mkdir(parents=True)
    layout = {"format": "roundtrip-local-cluster", "version": 1, "port_blocks": [FIRST_PORT], "etcd": ""}
    layout |= {
        "nodes": NODE_COUNT,
        "seed_nodes": NODE_COUNT,
        "threads": 1,
        "node_memory": 128 << 20,
        "node_disk": 0,
    }
    (directory / "cluster" / "cluster.json").write_text(json.dumps(layout))
    settings_path = scratch_directory / "shim-settings"
    write_shim_settings(settings_path, THROTTLED)
    environment = {"LD_PRELOAD": str(compile_shim(scratch_directory)), "FAULT_SHIM_FILE": str(settings_path)}
    with lock_ports(), LocalCluster(Program(program_path, environment), directory / "cluster") as cluster:
        jobs = {
            job: describe_job(cluster, job) | {"id_kind": id_kind, "child_tasks": counts}
            for id_kind in ID_KINDS
            for job, counts in write_jobs(cluster, scratch_directory / "input", settings_path, id_kind)
        }
        record_histories(cluster, jobs)
    (directory / "jobs.json").write_text(json.dumps(jobs))
    return directory


def write_archive(directory, archive_path):
    paths = [
        path
        for path in directory.rglob("*")
        if path.suffix not in (".pem", ".log")
        and "credentials" not in path.parts
        and path.name != "client.json"
    ]
    # Equal and similar blobs become adjacent, which saves two fifths.
    paths.sort(key=lambda path: (path.name.split("+")[-1], path.stat().st_size))
    command = ["tar", "--create", "--no-recursion", "--sparse", "--hole-detection=raw", "--numeric-owner"]
    content = subprocess.check_output(
        [*command, *(path.relative_to(directory) for path in paths)], cwd=directory
    )
    archive_path.write_bytes(lzma.compress(content, preset=9 | lzma.PRESET_EXTREME))


def main():
    program_path, archive_path = map(Path, sys.argv[1:])
    if archive_path.exists():
        sys.exit(f"{archive_path} exists, and an archive is never replaced")
    with tempfile.TemporaryDirectory() as scratch_directory:
        write_archive(write_fixture(program_path.resolve(), Path(scratch_directory)), archive_path)


if __name__ == "__main__":
    main()
