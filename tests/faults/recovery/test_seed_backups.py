"""Restores from etcd's own snapshots and from file copies, and the override."""

import base64
import contextlib
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from tests.faults.metadata_faults import replace_directory
from tests.faults.named_machines import PEER_PORT, SEEDS, run_in_sandbox
from tests.faults.network import get_host
from tests.harness.api import REQUEST_ERRORS, ApiClient
from tests.harness.etcd_server import EtcdServer
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.processes import has_active_thread
from tests.harness.program import Program
from tests.harness.waiting import wait_until

# Longer than the override waits for an unreachable seed.
OVERRIDE_OBSERVATION_SECONDS = 12


def generate_token_option():
    return f"--initial-cluster-token={secrets.token_hex(16)}"


def submit_waiting_job(node, name):
    """The job exists only in the metadata, because it has no manifest."""

    def submit_job():
        body = {"inputs": ["absent.csv"], "node_local": True, "expect_files": 1}
        with contextlib.suppress(*REQUEST_ERRORS), node.connect_api() as api:
            return api.send_request("PUT", f"/v1/jobs/{name}", body).parse_json().get("job_id")
        return None

    return wait_until(submit_job, "the job is confirmed")


def wait_for_job_ids(seeds):
    """Use the override if the seeds report a rollback."""
    has_overridden = False

    def list_jobs():
        nonlocal has_overridden
        if not has_overridden and any("metadata_rolled_back" in seed.read_log() for seed in seeds):
            (seeds[0].get_member_directory() / "accept-data-loss").touch()
            has_overridden = True
        return seeds[0].try_get_json("/v1/jobs")

    return {job["job"]: job["job_id"] for job in wait_until(list_jobs, "a coordinator answers")["jobs"]}


def append_log_entries(seed, entry_count, value):
    """Write `value` to an unused key of etcd at least `entry_count` times."""
    credentials = seed.cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    body = {"key": base64.b64encode(b"unused").decode(), "value": base64.b64encode(value).decode()}
    with ApiClient(f"https://{get_host(seed.machine)}:{PEER_PORT + 2}", None, context) as gateway:

        def try_put_key():
            with contextlib.suppress(*REQUEST_ERRORS):
                return gateway.send_request("POST", "/v3/kv/put", body).status == 200
            return False

        for _ in range(entry_count):
            wait_until(try_put_key, "etcd confirms the write")


def advance_database(seed):
    """Add at least 800 entries to the applied index in the seed's database file."""
    with ThreadPoolExecutor(20) as pool:
        list(pool.map(lambda _: append_log_entries(seed, 40, b"padding"), range(20)))
    path = seed.get_member_directory() / "data/member/snap/db"
    # The pages of the second marker are written only after the commit of the first.
    for index in range(2):
        append_log_entries(seed, 1, marker := f"marker-{seed.machine}-{index}".encode())
        wait_until(lambda: marker in path.read_bytes(), "the database has the marker")


@run_in_sandbox
def test_etcd_snapshot_is_restored_on_the_seeds(cluster):
    seeds = cluster.start_seeds()
    job_id = submit_waiting_job(seeds[0], "waiting")
    backup_path = cluster.directory / "backup.db"
    cluster.run_etcdctl(0, "endpoint", "health")
    cluster.run_etcdctl(0, "snapshot", "save", backup_path)
    for seed in seeds:
        seed.kill()
    members = ",".join(f"member-{index}=https://node{index}:7403" for index in SEEDS)
    token_option = generate_token_option()
    for index, seed in enumerate(seeds):
        data_directory = seed.get_member_directory() / "data"
        shutil.rmtree(data_directory)
        cluster.run_etcdctl(
            index,
            *("snapshot", "restore", backup_path, f"--data-dir={data_directory}", f"--name=member-{index}"),
            *(f"--initial-cluster={members}", f"--initial-advertise-peer-urls=https://node{index}:7403"),
            token_option,
        )
    for seed in seeds:
        seed.start()
    assert wait_until(lambda: wait_for_job_ids(seeds), "the job is back", 60) == {"waiting": job_id}
    # An empty member must get the restored keys, which no log entry has.
    seeds[0].wait_for_nodes(3)
    seeds[2].kill()
    shutil.rmtree(seeds[2].data_directory)
    seeds[2].start()
    wait_until(seeds[2].is_in_quorum, "the empty seed joins")
    assert job_id in cluster.run_etcdctl(2, "get", "--prefix", "--keys-only", "--consistency=s", "roundtrip/")


