"""A segment block, which a reader decodes whole, stays small whichever accounts are on its cycles."""

import struct
import subprocess

from tests.harness.graphs import write_edges

RING_SIZE = 600_000
LONG_ACCOUNT_COUNT = 15_000
WORKER_MEMORY_BYTES = 16 << 20
BLOCK_HEADER_BYTES = 16


def test_long_ids_among_short_ones_do_not_enlarge_a_block(jobs, tmp_path):
    edges = [(10**7 + index, 10**7 + (index + 1) % RING_SIZE) for index in range(RING_SIZE)]
    for index in range(LONG_ACCOUNT_COUNT):
        account = f"a{index}".ljust(1024, "x")
        edges += [("hub", account), (account, "hub")]
    path = write_edges(tmp_path / "transfers.csv", edges)
    status = jobs.run_job(path, ids="exact", strategy="join", search_memory_limit=WORKER_MEMORY_BYTES)
    assert status["cycle_count"] == LONG_ACCOUNT_COUNT
    segment = subprocess.check_output(jobs.client.get_command("cycles", status["job"], "--format", "segment"))
    offset, sizes = 0, []
    while offset < len(segment):
        sizes.append(struct.unpack_from("<I", segment, offset + 4)[0])
        offset += BLOCK_HEADER_BYTES + sizes[-1]
    assert max(sizes) < WORKER_MEMORY_BYTES // 6
