"""An account or a pair with a million transfers neither exceeds a node's memory nor stays with one task."""

import pytest

from tests.cluster.jobs import JobRunner
from tests.harness import processes
from tests.harness.client import parse_csv
from tests.harness.cluster import LocalCluster

NODE_MEMORY_BYTES = 256 * 2**20
TRANSFER_COUNT = 1_000_000
LAST_TIME = 10 * TRANSFER_COUNT


def list_merchant_transfers():
    """Each customer buys from account 0 three times, and then gets a refund."""
    for index in range(1, TRANSFER_COUNT + 1):
        customer = (index + 3) // 4
        yield (0, customer, 10 * index) if index % 4 == 0 else (customer, 0, 10 * index)


def list_pair_transfers():
    """The accounts 0 and 1 pay each other in turn, and 1 also pays 0 through each of 100 others."""
    for index in range(1, TRANSFER_COUNT + 1):
        yield (index % 2, 1 - index % 2, 10 * index)
    for account in range(2, 102):
        yield from ((1, account, 20_000 * account + 1), (account, 0, 20_000 * account + 2))


@pytest.mark.parametrize(
    ("list_transfers", "expected_counts", "partner"),
    [
        (list_merchant_transfers, [0, TRANSFER_COUNT // 4, 0], TRANSFER_COUNT // 4),
        (list_pair_transfers, [0, 1, 100], 1),
    ],
    ids=["merchant", "pair"],
)
def test_heavy_start_is_divided_within_memory(program, tmp_path, list_transfers, expected_counts, partner):
    path = tmp_path / "transfers.csv"
    with path.open("w") as file:
        file.write("source,target,time\n")
        file.writelines(f"{source},{target},{time}\n" for source, target, time in list_transfers())
    with LocalCluster(
        program, tmp_path / "cluster", nodes=3, threads=1, node_memory=NODE_MEMORY_BYTES
    ) as cluster:
        status = JobRunner(cluster.client, tmp_path).run_job(
            path, time_ordered=True, max_hop_gap=5000, max_length=3
        )
        assert status["cycle_count_by_length"] == expected_counts
        assert status["phase_costs"]["search"]["attempt_count"] > status["range_count"] + 5
        # Every cycle starts at account 0, so only its slices write segments.
        with cluster.connect_api(cluster.list_nodes()[0]) as api:
            assert len(api.get_json(f"/v1/jobs/{status['job']}/segments")["segments"]) > 2
        last_rows = parse_csv(
            cluster.client.run("cycles", status["job"], "--transfers", "--closed-since", LAST_TIME).stdout
        )
        assert [row[3:6] for row in last_rows[1:]] == [
            [str(partner), "0", str(LAST_TIME - 10)],
            ["0", str(partner), str(LAST_TIME)],
        ]
        if not program.is_sanitized():
            assert (
                max(processes.read_peak_rss_bytes(node.pid) for node in cluster.list_nodes())
                <= NODE_MEMORY_BYTES
            )