@run_in_sandbox
def test_file_copy_of_running_seeds_asks_for_the_override_which_works(cluster):
    seeds = cluster.start_seeds()
    seeds[0].run_job("job")
    wait_until(lambda: any(cluster.directory.glob("*/blobs/*manifest*.blob")), "a manifest is stored")
    for seed in seeds:
        os.kill(seed.get_etcd_pid(), signal.SIGSTOP)
    for seed in seeds:
        replace_directory(
            seed.get_member_directory() / "data/member/wal", cluster.directory / f"wal-{seed.machine}"
        )
    for seed in seeds:
        os.kill(seed.get_etcd_pid(), signal.SIGCONT)
    seeds[0].run_job("later")
    for seed in seeds:
        path = seed.get_member_directory() / "data/member/snap/db"
        wait_until(lambda: b"later" in path.read_bytes(), "the database has the later job")  # noqa: B023
    for seed in seeds:
        seed.kill()
    for seed in seeds:
        replace_directory(
            cluster.directory / f"wal-{seed.machine}", seed.get_member_directory() / "data/member/wal"
        )
        seed.start()
    wait_until(
        lambda: all("an operator must" in seed.read_log() for seed in seeds), "the seeds name the cause", 90
    )
    (seeds[1].get_member_directory() / "accept-data-loss").touch()
    wait_until(lambda: seeds[0].try_get_json("/v1/jobs/job").get("cycle_count") == 1, "the job is back")


@run_in_sandbox
def test_override_elects_a_coordinator_after_a_restore_of_databases_far_ahead_of_their_logs(cluster):
    """A member that starts on such data skips each new entry up to its database's applied index.

    Retried writes soon close a gap of a few entries, so the gaps are 800, 1,600 and 2,400 entries.
    """
    seeds = cluster.start_seeds()
    seeds[0].run_job("job")
    wait_until(lambda: any(cluster.directory.glob("*/blobs/*manifest*.blob")), "a manifest is stored")
    backup_by_directory = {}

    def back_up_directory(seed, name):
        directory = seed.get_member_directory() / "data/member" / name
        backup_by_directory[directory] = cluster.directory / f"{name}-{seed.machine}"
        etcd = psutil.Process(seed.get_etcd_pid())
        etcd.suspend()
        wait_until(lambda: not has_active_thread(etcd), "etcd is stopped")
        replace_directory(directory, backup_by_directory[directory])
        etcd.resume()

    for seed in seeds:
        back_up_directory(seed, "wal")
    for seed in seeds:
        advance_database(seed)
        back_up_directory(seed, "snap")
    for seed in seeds:
        seed.kill()
    for directory, backup in backup_by_directory.items():
        replace_directory(backup, directory)
    (seeds[1].get_member_directory() / "accept-data-loss").touch()
    for seed in seeds:
        seed.start()
    wait_until(lambda: seeds[0].try_get_json("/v1/jobs"), "a coordinator answers")
    wait_until(lambda: seeds[0].try_get_json("/v1/jobs/job").get("cycle_count") == 1, "the job is back")
    seeds[0].run_job("later")


