"""Restores with `etcdctl`, as the release 7a19867 documented them. They must keep working."""

import contextlib
import os
import re
import secrets
import shutil
import subprocess

from tests.faults.metadata_faults import replace_directory
from tests.faults.named_machines import run_in_sandbox
from tests.faults.recovery.test_seed_backups import (
    advance_database,
    append_log_entries,
    submit_waiting_job,
    wait_for_job_ids,
)
from tests.harness.waiting import wait_until

# No test holds this many elections.
HIGH_RAFT_TERM = 1_000_000
HARD_STATE_RECORD_TYPE = 3
CRC32C_POLYNOMIAL = 0x82F63B78
TERM_EPOCH_BYTES = slice(16, 24)
COPY_BLOBS_SCRIPT = """mkdir -p -m 700 /var/lib/roundtrip
rm -f /var/lib/roundtrip/term
cp -R /backup/blobs /var/lib/roundtrip/"""
COPY_DATABASE_SCRIPT = 'cp "/snapshot/metadata/member-$INDEX/data/member/snap/db" /backup/metadata.db'
RESTORE_SCRIPT = """data=/var/lib/roundtrip/metadata/member-$INDEX/data
rm -rf "$data"
etcdctl snapshot restore /backup/metadata.db --data-dir "$data" --name "member-$INDEX" \\
  --initial-advertise-peer-urls "https://$HOST:7403" --initial-cluster-token "${CLUSTER_TOKEN:?}" """


def generate_cluster_token():
    return secrets.token_hex(16)


def get_backup_directory(node):
    return node.cluster.directory / f"backup-{node.machine}"


def save_metadata(seed):
    # The member has applied every earlier commit once it confirms a write.
    append_log_entries(seed, 1, b"barrier")

    def try_save_snapshot():
        with contextlib.suppress(subprocess.CalledProcessError):
            seed.cluster.run_etcdctl(seed.machine, "snapshot", "save", seed.cluster.directory / "metadata.db")
            return True
        return False

    wait_until(try_save_snapshot, "etcd's snapshot is saved")


def run_manual_commands(node, script, **variables):
    path_by_manual_path = {
        "/var/lib/roundtrip": node.data_directory,
        "/backup/metadata.db": node.cluster.directory / "metadata.db",
        "/backup/metadata.backup": node.cluster.directory / "metadata.backup",
        "/etc/roundtrip/credentials": node.cluster.directory / "credentials",
        "/snapshot": get_backup_directory(node),
        "/backup/blobs": get_backup_directory(node) / "blobs",
    }
    script = re.sub("|".join(path_by_manual_path), lambda match: str(path_by_manual_path[match[0]]), script)
    command = [*node.cluster.get_command_prefix(node.machine), "sh", "-ec", script]
    subprocess.run(command, env=os.environ | variables, check=True)


def restore_metadata(seeds, cluster_token, extra_option=""):
    members = ",".join(f"member-{seed.machine}=https://node{seed.machine}:7403" for seed in seeds)
    script = f"{RESTORE_SCRIPT} --initial-cluster {members} {extra_option}"
    for index, seed in enumerate(seeds):
        run_manual_commands(seed, script, INDEX=str(index), HOST=f"node{index}", CLUSTER_TOKEN=cluster_token)


def kill_nodes(nodes):
    for node in nodes:
        node.kill()


def restart_seeds(seeds):
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: all(seed.is_in_quorum() and seed.is_healthy() for seed in seeds), "the seeds are ready"
    )


def encode_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def decode_varint(data):
    return data[0] if data[0] < 0x80 else data[0] & 0x7F | decode_varint(data[1:]) << 7


