"""Several machines leave or lose their disks together, and no operator helps."""

import contextlib
import dataclasses
import os
import shutil
import signal

import psutil
import pytest

from tests.cluster.jobs import STRATEGIES, UNARCHIVED_JOB_COUNT, JobRunner, check_complete, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.graphs import read_edges, write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.node_cluster import NodeCluster
from tests.harness.oracle import check_fields
from tests.harness.waiting import wait_until

JOB = "night"
# A node that waits for this timeout fails its test.
ENDLESS_SECONDS = 3600


def list_holders(cluster, pattern):
    """The indexes of the nodes that have a blob whose file name matches `pattern`."""
    paths = cluster.directory.glob(f"node-*/blobs/{pattern}.blob")
    return {int(path.parents[1].name.removeprefix("node-")) for path in paths}


def get_file_stem(blob_id):
    return blob_id.replace("/", "+")


def fetch_segment_list(cluster, job=JOB):
    token = (cluster.credentials / "operator-token").read_text().strip()
    with cluster.connect_api(0, token) as api:
        return api.get_json(f"/v1/jobs/{job}/segments")


def find_segment_of_workers(cluster, job=JOB):
    """Return the ID and the holders of a segment of which no seed has a copy, once repair has ended."""
    client = cluster.get_client(0)
    wait_until(
        lambda: client.run_json("cluster", "status")["under_replicated_blob_count"] == 0, "repair has ended"
    )
    for segment in fetch_segment_list(cluster, job)["segments"]:
        holders = list_holders(cluster, get_file_stem(segment["id"]))
        if holders.isdisjoint(cluster.seed_indices):
            return segment["id"], holders
    raise AssertionError("the seed has a copy of every segment")


def destroy_nodes(cluster, indexes):
    cluster.kill_nodes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.get_data_directory(index))


def terminate_nodes(cluster, indexes):
    processes = [psutil.Process(cluster.get_pid(index)) for index in indexes]
    for process in processes:
        process.terminate()
    assert [process.wait(timeout=120) for process in processes] == [0] * len(processes)


def remove_blob_files(cluster, *patterns):
    """Restart all nodes without those files."""
    indexes = range(len(cluster.peer_ports))
    cluster.kill_nodes(*indexes)
    for pattern in patterns:
        paths = list(cluster.directory.glob(f"node-*/blobs/{pattern}.blob"))
        assert len(paths) >= 2, pattern
        for path in paths:
            path.unlink()
    cluster.start_nodes(*indexes)


def wait_for_reason(client, text, job=JOB):
    def find_status():
        status = client.run("status", job, "--json", expected_exit_code=None)
        return status.exit_code != 5 and text in status.parse_json()["reason"] and status.parse_json()

    return wait_until(find_status, f"the reason of {job} has {text!r}")


def wait_for_recovery(client, job=JOB):
    wait_until(lambda: client.run("verify", job, expected_exit_code=None).exit_code == 0, f"{job} verifies")
    wait_until(lambda: not client.get_status(job)["reason"], f"{job} reports no loss")
    return client.get_status(job)


@pytest.fixture(scope="module")
def generated_graph(program, tmp_path_factory):
    name = "generated-1m"
    return generate_graph(program, name, tmp_path_factory.mktemp(name)), find_recorded_answer(name, 6)


