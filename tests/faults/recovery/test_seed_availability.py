"""While a majority of the seeds works, there is a coordinator that works, and a seed's state is visible."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from tests.faults.named_machines import MACHINE_COUNT, PEER_PORT, SEEDS, format_seeds, run_in_sandbox
from tests.faults.network import DROP, ROUTER_HOST, format_rule, get_host
from tests.harness.waiting import wait_until

SLOW_SYNC_MICROSECONDS = 2_500_000

needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="strace delays the fsync of etcd")


def find_coordinator(seeds):
    address = wait_until(
        lambda: seeds[0].try_get_json("/v1/cluster").get("coordinator"), "a coordinator answers"
    )
    return next(seed for seed in seeds if format_seeds([seed.machine]) == address)


def find_raft_leader(cluster, seeds):
    """Wait until the leader has left the coordinator's node."""

    def find_leader():
        for seed in seeds:
            [member] = json.loads(cluster.run_etcdctl(seed.machine, "endpoint", "status", "--write-out=json"))
            if member["Status"].get("leader") == member["Status"]["header"]["member_id"]:
                return seed is not find_coordinator(seeds) and seed
        return None

    return wait_until(find_leader, "Raft's leader is on another node than the coordinator")


def start_seeds_with_slow_disk(cluster):
    """Run the job `job`, then delay one follower's fsync. Return Raft's leader, that seed and the third."""
    seeds = cluster.start_seeds()
    seeds[0].run_job("job")
    leader, coordinator = find_raft_leader(cluster, seeds), find_coordinator(seeds)
    slow_seed, fast_seed = sorted(
        (seed for seed in seeds if seed is not leader), key=lambda seed: seed is coordinator
    )
    fault = f"inject=fsync,fdatasync:delay_enter={SLOW_SYNC_MICROSECONDS}"

    def keep_disk_slow():
        """The fault outlasts a restart of etcd."""
        while True:
            pid = str(slow_seed.get_etcd_pid())
            subprocess.run(
                ["strace", "-fqq", "-o", os.devnull, "-p", pid, "-e", "trace=fsync,fdatasync", "-e", fault],
                check=False,
            )

    threading.Thread(target=keep_disk_slow, daemon=True).start()
    status_path = Path(f"/proc/{slow_seed.get_etcd_pid()}/status")
    wait_until(lambda: "TracerPid:\t0" not in status_path.read_text(), "strace has attached")
    return leader, slow_seed, fast_seed


@run_in_sandbox
def test_seed_is_down_until_its_member_has_rejoined(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    script = f"import socket, time; server = socket.create_server(('', {PEER_PORT + 2}))"
    script += "; print(flush=True); time.sleep(900)"
    port_holder = subprocess.Popen(
        [*cluster.prefixes[2], sys.executable, "-c", script], stdout=subprocess.PIPE
    )
    port_holder.stdout.readline()
    seeds[2].start()
    wait_until(lambda: "coordinator_connected" in seeds[2].read_log(), "the seed reports")

    def find_warning():
        assert not seeds[2].is_healthy()
        for node in seeds[0].try_get_json("/v1/cluster").get("nodes", []):
            if node["id"] == "node2:7400" and "address already in use" in (node["warning"] or ""):
                return node
        return None

    assert wait_until(find_warning, "the status names the cause")["state"] == "down"
    port_holder.kill()
    seeds[0].wait_for_nodes(3)
    seeds[1].kill()
    seeds[0].run_job("job")


@run_in_sandbox
def test_no_node_is_healthy_without_a_quorum(cluster):
    seeds = cluster.start_seeds()
    worker = cluster.start_node(3)
    wait_until(worker.is_healthy, "the worker joins")
    coordinator = find_coordinator(seeds)
    others = [get_host(seed.machine) for seed in seeds]
    with cluster.network.apply_rules(format_rule(others, others, f"tcp dport {PEER_PORT + 3} {DROP}")):
        wait_until(lambda: not any(node.is_healthy() for node in [*seeds, worker]), "/health fails", 90)
        assert "confirms none of its writes" in coordinator.read_log()
    worker.run_job("job")


@run_in_sandbox
def test_coordinator_that_no_seed_reaches_is_replaced(cluster):
    seeds = cluster.start_seeds()
    coordinator = find_coordinator(seeds)
    others = [seed for seed in seeds if seed is not coordinator]
    hosts = [get_host(seed.machine) for seed in others]
    with cluster.network.apply_rules(
        format_rule(hosts, [get_host(coordinator.machine)], f"tcp dport {PEER_PORT} {DROP}")
    ):
        others[0].run_job("job")


@run_in_sandbox
def test_seed_restarts_beside_a_cut_link(cluster):
    seeds = cluster.start_seeds()
    with cluster.cut_links([0], [1]):
        seeds[2].run_job("before")
        seeds[2].kill()
        seeds[2].start()
        seeds[2].run_job("after")


@needs_strace
@run_in_sandbox
def test_slow_member_forms_a_quorum_after_a_crash(cluster):
    leader, _, fast_seed = start_seeds_with_slow_disk(cluster)
    leader.kill()
    # With the short timeout a request may succeed by chance, and then none for minutes.
    wait_until(lambda: "member_restarted" in fast_seed.read_log(), "the election timeout is raised")
    wait_until(lambda: fast_seed.try_get_json("/v1/jobs/job"), "a request is answered")


@needs_strace
@run_in_sandbox
def test_quorum_forms_if_the_slow_member_raises_its_election_timeout_first(cluster):
    leader, slow_seed, fast_seed = start_seeds_with_slow_disk(cluster)
    with cluster.cut_links([leader.machine], [slow_seed.machine]):
        # The slow member misses this entry, so only the fast one can win an election.
        cluster.run_etcdctl(leader.machine, "del", "never-stored")
        leader.kill()
        # Only the supervisor pauses; its etcd continues.
        fast_seed.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "member_restarted" in slow_seed.read_log(), "the slow seed raises its timeout")
        fast_seed.process.send_signal(signal.SIGCONT)
        wait_until(lambda: "member_restarted" in fast_seed.read_log(), "the fast seed raises its timeout")
        wait_until(fast_seed.is_in_quorum, "the restarted member has committed and has a leader")


@run_in_sandbox
def test_empty_seed_joins_while_another_name_does_not_resolve(cluster):
    seeds = cluster.start_seeds(range(5))
    seeds[4].kill()
    cluster.write_hosts(range(MACHINE_COUNT), node4=None)
    seeds[3].kill()
    shutil.rmtree(seeds[3].data_directory)
    seeds[3].start()
    wait_until(seeds[3].is_in_quorum, "the replacement joins", 120)
    seeds[2].kill()
    seeds[0].run_job("job")
    cluster.write_hosts(range(MACHINE_COUNT))
    seeds[4].start()
    wait_until(seeds[4].is_in_quorum, "the removed seed joins")


@run_in_sandbox
def test_slow_lookup_of_a_dead_seed_delays_no_other_connection(cluster):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent_server:
        silent_server.bind((ROUTER_HOST, 53))
        path = cluster.directory / "resolv.conf"
        path.write_text(f"nameserver {ROUTER_HOST}\noptions timeout:30 attempts:5\n")
        subprocess.run(["mount", "--bind", path, "/etc/resolv.conf"], check=True)
        seeds = cluster.start_seeds()
        cluster.write_hosts(SEEDS, node2=None)
        seeds[2].kill()
        silent_server.recv(512)
        worker = cluster.start_node(3, advertise="node3")
        wait_until(worker.is_healthy, "the worker joins", 100)
        seeds[0].wait_for_nodes(3)
        worker.run_job("job")