@run_in_sandbox
def test_override_waits_for_a_seed_that_is_reading_its_log(cluster):
    seeds = cluster.start_seeds()
    seeds[1].kill()
    job_id = submit_waiting_job(seeds[0], "waiting")
    for seed in seeds:
        seed.kill()
    shutil.rmtree(seeds[2].data_directory)
    # Opening a FIFO blocks the supervisor as a hung disk does.
    fifo_path = seeds[0].get_member_directory() / "etcd.log"
    fifo_path.unlink()
    os.mkfifo(fifo_path)
    seeds[0].start()
    wait_until(lambda: "node_started" in seeds[0].read_log(), "the intact seed runs")
    (seeds[1].get_member_directory() / "accept-data-loss").touch()
    for seed in seeds[1:]:
        seed.start()
    time.sleep(OVERRIDE_OBSERVATION_SECONDS)
    assert "member_started" not in seeds[1].read_log()
    with fifo_path.rename(fifo_path.with_name("fifo")).open():
        assert wait_for_job_ids(seeds) == {"waiting": job_id}


@run_in_sandbox
def test_override_starts_an_empty_seed_without_the_dead_seeds_name(cluster):
    seeds = cluster.start_seeds()
    job_id = submit_waiting_job(seeds[0], "waiting")
    # A linearizable read, so that this member has the job.
    cluster.run_etcdctl(0, "get", "absent")
    for seed in seeds[1:]:
        seed.kill()
    shutil.rmtree(seeds[1].data_directory)
    cluster.write_hosts(SEEDS, node2=None)
    seeds[1].start()
    (seeds[0].get_member_directory() / "accept-data-loss").touch()
    wait_until(seeds[1].is_in_quorum, "the empty seed joins")
    assert wait_for_job_ids(seeds[:2]) == {"waiting": job_id}
    # The refilled log is an ordinary one, and admits the replacement of the dead seed.
    shutil.rmtree(seeds[2].data_directory)
    cluster.write_hosts(SEEDS)
    seeds[2].start()
    wait_until(seeds[2].is_in_quorum, "the replacement joins")
    for seed in seeds:
        seed.kill()
    for seed in seeds:
        seed.start()
    wait_until(lambda: all(seed.is_in_quorum() for seed in seeds), "all seeds restart")
    assert "data_discarded" not in seeds[1].read_log()
    assert wait_for_job_ids(seeds) == {"waiting": job_id}


def test_override_continues_from_a_restored_external_etcd(tmp_path):
    with (
        EtcdServer(tmp_path / "etcd") as etcd,
        NodeCluster(Program(), tmp_path / "cluster", 3, seed_count=1, etcd_endpoints=etcd.url) as cluster,
    ):
        client, backup_path = cluster.get_client(1), tmp_path / "backup.db"
        subprocess.run(["etcdctl", "--endpoints", etcd.url, "snapshot", "save", backup_path], check=True)
        for _ in range(3):
            cluster.kill_nodes(0)
            cluster.start_nodes(0)
        client.submit_job("job", write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")]), wait=True)
        wait_until(lambda: any(cluster.directory.glob("*/blobs/*manifest*.blob")), "a manifest is stored")
        cluster.kill_nodes(0)
        etcd.kill()
        shutil.rmtree(tmp_path / "etcd/data")
        subprocess.run(
            [
                "etcdctl",
                "snapshot",
                "restore",
                backup_path,
                "--data-dir",
                tmp_path / "etcd/data",
                generate_token_option(),
            ],
            check=True,
        )
        etcd.start()
        cluster.spawn_nodes(0)
        directory = cluster.get_data_directory(0)
        wait_until(
            lambda: "metadata_rolled_back" in (directory / "node.log").read_text(), "the loss is reported"
        )
        override_path = directory / "metadata/member-0/accept-data-loss"
        override_path.parent.mkdir(parents=True)
        override_path.touch()
        wait_until(
            lambda: client.run("status", "job", expected_exit_code=None).exit_code == 0, "the job is back"
        )
        assert client.get_status("job")["cycle_count"] == 1 and not override_path.exists()
