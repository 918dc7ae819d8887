"""A flipped bit in a revision in etcd's database, which a Raft snapshot copies to a second member."""

import base64
import json
import os
import re
import ssl
from concurrent.futures import ThreadPoolExecutor

from tests.faults.named_machines import PEER_PORT, run_in_sandbox
from tests.faults.network import get_host
from tests.faults.recovery.test_seed_backups import submit_waiting_job
from tests.harness.api import ApiClient
from tests.harness.waiting import wait_until

# A member that lags by this many entries receives a snapshot.
ENTRY_COUNT = 10_400
WRITER_COUNT = 16
RECOVERY_TIMEOUT_SECONDS = 60


def commit_empty_entries(cluster, machine, count, encoded_key="eA=="):
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    with ApiClient(f"https://{get_host(machine)}:{PEER_PORT + 2}", None, context) as etcd:
        while count > 0:
            count -= etcd.send_request("POST", "/v3/kv/deleterange", {"key": encoded_key}).status == 200


def advance_log_past_snapshot(cluster):
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(
            executor.map(
                lambda _: commit_empty_entries(cluster, 0, ENTRY_COUNT // WRITER_COUNT), range(WRITER_COUNT)
            )
        )


def is_follower(cluster, seed):
    [member] = json.loads(cluster.run_etcdctl(seed.machine, "endpoint", "status", "--write-out=json"))
    return member["Status"].get("leader") != member["Status"]["header"]["member_id"]


def flip_record_revision(path, job_id, version=-1):
    """Flip one bit in the revision under which the database stores the job's record `version`."""
    pattern = rb"(.{8})_.{8}\n.roundtrip/jobs/" + job_id.encode() + rb"/record"
    matches = list(re.finditer(pattern, path.read_bytes(), re.DOTALL))
    revision = sorted({match[1] for match in matches})[version]
    with path.open("r+b") as file:
        for match in matches:
            if match[1] == revision:
                os.pwrite(file.fileno(), bytes([revision[4] ^ 1]), match.start(1) + 4)


def get_database_path(seed):
    return seed.get_member_directory() / "data/member/snap/db"


def submit_stored_job(seeds):
    """Return the ID of a job whose record is in each of the seeds' database files, before their last page."""
    job_id = submit_waiting_job(seeds[0], "job")
    for index in range(20):
        last_id = submit_waiting_job(seeds[0], f"later-{index}")
    wait_until(
        lambda: all(last_id.encode() in get_database_path(seed).read_bytes() for seed in seeds),
        "the databases have the jobs",
    )
    return job_id


@run_in_sandbox
def test_flipped_revision_on_two_members_loses_no_commit(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    job_id = submit_stored_job(seeds[:2])
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        flip_record_revision(get_database_path(seed), job_id)
    for seed in seeds:
        seed.start()
    wait_until(lambda: all(seed.is_healthy() for seed in seeds), "all seeds are back")
    wait_until(lambda: seeds[0].try_get_json("/v1/jobs"), "a coordinator answers")
    # This writes the record again.
    assert submit_waiting_job(seeds[0], "job") == job_id
    with seeds[2].connect_api() as api:
        response = api.send_until_available("GET", "/v1/jobs/job")
    assert response.status == 200
    assert response.parse_json()["state"] in ("queued", "running", "stalled")


@run_in_sandbox
def test_receiver_of_a_snapshot_repairs_its_flipped_revision(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    job_id = submit_stored_job(seeds[:2])
    submit_waiting_job(seeds[0], "job")
    advance_log_past_snapshot(cluster)
    # Either may send the snapshot. Nothing reads the superseded record, so neither notices the flip.
    for seed in seeds[:2]:
        flip_record_revision(get_database_path(seed), job_id, version=0)
    seeds[2].start()
    wait_until(lambda: "database_repaired" in seeds[2].read_log(), "the receiver repairs the snapshot")
    wait_until(seeds[2].is_in_quorum, "the receiver joins")
    assert job_id in cluster.run_etcdctl(2, "get", "--keys-only", f"roundtrip/jobs/{job_id}/record")


@run_in_sandbox
def test_flipped_revision_on_one_disk_does_not_stop_the_cluster(cluster):
    seeds = cluster.start_seeds()
    seeds[0].run_job("job")
    job_id = wait_until(lambda: seeds[0].try_get_json("/v1/jobs/job").get("job_id"), "the job has an ID")
    seeds[2].kill()
    advance_log_past_snapshot(cluster)
    # The admission moves the leadership to this member, which then sends the snapshot.
    follower = next(seed for seed in seeds[:2] if is_follower(cluster, seed))
    flip_record_revision(get_database_path(follower), job_id)

    def is_recovered():
        return (
            all(seed.is_healthy() for seed in seeds)
            and seeds[0].try_get_json("/v1/jobs/job").get("cycle_count") == 1
        )

    seeds[2].start()
    wait_until(lambda: "member_started" in seeds[2].read_log(), "the lagging seed is admitted")
    wait_until(
        lambda: seeds[2].is_in_quorum() or "member_exited" in seeds[2].read_log(), "it has the snapshot"
    )
    # etcd reads the revisions when it starts.
    for seed in seeds:
        seed.kill()
    for seed in seeds:
        seed.start()
    wait_until(is_recovered, "all seeds are back with the job", RECOVERY_TIMEOUT_SECONDS)


@run_in_sandbox
def test_two_uncorrectable_databases_beside_a_lagging_member_need_no_operator(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    job_id = submit_waiting_job(seeds[0], "job")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: seeds[2].is_in_quorum() or "an operator must decide" in seeds[2].read_log(), "the start ends"
    )
    assert "an operator must decide" not in seeds[2].read_log()
    status = wait_until(lambda: seeds[2].try_get_json("/v1/jobs/job"), "a coordinator answers")
    assert status["job_id"] == job_id


@run_in_sandbox
def test_lagging_member_copies_a_log_that_has_passed_a_snapshot(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    advance_log_past_snapshot(cluster)
    job_id = submit_waiting_job(seeds[0], "job")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: all(seed.is_healthy() for seed in seeds), "all seeds are back", RECOVERY_TIMEOUT_SECONDS
    )
    wait_until(lambda: "metadata.log_copied" in seeds[2].read_log(), "the lagging seed logs the copy")
    assert (
        wait_until(lambda: seeds[2].try_get_json("/v1/jobs/job"), "a coordinator answers")["job_id"] == job_id
    )


@run_in_sandbox
def test_damaged_members_do_not_interrupt_a_long_log_transfer(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    submit_waiting_job(seeds[0], "first")
    # About 28 pages.
    commit_empty_entries(cluster, 0, 600, base64.b64encode(b"x" * 100_000).decode())
    job_id = submit_waiting_job(seeds[0], "job")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()

    def count_pages():
        return seeds[2].read_log().count("metadata.log_copied")

    def count_retries():
        return sum(seed.read_log().count("log=readable") for seed in seeds[:2])

    wait_until(count_pages, "the transfer begins", RECOVERY_TIMEOUT_SECONDS)
    retry_count = count_retries()
    wait_until(lambda: count_pages() >= 25 or count_retries() > retry_count, "25 pages are copied", 180)
    assert count_pages() >= 25, "a damaged member tried its database again"
    status = wait_until(
        lambda: seeds[2].try_get_json("/v1/jobs/job"), "a coordinator answers", RECOVERY_TIMEOUT_SECONDS
    )
    assert status["job_id"] == job_id
