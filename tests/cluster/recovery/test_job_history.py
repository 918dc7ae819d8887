"""Compacted task commits and archived jobs survive the loss of the coordinator and of disks."""

import random
import shutil

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT, JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.oracle import solve_by_brute_force
from tests.harness.waiting import wait_until

# More than two batches of commits.
RANGE_COUNT = 1500


def test_job_stays_exact_when_it_is_compacted_archived_and_repaired(private_cluster, tmp_path):
    client = private_cluster.client
    runner = JobRunner(client, tmp_path)
    generator = random.Random(1)
    edges = [(str(generator.randrange(3000)), str(generator.randrange(3000))) for _ in range(9000)]
    expected = solve_by_brute_force(edges, 6)
    path = write_edges(tmp_path / "edges.csv", edges)
    with private_cluster.connect_api(private_cluster.find_coordinator()) as api:
        api.send_request("PUT", "/v1/jobs/old", {"inputs": [str(path)], "ranges": RANGE_COUNT})
    assert client.wait_for_job("old")["range_count"] > 1024

    def check_after_failover():
        private_cluster.find_coordinator().kill()
        runner.check_result(client.get_status("old"), edges, expected)
        private_cluster.start()

    check_after_failover()
    for _ in range(UNARCHIVED_JOB_COUNT):
        runner.run_job(path)
    wait_until(lambda: not client.get_status("old")["partitions"], "the job is archived")
    check_after_failover()

    for node in private_cluster.list_nodes():
        node.kill()
        shutil.rmtree(node.data_directory / "blobs")
        private_cluster.start()
        wait_until(
            lambda: client.run_json("cluster", "status")["under_replicated_blob_count"] == 0,
            "every copy is restored",
        )
    check_after_failover()


def test_job_with_many_input_paths_is_archived(program, tmp_path):
    path = write_edges(tmp_path.joinpath(*["d" * 250] * 14, "transfers.csv"), [("a", "b"), ("b", "a")])
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        client = cluster.client
        expected = client.submit_job("long", *[path] * 200, wait=True)
        for index in range(5):
            client.submit_job(f"short-{index}", path, wait=True)
        wait_until(lambda: not client.get_status("short-0")["partitions"], "a later job is archived")
        assert not client.get_status("long")["partitions"]
        resubmitted = client.submit_job("long", *[path] * 200)
        for status in (client.get_status("long"), client.run_json("jobs")["jobs"][0], resubmitted):
            assert (status["job_id"], status["specification"]) == (
                expected["job_id"],
                expected["specification"],
            )
