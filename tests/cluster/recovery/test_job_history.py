"""Compacted task commits and archived jobs survive the loss of the coordinator and of disks."""

import random
import shutil

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT, JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.node_cluster import NodeCluster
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


def archive_jobs(cluster, tmp_path, job_count):
    """Return the names of the archived jobs, and the answer that each has."""
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    client = cluster.get_client(0)
    names = [f"job-{index}" for index in range(job_count + UNARCHIVED_JOB_COUNT)]
    for name in names:
        client.submit_job(name, path, wait=True)
    archived_names = names[:job_count]
    wait_until(
        lambda: not any(client.get_status(name)["partitions"] for name in archived_names),
        "the first jobs are archived",
    )
    return archived_names, client.read_answer(names[-1])


def destroy_manifests(cluster, indexes):
    """Restart all nodes, those of `indexes` without their manifests."""
    all_indexes = range(len(cluster.peer_ports))
    cluster.kill_nodes(*all_indexes)
    for index in indexes:
        for path in cluster.get_data_directory(index).glob("blobs/*manifest*.blob"):
            path.unlink()
    cluster.start_nodes(*all_indexes)


def test_archived_jobs_outlive_the_manifests_on_all_nodes_but_one_seed(program, tmp_path):
    with NodeCluster(program, tmp_path / "cluster", 8) as cluster:
        names, expected = archive_jobs(cluster, tmp_path, 4)
        client = cluster.get_client(0)

        def has_repair_ended():
            # A node that is down is no target, so its missing copy would not count.
            status = client.run_json("cluster", "status")
            node_states = [node["state"] for node in status["nodes"]]
            return node_states == ["up"] * 8 and status["under_replicated_blob_count"] == 0

        wait_until(has_repair_ended, "repair has ended on all nodes")
        job_ids = [client.get_status(name)["job_id"] for name in names]
        holder_counts = [
            len({path.parent for path in cluster.directory.glob(f"node-*/blobs/{job_id}+*manifest*.blob")})
            for job_id in job_ids
        ]
        destroy_manifests(cluster, range(1, 8))
        for name in names:
            assert client.read_answer(name) == expected
        assert holder_counts == [8] * len(names)


@mark_known_symptom("the manifest of an archived job cannot be recomputed")
def test_archived_job_outlives_every_copy_of_its_manifest(program, tmp_path):
    with NodeCluster(program, tmp_path / "cluster", 3, seed_count=1) as cluster:
        (name,), expected = archive_jobs(cluster, tmp_path, 1)
        destroy_manifests(cluster, range(3))
        client = cluster.get_client(0)

        def try_read_cycles():
            # An election also gives exit code 5, with another message.
            result = client.run("cycles", name, expected_exit_code=None)
            return (result.exit_code != 5 or "is archived" in result.stderr) and result

        result = wait_until(try_read_cycles, "a coordinator answers")
        check_no_symptom(result.exit_code != 0 and "is archived" in result.stderr, result.stderr)
        assert client.read_answer(name) == expected
