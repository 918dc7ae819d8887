"""A node for which the operating system refuses new threads delays no command."""

import re
import resource
from pathlib import Path

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until


def test_verify_avoids_a_node_that_cannot_start_a_thread(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [(index, index ^ 1) for index in range(2_000_000)])
    with LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1) as cluster:
        cluster.client.submit_job("job", path, max_length=2, wait=True)
        seed_client = cluster.get_node_client(cluster.find_coordinator())
        # A new process has no stacks of earlier threads to reuse.
        wait_until(cluster.list_workers, "the worker is up")[0].kill()
        cluster.start()
        worker = wait_until(cluster.list_workers, "the worker is up again")[0]
        data_kibibytes = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{worker.pid}/status").read_text())[1])
        resource.prlimit(
            worker.pid, resource.RLIMIT_DATA, ((data_kibibytes + 200) << 10, resource.RLIM_INFINITY)
        )
        try:
            seed_client.run("verify", "job")
        finally:
            resource.prlimit(
                worker.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY, resource.RLIM_INFINITY)
            )