def extend_crc32c(checksum, data):
    checksum ^= 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (CRC32C_POLYNOMIAL if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def set_raft_term(seed, term):
    """Append a hard state with `term` to a log that was just restored, as that many elections would."""
    (path,) = (seed.get_member_directory() / "data/member/wal").glob("*.wal")
    record_prefix = bytes([0x08, HARD_STATE_RECORD_TYPE, 0x10])
    with path.open("r+b") as file:
        end_offset = 0
        while header := int.from_bytes(file.read(8), "little"):
            record = file.read(header % (1 << 56))
            checksum = decode_varint(record[len(record_prefix) :])
            if record.startswith(record_prefix):
                # The data follows its tag and a length of one byte.
                hard_state = record[len(record_prefix + encode_varint(checksum)) + 2 :]
            end_offset = file.seek((header >> 56) % 8, os.SEEK_CUR)
        assert hard_state.startswith(b"\x08\x01")
        hard_state = b"\x08" + encode_varint(term) + hard_state[2:]
        record = record_prefix + encode_varint(extend_crc32c(checksum, hard_state))
        record += bytes([0x1A, len(hard_state)]) + hard_state
        padding_size = -len(record) % 8
        header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
        file.seek(end_offset)
        file.write(header.to_bytes(8, "little") + record + bytes(padding_size))


def restore_twice(seeds, first_token, second_token):
    """Back up the last seed's directory between the restores, and return the ID of a job after them."""

    def restore_without_override(cluster_token):
        kill_nodes(seeds)
        restore_metadata(seeds, cluster_token)
        # Otherwise an election after the backup would require the override.
        for seed in seeds:
            (seed.data_directory / "term").unlink(missing_ok=True)

    save_metadata(seeds[0])
    restore_without_override(first_token)
    for seed in seeds:
        set_raft_term(seed, HIGH_RAFT_TERM)
    database_directory = seeds[-1].get_member_directory() / "data/member/snap"
    replace_directory(database_directory, database_copy := seeds[-1].cluster.directory / "snap")
    restart_seeds(seeds)
    # The first entry is in the member's log file once it has applied the second.
    append_log_entries(seeds[-1], 2, b"barrier")
    seeds[-1].kill()
    # The kill may leave the database ahead of the log, which would be another reason to discard both.
    replace_directory(database_copy, database_directory)
    replace_directory(seeds[-1].data_directory, get_backup_directory(seeds[-1]))
    save_metadata(seeds[0])
    restore_without_override(second_token)
    restart_seeds(seeds)
    return submit_waiting_job(seeds[0], "waiting")


def check_rolled_back_seed_rejoins(seed, job_id):
    replace_directory(get_backup_directory(seed), seed.data_directory)
    seed.start()
    # If a comparison prefers the old log, the other databases may be ahead of it, and then count as damaged.
    decision_pattern = "metadata.member_started|an operator must decide"
    wait_until(lambda: re.search(decision_pattern, seed.read_log()), "the member's start is decided")
    assert "metadata.data_discarded" in seed.read_log().split("metadata.member_started")[0]
    wait_until(seed.is_in_quorum, "the rolled-back member joins")
    jobs = wait_until(lambda: seed.try_get_json("/v1/jobs"), "a coordinator answers")["jobs"]
    assert [job["job_id"] for job in jobs] == [job_id]


@run_in_sandbox
def test_comparison_discards_a_log_of_an_earlier_restore(cluster):
    seeds = cluster.start_seeds()
    job_id = restore_twice(seeds, generate_cluster_token(), generate_cluster_token())
    kill_nodes(seeds)
    for seed in seeds[:-1]:
        seed.start()
    check_rolled_back_seed_rejoins(seeds[-1], job_id)


@run_in_sandbox
def test_comparison_discards_a_log_of_an_earlier_restore_with_the_same_cluster_token(cluster):
    seeds = cluster.start_seeds()
    job_id = restore_twice(seeds, "etcd-cluster", "etcd-cluster")
    kill_nodes(seeds)
    for seed in seeds[:-1]:
        seed.start()
    check_rolled_back_seed_rejoins(seeds[-1], job_id)


@run_in_sandbox
def test_admission_discards_a_log_of_a_later_term_despite_a_reused_cluster_token(cluster):
    seeds = cluster.start_seeds(range(5))
    job_id = restore_twice(seeds, "etcd-cluster", "etcd-cluster")
    # One seed stays down, so that a slow election cannot cause a comparison.
    kill_nodes(seeds[-2:])
    check_rolled_back_seed_rejoins(seeds[-1], job_id)


def has_saved_epoch(node):
    """A node also saves `term` before its first heartbeat, with the epoch 0."""
    path = node.data_directory / "term"
    return path.exists() and any(path.read_bytes()[TERM_EPOCH_BYTES])


def back_up_and_reinstall_nodes(cluster):
    """Return three seeds and a worker, all stopped, whose `term` files name a new, empty cluster."""
    nodes = [*cluster.start_seeds(), cluster.start_node(3)]
    nodes[0].wait_for_nodes(len(nodes))
    nodes[0].run_job("job")
    save_metadata(nodes[0])
    kill_nodes(nodes)
    for node in nodes:
        node.data_directory.rename(get_backup_directory(node))
        node.start()
    wait_until(lambda: all(map(has_saved_epoch, nodes)), "each node has a term")
    kill_nodes(nodes)
    return nodes


def check_job_is_restored(cluster, nodes):
    nodes[0].wait_for_nodes(len(nodes))
    client = cluster.get_client(nodes[-1])
    wait_until(
        lambda: client.run("verify", "job", expected_exit_code=None).exit_code == 0, "the job is intact"
    )


@run_in_sandbox
def test_blobs_are_restored_into_an_absent_data_directory(cluster):
    nodes = back_up_and_reinstall_nodes(cluster)
    for node in nodes:
        shutil.rmtree(node.data_directory)
        run_manual_commands(node, COPY_BLOBS_SCRIPT)
    restore_metadata(nodes[:-1], generate_cluster_token())
    for node in nodes:
        node.start()
    check_job_is_restored(cluster, nodes)


@run_in_sandbox
def test_backup_is_restored_on_reinstalled_nodes_that_have_run(cluster):
    nodes = back_up_and_reinstall_nodes(cluster)
    for node in nodes:
        run_manual_commands(node, COPY_BLOBS_SCRIPT)
    restore_metadata(nodes[:-1], generate_cluster_token())
    for node in nodes:
        node.start()
    wait_until(lambda: nodes[-1].is_healthy() or "names cluster" in nodes[-1].read_log(), "a seed answers")
    assert "names cluster" not in nodes[-1].read_log()
    check_job_is_restored(cluster, nodes)


@run_in_sandbox
def test_node_with_the_term_of_another_cluster_names_a_remedy_that_works(cluster):
    *seeds, worker = nodes = back_up_and_reinstall_nodes(cluster)
    term_path = worker.data_directory / "term"
    foreign_term = term_path.read_bytes()
    for node in nodes:
        run_manual_commands(node, COPY_BLOBS_SCRIPT)
    term_path.write_bytes(foreign_term)
    restore_metadata(seeds, generate_cluster_token())
    for node in nodes:
        node.start()
    refusal = wait_until(lambda: re.search(r"names cluster.*\n", worker.read_log()), "the worker stays out")
    assert "stop the node, delete `term`" in refusal[0]
    worker.kill()
    term_path.unlink()
    worker.start()
    check_job_is_restored(cluster, nodes)


@run_in_sandbox
def test_restore_from_a_file_system_snapshot_keeps_a_newer_job_that_only_the_seeds_store(cluster):
    seeds = cluster.start_seeds()
    job_id = submit_waiting_job(seeds[0], "waiting")
    advance_database(seeds[0])
    kill_nodes(seeds)
    replace_directory(seeds[0].data_directory, get_backup_directory(seeds[0]))
    restart_seeds(seeds)
    client = cluster.get_client(seeds[0])
    wait_until(
        lambda: client.run("cancel", "waiting", expected_exit_code=None).exit_code == 0,
        "the job is cancelled",
    )
    seeds[0].run_job("job")
    kill_nodes(seeds)
    run_manual_commands(seeds[0], COPY_DATABASE_SCRIPT, INDEX="0")
    restore_metadata(seeds, generate_cluster_token(), "--skip-hash-check")
    for seed in seeds:
        seed.start()

    def is_job_intact():
        assert wait_for_job_ids(seeds)["waiting"] == job_id
        return client.run("verify", "job", expected_exit_code=None).exit_code == 0

    wait_until(is_job_intact, "the newer job is intact")
