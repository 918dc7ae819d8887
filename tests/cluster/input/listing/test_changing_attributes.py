"""The attributes of an input file keep changing, which cannot be told from rewrites with the same time."""

import threading

import pytest

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until


# The short interval changes the file during each listing, and the long one during each read.
@pytest.mark.parametrize("interval_seconds", [0.001, 0.05])
@pytest.mark.parametrize("node_local", [False, True])
def test_file_with_changing_attributes_ends_the_job(program, tmp_path, node_local, interval_seconds):
    edge_count = 2_000_000
    path = write_edges(
        tmp_path / "transfers.csv", [(f"a{index}", f"a{index + 1}") for index in range(edge_count)]
    )
    stop_event = threading.Event()

    def change_attributes():
        while not stop_event.wait(interval_seconds):
            path.chmod(0o644)

    def get_final_status():
        status = cluster.client.get_status("job")
        # A changed node-local file excludes its node briefly, which stalls a job on two nodes.
        assert node_local or status["state"] != "stalled", status
        return status if status["state"] in ("complete", "failed") else None

    thread = threading.Thread(target=change_attributes)
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1) as cluster:
        thread.start()
        try:
            cluster.client.submit_job("job", path, node_local=node_local, expect_files=1)
            status = wait_until(get_final_status, "the job ends", interval_seconds=0.2)
        finally:
            stop_event.set()
            thread.join()
        if status["state"] == "failed":
            assert "attributes" in cluster.client.run("wait", "job", expected_exit_code=2).stderr
        else:
            assert status["edge_count"] == edge_count