def check_verified(client, expected):
    check_fields(client.get_status(JOB), expected)
    check_fields(
        client.run_json("verify", JOB), {key: expected[key] for key in ("cycle_count", "cycle_digest")}
    )


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_complete_job_recovers_when_every_holder_of_a_segment_is_wiped(
    program, tmp_path, generated_graph, strategy
):
    directory, expected = generated_graph
    with NodeCluster(program, tmp_path / "cluster", 8, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job(JOB, directory, wait=True, strategy=strategy, partitions=2)
        segment_id, holders = find_segment_of_workers(cluster)
        original_ids = {segment["id"] for segment in fetch_segment_list(cluster)["segments"]}
        destroy_nodes(cluster, holders)
        cluster.start_nodes(*holders)
        wait_for_recovery(client)
        check_verified(client, expected)
        listing = fetch_segment_list(cluster)
        current_ids, superseded_ids = (
            {item["id"] for item in listing[key]} for key in ("segments", "superseded_segments")
        )
        assert segment_id in superseded_ids - current_ids
        assert original_ids <= current_ids | superseded_ids
        check_complete(client.submit_job(JOB, directory, strategy=strategy, partitions=2))


@pytest.mark.sanitized
def test_archived_job_reports_its_loss_and_recovers_when_its_input_returns(program, tmp_path):
    edges = draw_sample_edges()
    path = write_edges(tmp_path / "input.csv", edges)
    with NodeCluster(program, tmp_path / "cluster", 4, seed_count=1) as cluster:
        client = cluster.get_client(0)
        jobs = JobRunner(client, tmp_path)
        job_id = client.submit_job(JOB, path, wait=True, partitions=2)["job_id"]
        segment_id = fetch_segment_list(cluster)["segments"][0]["id"]
        for _ in range(UNARCHIVED_JOB_COUNT):
            jobs.run_job(path)
        wait_until(lambda: not client.get_status(JOB)["partitions"], "the job is archived")
        moved_path = path.rename(tmp_path / "moved.csv")
        remove_blob_files(
            cluster, get_file_stem(segment_id), f"{job_id}+*.piece-1", f"{job_id}+*+components-0"
        )

        status = wait_for_reason(client, "recomputing them has failed")
        check_fields(status, {"state": "complete", "error_code": "corrupt"})
        assert str(path) in status["reason"] and status["reason"] in status["warnings"]
        refusal = client.run("submit", path, "--job", JOB, "--partitions", 2, expected_exit_code=1)
        assert "is destroyed" in refusal.stderr
        jobs.run_job(moved_path)
        moved_path.rename(path)
        jobs.check_result(wait_for_recovery(client), edges)


@pytest.mark.parametrize(
    ("pattern", "subject"), [("*manifest*", "manifest"), ("*exclu*", "excluded accounts")]
)
def test_status_reports_a_destroyed_blob_that_cannot_be_recomputed(program, tmp_path, pattern, subject):
    path = write_edges(tmp_path / "input.csv", [("a", "b"), ("b", "a")])
    list_path = tmp_path / "excluded.txt"
    list_path.write_text("".join(f"account-{index}\n" for index in range(1000)))
    with NodeCluster(program, tmp_path / "cluster", 3, seed_count=1) as cluster:
        client = cluster.get_client(0)
        job_id = client.submit_job(JOB, path, wait=True, exclude_accounts=list_path)["job_id"]
        for _ in range(UNARCHIVED_JOB_COUNT):
            JobRunner(client, tmp_path).run_job(path)
        wait_until(lambda: not client.get_status(JOB)["partitions"], "the job is archived")
        cluster.kill_nodes(0, 1, 2)
        copies = {
            copy: copy.read_bytes() for copy in cluster.directory.glob(f"*/blobs/{job_id}+{pattern}.blob")
        }
        remove_blob_files(cluster, f"{job_id}+{pattern}")
        status = wait_for_reason(client, f"{subject} is destroyed")
        check_fields(status, {"state": "complete", "error_code": "corrupt"})

        cluster.kill_nodes(0, 1, 2)
        for copy, content in copies.items():
            copy.write_bytes(content)
        cluster.start_nodes(0, 1, 2)
        wait_for_recovery(client)


def test_repeated_submit_restores_a_destroyed_list_of_excluded_accounts(program, tmp_path):
    path = write_edges(
        tmp_path / "input.csv", [("a", "b"), ("b", "a"), ("a", "account-1"), ("account-1", "a")]
    )
    list_path = tmp_path / "excluded.txt"
    list_path.write_text("".join(f"account-{index}\n" for index in range(1000)))
    with NodeCluster(program, tmp_path / "cluster", 3, seed_count=1) as cluster:
        client = cluster.get_client(0)
        job_id = client.submit_job(JOB, path, wait=True, exclude_accounts=list_path)["job_id"]
        expected_answer = client.read_answer(JOB)
        # The recomputation of the piece needs the list.
        remove_blob_files(cluster, f"{job_id}+*exclu*", f"{job_id}+*.piece-0")
        wait_for_reason(client, "is destroyed")

        def is_restored():
            client.run("submit", path, "--job", JOB, "--exclude-accounts", list_path, expected_exit_code=None)
            return any(cluster.directory.glob(f"*/blobs/{job_id}+*exclu*.blob"))

        wait_until(is_restored, "a repeated submission stores the list")
        wait_for_recovery(client)
        assert client.read_answer(JOB) == expected_answer


def test_time_ordered_job_has_the_same_transfers_after_its_recovery(program, tmp_path):
    program.run("generate", tmp_path / "payments", "--payments", 20000)
    with NodeCluster(program, tmp_path / "cluster", 4, seed_count=1) as cluster:
        client = cluster.get_client(0)
        options = {"time_ordered": True, "id_column": "id", "max_length": 3, "partitions": 2}
        job_id = client.submit_job(JOB, tmp_path / "payments", wait=True, **options)["job_id"]
        expected_rows = sorted(client.run("cycles", JOB, "--transfers").stdout.splitlines())
        remove_blob_files(cluster, f"{job_id}+*+segment-*", f"{job_id}+*.piece-1")
        wait_for_recovery(client)
        assert fetch_segment_list(cluster)["superseded_segments"]
        assert sorted(client.run("cycles", JOB, "--transfers").stdout.splitlines()) == expected_rows


def test_repeated_submit_does_not_confirm_a_job_whose_holders_are_down(program, tmp_path, generated_graph):
    directory, _ = generated_graph
    with NodeCluster(program, tmp_path / "cluster", 8, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job(JOB, directory, wait=True)
        _, holders = find_segment_of_workers(cluster)
        cluster.kill_nodes(*holders)
        wait_until(lambda: client.run_json("cluster", "status")["unreachable_blob_count"], "they are down")
        refusal = client.run("submit", directory, "--job", JOB, "--wait", expected_exit_code=5)
        assert all(cluster.get_address(index) in refusal.stderr for index in holders), refusal.stderr
        cluster.start_nodes(*holders)
        wait_for_recovery(client)
        check_complete(client.submit_job(JOB, directory, wait=True))


def test_surplus_copy_stays_until_the_damaged_copies_are_replaced(program, tmp_path):
    with NodeCluster(program, tmp_path / "cluster", 6, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job(JOB, write_edges(tmp_path / "input.csv", draw_sample_edges()), wait=True)
        stem = get_file_stem(fetch_segment_list(cluster)["segments"][0]["id"])
        cluster.kill_nodes(*range(6))
        paths = [cluster.get_data_directory(index) / "blobs" / f"{stem}.blob" for index in range(6)]
        *damaged_paths, intact_path = sorted(paths, key=lambda path: not path.exists())[:4]
        content = damaged_paths[0].read_bytes()
        intact_path.write_bytes(content)
        for path in damaged_paths:
            path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        cluster.start_nodes(*range(6))

        def read_copies():
            with contextlib.suppress(FileNotFoundError):
                return [path.read_bytes() for path in paths if path.exists()]

        wait_until(lambda: read_copies() == [content] * 3, "exactly three intact copies remain")


@pytest.mark.sanitized
def test_holders_of_a_segment_copy_it_away_after_sigterm(program, tmp_path, generated_graph):
    directory, expected = generated_graph
    with NodeCluster(program, tmp_path / "cluster", 8, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job(JOB, directory, wait=True)
        _, holders = find_segment_of_workers(cluster)
        segment_ids = [segment["id"] for segment in fetch_segment_list(cluster)["segments"]]
        terminate_nodes(cluster, holders)
        destroy_nodes(cluster, holders)
        assert min(len(list_holders(cluster, get_file_stem(blob_id))) for blob_id in segment_ids) >= 2
        check_verified(client, expected)


def test_nodes_exit_without_their_timeout_if_none_stays(program, tmp_path):
    with NodeCluster(program, tmp_path / "cluster", 5, drain_timeout=ENDLESS_SECONDS) as cluster:
        JobRunner(cluster.get_client(0), tmp_path).check_graph(draw_sample_edges())
        terminate_nodes(cluster, range(5))
        cluster.start_nodes(*range(5))
        # The last nodes have no coordinator.
        for index in range(5):
            terminate_nodes(cluster, [index])


def test_node_exits_at_its_timeout_if_no_disk_has_space(program, tmp_path):
    with LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1, drain_timeout=3) as cluster:
        JobRunner(cluster.client, tmp_path).check_graph(draw_sample_edges())
        cluster.stop()
        cluster.client.run("cluster", "start", "--nodes", 6, "--node-disk", 1)
        holders = [node for node in cluster.list_nodes() if any(node.data_directory.glob("blobs/*.blob"))]
        for node in holders:
            os.kill(node.pid, signal.SIGTERM)
        wait_until(lambda: not any(node.is_running() for node in holders), "the nodes exit")
        logs = [(node.data_directory / "node.log").read_text() for node in holders]
        assert all("drain_started timeout_ms=2250" in log for log in logs)
        assert any("drain_ended outcome=timeout" in log or "node_stop_timed_out" in log for log in logs)


def test_job_is_exact_although_every_worker_is_replaced_during_it(program, tmp_path):
    name = "generated-10m"
    directory, expected = generate_graph(program, name, tmp_path / name), find_recorded_answer(name, 6)
    worker_count = 10
    with NodeCluster(program, tmp_path / "cluster", 1 + worker_count, seed_count=1) as cluster:
        client = cluster.get_client(0)
        client.submit_job(JOB, directory)
        for index in range(1, 1 + worker_count):
            cluster.add_node(cluster.credentials)
            terminate_nodes(cluster, [index])
            destroy_nodes(cluster, [index])
        check_complete(client.wait_for_job(JOB))
        check_verified(client, expected)
        assert not fetch_segment_list(cluster)["superseded_segments"]


@contextlib.contextmanager
def start_cluster_that_pauses_after_ingest(program, tmp_path):
    # The first commit freezes the list of input files.
    environment = {"ROUNDTRIP_PAUSE_POINT": "cluster.after_phase_commit:2"}
    pausing_program = dataclasses.replace(program, extra_environment=environment)
    with NodeCluster(pausing_program, tmp_path / "cluster", 8, seed_count=1, dead_timeout=2) as cluster:
        cluster.program = program
        yield cluster


def destroy_shard_after_ingest(cluster, *arguments, after_ingest=lambda: None):
    """Submit JOB. After ingest, destroy the workers that hold one of its shards, and return them."""
    coordinator = psutil.Process(cluster.get_pid(0))
    with cluster.get_client(0).start("submit", *arguments, "--job", JOB):
        wait_until(lambda: coordinator.status() == psutil.STATUS_STOPPED, "ingest has committed")
    after_ingest()
    paths = sorted(cluster.directory.glob("node-*/blobs/*in-edges-*.blob"))
    holders = next(holders for path in paths if 0 not in (holders := list_holders(cluster, path.stem)))
    destroy_nodes(cluster, holders)
    coordinator.resume()
    return holders


def test_job_recomputes_its_shards_after_the_dead_timeout(program, tmp_path, generated_graph):
    directory, expected = generated_graph
    with start_cluster_that_pauses_after_ingest(program, tmp_path) as cluster:
        destroy_shard_after_ingest(cluster, directory)
        client = cluster.get_client(0)
        check_complete(client.wait_for_job(JOB))
        check_verified(client, expected)
        assert "recomputation_started" in (cluster.get_data_directory(0) / "node.log").read_text()


@mark_known_symptom("ingest numbers the accounts without an out-edge in their order of arrival")
def test_job_recomputes_its_shards_from_input_with_new_attributes(program, tmp_path, generated_graph):
    directory = shutil.copytree(generated_graph[0], tmp_path / "input")

    def change_attributes():
        for path in directory.glob("*.csv"):
            path.chmod(0o400)

    def find_settled_status():
        result = client.run("status", JOB, "--json", expected_exit_code=None)
        status = result.exit_code != 5 and result.parse_json()
        is_settled = status and (
            status["state"] in ("complete", "failed") or "has changed" in status["reason"]
        )
        return is_settled and status

    with start_cluster_that_pauses_after_ingest(program, tmp_path) as cluster:
        destroy_shard_after_ingest(cluster, directory, after_ingest=change_attributes)
        client = cluster.get_client(0)
        status = wait_until(find_settled_status, "the job has ended, or has refused its input")
        check_no_symptom(status["state"] == "stalled", status)
        check_verified(client, generated_graph[1])


def test_job_names_the_node_local_files_that_it_cannot_read_again(program, tmp_path, generated_graph):
    directory, _ = generated_graph
    with start_cluster_that_pauses_after_ingest(program, tmp_path) as cluster:
        edges = read_edges(*directory.glob("*.csv"))
        node_count = len(cluster.peer_ports)
        for index in range(node_count):
            write_edges(cluster.get_data_directory(index) / f"site-{index}.csv", edges[index::node_count])
        holders = destroy_shard_after_ingest(
            cluster, "site-*.csv", "--node-local", "--expect-files", node_count
        )
        status = wait_for_reason(cluster.get_client(0), f"site-{min(holders)}.csv")
        assert status["state"] == "stalled"
        assert all(f"site-{index}.csv" in status["reason"] for index in holders), status["reason"]
