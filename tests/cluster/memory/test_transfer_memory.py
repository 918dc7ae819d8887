"""Time-ordered jobs with far more transfers than edges."""

import re

from tests.cluster.jobs import check_complete
from tests.harness.cluster import LocalCluster
from tests.harness.digest import compute_cycle_digest
from tests.harness.processes import read_peak_rss_bytes

NODE_MEMORY_MIB = 128
MERCHANT = 1


def write_transfers(path, rows):
    with path.open("w") as file:
        file.write("id,source,target,time\n")
        file.writelines(
            f"{index},{source},{target},{time}\n" for index, (source, target, time) in enumerate(rows)
        )
    return path


def start_small_cluster(program, tmp_path):
    return LocalCluster(
        program, tmp_path / "cluster", nodes=3, threads=1, node_memory=f"{NODE_MEMORY_MIB}MiB"
    )


def run_within_node_memory(program, tmp_path, rows, **options):
    path = write_transfers(tmp_path / "transfers.csv", rows)
    with start_small_cluster(program, tmp_path) as cluster:
        status = cluster.client.submit_job(
            "job", path, time_ordered=True, id_column="id", wait=True, **options
        )
        check_complete(status)
        for node in cluster.list_nodes():
            assert program.is_sanitized() or read_peak_rss_bytes(node.pid) <= NODE_MEMORY_MIB << 20
    return status


def test_merchant_with_more_transfers_than_a_node_can_sort(program, tmp_path):
    """Every customer is in the merchant's component, but only ten get their refunds in time."""
    customers = range(10, 10_010)

    def generate_rows():
        for index in range(3_000_000):
            yield customers[index % len(customers)], MERCHANT, index
        for customer in customers:
            yield MERCHANT, customer, customer - 9 if customer < 20 else 4_000_000

    status = run_within_node_memory(program, tmp_path, generate_rows(), max_span=100)
    assert status["largest_component_size"] == len(customers) + 1
    assert status["cycle_digest"] == compute_cycle_digest(
        (str(MERCHANT), str(refunded)) for refunded in range(10, 20)
    )
    assert status["phase_costs"]["ingest"]["spilled_bytes"] > 0


def test_pair_with_a_million_transfers_that_pruning_keeps(program, tmp_path):
    rows = ((1 + time % 2, 2 - time % 2, time) for time in range(1_000_000))
    assert run_within_node_memory(program, tmp_path, rows, max_span=100)["cycle_count"] == 1


def test_refusal_names_a_node_memory_that_holds_the_transfers(program, tmp_path):
    """The long IDs stay with their transfers, none of which can be pruned."""
    path = tmp_path / "transfers.csv"
    with path.open("w") as file:
        file.write("id,source,target,time\n")
        file.writelines(f"{time:x>500},{1 + time % 2},{2 - time % 2},{time}\n" for time in range(300_000))
    with start_small_cluster(program, tmp_path) as cluster:
        options = ["--job", "long", "--time-ordered", "--id-column", "id", "--wait"]
        cluster.client.run("submit", path, *options, expected_exit_code=1)
        [node_memory] = re.findall(r"--node-memory (\d+MiB)", cluster.client.get_status("long")["reason"])
        assert program.is_sanitized() or all(
            read_peak_rss_bytes(node.pid) <= NODE_MEMORY_MIB << 20 for node in cluster.list_nodes()
        )
    with LocalCluster(program, tmp_path / "cluster", node_memory=node_memory) as cluster:
        assert cluster.client.run_json("resume", "long", "--wait")["cycle_count"] == 1
