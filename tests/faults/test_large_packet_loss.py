"""A worker whose link passes only small packets keeps its heartbeats, but must not stall a job."""

import random

from tests.faults.named_machines import PEER_PORT, SEEDS, run_in_sandbox
from tests.faults.network import format_rule, get_host
from tests.harness.graphs import write_edges


@run_in_sandbox
def test_job_completes_without_a_worker_that_receives_no_large_packets(cluster):
    seeds = cluster.start_seeds()
    worker = cluster.start_node(len(SEEDS))
    seeds[0].wait_for_nodes(len(SEEDS) + 1)
    client = cluster.get_client(seeds[0])
    accounts = random.Random(1).choices(range(130_000), k=800_000)
    path = write_edges(cluster.directory / "large.csv", list(zip(accounts[::2], accounts[1::2], strict=True)))
    expected = client.submit_job("earlier", path, max_length=3, wait=True)
    # The TLS handshake passes.
    action = f"tcp dport {PEER_PORT} meta length > 2000 reject with tcp reset"
    with cluster.network.apply_rules(format_rule(map(get_host, SEEDS), [get_host(worker.machine)], action)):
        status = client.submit_job("later", path, max_length=3, wait=True)
    for key in ("cycle_digest", "component_digest"):
        assert status[key] == expected[key]
