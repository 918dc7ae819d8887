"""Opens the data directories that the released programs wrote; see release_fixture.py."""

import itertools
import json
import lzma
import subprocess
import tarfile
from pathlib import Path

import pytest

from tests.cluster.jobs import STRATEGIES, UNARCHIVED_JOB_COUNT, check_complete
from tests.cluster.recovery.release_fixture import (
    ID_KINDS,
    MAX_LENGTH,
    REQUIRED_TASK_KINDS,
    describe_job,
    lock_ports,
)
from tests.harness.client import parse_components, parse_csv, parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_answer, check_fields, check_same_items
from tests.harness.waiting import wait_until

ARCHIVE_PATHS = sorted(Path(__file__).with_name("releases").glob("*.tar.xz"))
# These were written without the check of REQUIRED_TASK_KINDS, and some of their jobs lack child tasks.
UNCHECKED_ARCHIVE_NAMES = ("a57970d.tar.xz", "888d8f9.tar.xz")
STORED_KEYS = (
    *("job_id", "state", "phase", "account_count", "edge_count", "component_digest", "partition_count"),
    *("range_count", "finished_ranges", "cycle_count", "cycle_digest", "segment_bytes"),
)


def read_expected_answer(cluster, recorded_status):
    """Read a complete job. Its recorded digests are those of an answer that NetworkX has confirmed."""
    answer = cluster.client.read_answer(recorded_status["job"])
    check_fields(recorded_status, answer.compute_status_fields(MAX_LENGTH))
    return answer


def check_stored_job(cluster, job, recorded, expected):
    """The job reads as the release left it, with exactly the cycles of its finished ranges."""
    actual, status = describe_job(cluster, job), recorded["status"]
    check_fields(actual["status"], {key: status[key] for key in STORED_KEYS})
    if recorded.get("is_archived"):
        assert not actual["status"]["partitions"]
    if status["phase"] != "scc":
        assert parse_components(cluster.client.run("components", job).stdout) == expected.components
    if "ranks" not in recorded:
        return
    check_same_items("ranks", actual["ranks"], recorded["ranks"])
    check_same_items("segments", actual["segment_ids"], recorded["segment_ids"])
    ranks = {
        account: int(rank) for account, rank in parse_csv("\n".join(recorded["ranks"])) if rank != "rank"
    }
    finished_ranks = {rank for first, end in status["finished_ranges"] for rank in range(first, end)}
    result = cluster.client.run("cycles", job, expected_exit_code=3 if status["partial"] else 0)
    check_same_items(
        "cycles",
        parse_cycles(result.stdout),
        [cycle for cycle in expected.cycles if min(map(ranks.get, cycle)) in finished_ranks],
    )


def check_resumed_job(cluster, job, recorded, expected):
    """The input no longer exists, so no committed phase can have run again."""
    status = cluster.client.run_json("resume", job, "--wait")
    check_complete(status)
    check_fields(status, expected.compute_status_fields(MAX_LENGTH))
    check_answer(cluster.client.read_answer(job), expected)
    cluster.client.run("verify", job)
    if "ranks" in recorded:
        actual = describe_job(cluster, job)
        check_same_items("ranks", actual["ranks"], recorded["ranks"])
        assert status["range_count"] == recorded["status"]["range_count"]
        assert set(actual["segment_ids"]) >= set(recorded["segment_ids"])


def archive_jobs(cluster, jobs, directory):
    """Afterwards the coordinator has to read each of the complete `jobs` from its manifest."""
    path = write_edges(directory / "later.csv", [("a", "b"), ("b", "a")])
    for index in range(UNARCHIVED_JOB_COUNT):
        cluster.client.submit_job(f"later-{index}", path, wait=True)
    wait_until(
        lambda: not any(cluster.client.get_status(job)["partitions"] for job in jobs), "the jobs are archived"
    )
    cluster.stop()
    cluster.start()


@pytest.mark.parametrize(
    "archive_path",
    [path for path in ARCHIVE_PATHS if path.name not in UNCHECKED_ARCHIVE_NAMES],
    ids=lambda path: path.name,
)
def test_archive_has_open_child_ranges_and_slices(archive_path):
    with tarfile.open(archive_path) as archive:
        jobs = json.load(archive.extractfile("jobs.json"))
    for id_kind, strategy, name in itertools.product(ID_KINDS, STRATEGIES, REQUIRED_TASK_KINDS):
        job = f"{id_kind}-{strategy}-{name}"
        assert jobs[job]["status"]["cycle_count"], job
        assert jobs[job]["child_tasks"].keys() >= REQUIRED_TASK_KINDS[name], job


@pytest.mark.parametrize("archive_path", ARCHIVE_PATHS, ids=lambda path: path.name)
def test_jobs_of_a_release_are_readable_and_resume_exactly(program, tmp_path, archive_path):
    subprocess.run(
        ["tar", "--extract", "--no-same-owner"],
        input=lzma.decompress(archive_path.read_bytes()),
        cwd=tmp_path,
        check=True,
    )
    jobs = json.loads((tmp_path / "jobs.json").read_text())
    with lock_ports(), LocalCluster(program, tmp_path / "cluster") as cluster:
        answers = {
            kind: read_expected_answer(cluster, jobs[f"{kind}-join-complete"]["status"]) for kind in ID_KINDS
        }
        for check_job in (check_stored_job, check_resumed_job):
            for job, recorded in jobs.items():
                print(check_job.__name__, job)
                check_job(cluster, job, recorded, answers[recorded["id_kind"]])
        archive_jobs(cluster, jobs, tmp_path)
        for job, recorded in jobs.items():
            check_answer(cluster.client.read_answer(job), answers[recorded["id_kind"]])
        logs = [path.read_text() for path in cluster.data_directory.glob("*/node.log")]
        assert logs
        assert not any("job_metadata_damaged" in log or "entry_repaired" in log for log in logs)
