"""The life of the account index: its build behind other jobs, its loss, and its deletion."""

import itertools

import pytest

from tests.cluster.jobs import UNARCHIVED_JOB_COUNT
from tests.cluster.questions import check_questions, enable_indexes, get_index_bytes, wait_for_index
from tests.harness.cluster import LocalCluster
from tests.harness.generated import generate_graph
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

OPTIONS = {"nodes": 5, "threads": 1, "node_memory": "600MiB"}
# kIndexedJobCountMax
INDEXED_JOB_COUNT = 8


def list_index_files(cluster):
    return list(cluster.data_directory.glob("*/blobs/*.index-*.blob"))


def list_index_prefixes(cluster):
    return {path.name.partition("+")[0] for path in list_index_files(cluster)}


def count_log_events(cluster, event):
    return sum(path.read_text().count(f" {event} ") for path in cluster.data_directory.glob("*/node.log"))


def run_sample_job(cluster, directory):
    path = generate_graph(cluster.program, "generated-1k", directory / "input")
    cluster.client.submit_job("job", path, wait=True, max_length=8, partitions=2)


@pytest.mark.sanitized
def test_index_serves_with_a_node_down_outlives_a_restart_and_is_deleted_with_its_job(program, tmp_path):
    with LocalCluster(enable_indexes(program), tmp_path / "cluster", **OPTIONS) as cluster:
        run_sample_job(cluster, tmp_path)
        wait_for_index(cluster, "job")
        prefixes = list_index_prefixes(cluster)
        check_questions(cluster.client, "job", tmp_path)
        holder_directories = {path.parents[1] for path in list_index_files(cluster) if "shard" in path.name}
        # The first node has answered the commands, so its cached lists now name a dead node.
        next(node for node in cluster.list_nodes()[1:] if node.data_directory in holder_directories).kill()
        check_questions(cluster.client, "job", tmp_path)
        assert wait_for_index(cluster, "job")
        cluster.stop()
        cluster.start()
        wait_for_index(cluster, "job")
        assert list_index_prefixes(cluster) == prefixes and len(prefixes) == 1
        cluster.client.run("delete", "job")
        wait_until(lambda: not list_index_files(cluster), "the index is deleted")


@pytest.mark.parametrize("lost_name", ["index-shard-0", "index-root", "index-descriptor"])
def test_questions_scan_while_a_part_of_the_index_is_lost_and_it_is_built_again(program, tmp_path, lost_name):
    with LocalCluster(enable_indexes(program), tmp_path / "cluster", **OPTIONS, dead_timeout=5) as cluster:
        run_sample_job(cluster, tmp_path)
        wait_for_index(cluster, "job")
        [prefix] = list_index_prefixes(cluster)
        cluster.stop()
        lost_paths = [path for path in list_index_files(cluster) if path.stem.endswith(lost_name)]
        assert lost_paths
        for path in lost_paths:
            path.unlink()
        cluster.start()
        check_questions(cluster.client, "job", tmp_path)
        wait_until(lambda: prefix not in list_index_prefixes(cluster), "the remains are deleted")
        wait_for_index(cluster, "job")
        check_questions(cluster.client, "job", tmp_path)


@pytest.mark.sanitized
def test_next_coordinator_replaces_an_unfinished_build(program, tmp_path):
    # A coordinator crashes in its second build, so its successor can finish one.
    crashing_program = enable_indexes(program, ROUNDTRIP_CRASH_POINT="index.before_descriptor:2")
    path = generate_graph(program, "generated-1k", tmp_path / "input")
    with LocalCluster(crashing_program, tmp_path / "cluster", **OPTIONS) as cluster:
        jobs = []
        while len(jobs) < 2 or count_log_events(cluster, "index_build_started") == len(jobs):
            jobs.append(f"job-{len(jobs)}")
            cluster.client.submit_job(jobs[-1], path, wait=True)
            wait_until(lambda: count_log_events(cluster, "index_built") >= len(jobs), "the index is built")
        cluster.start()
        wait_until(lambda: count_log_events(cluster, "index_adopted"), "the finished index is adopted")
        wait_until(lambda: len(list_index_prefixes(cluster)) == len(jobs), "the unfinished build is deleted")
        for job in jobs[-2:]:
            wait_for_index(cluster, job)
            check_questions(cluster.client, job, tmp_path)


def test_build_yields_to_a_job_and_waits_for_its_end(program, tmp_path):
    # A billion cycles, which the search counts far faster than the build lists them.
    dense_path = write_edges(tmp_path / "dense.csv", itertools.permutations(range(45), 2))
    small_path = write_edges(tmp_path / "small.csv", [("a", "b"), ("b", "a")])
    with LocalCluster(enable_indexes(program), tmp_path / "cluster", nodes=1, threads=1) as cluster:

        def wait_for_event(event, count):
            wait_until(lambda: count_log_events(cluster, event) >= count, f"{count} lines have {event}")

        def count_ended_builds():
            return count_log_events(cluster, "index_build_yielded") + count_log_events(cluster, "index_built")

        # On a busy machine, a build may end before the next job arrives.
        for build_count in range(1, 6):
            cluster.client.submit_job("dense", dense_path)
            wait_for_event("index_build_started", build_count)
            cluster.client.submit_job("waiting", small_path, node_local=True, expect_files=2)
            wait_until(lambda count=build_count: count_ended_builds() == count, "the build has ended")
            if count_log_events(cluster, "index_build_yielded"):
                break
            for job in ("dense", "waiting"):
                cluster.client.run("delete", job)
        assert count_log_events(cluster, "index_build_yielded") == 1
        wait_until(lambda: cluster.client.get_status("waiting")["state"] == "stalled", "the job waits")
        cluster.client.submit_job("small", small_path)
        assert count_log_events(cluster, "index_build_started") == build_count
        cluster.client.run("cancel", "waiting")
        wait_for_index(cluster, "small")
        wait_for_event("index_build_started", build_count + 2)
        cluster.client.run("delete", "dense")
        assert cluster.client.submit_job("last", small_path, wait=True)["cycle_count"] == 1


def test_only_the_newest_jobs_keep_an_index_also_if_they_are_archived(program, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("a", "b"), ("b", "a")])
    jobs = [f"job-{index}" for index in range(INDEXED_JOB_COUNT + 1)]
    with LocalCluster(enable_indexes(program), tmp_path / "cluster", nodes=1) as cluster:
        oldest_id = cluster.client.submit_job(jobs[0], path, wait=True)["job_id"]
        wait_for_index(cluster, jobs[0])
        for job in jobs[1:]:
            cluster.client.submit_job(job, path, wait=True)
        wait_until(
            lambda: not any(oldest_id in prefix for prefix in list_index_prefixes(cluster)),
            "the oldest index is deleted",
        )
        old_job = jobs[-1 - UNARCHIVED_JOB_COUNT]
        wait_until(lambda: not cluster.client.get_status(old_job)["partitions"], "a job is archived")
        cluster.stop()
        for index_path in list_index_files(cluster):
            index_path.unlink()
        cluster.start()
        for job in jobs[1:]:
            wait_for_index(cluster, job)
        assert not get_index_bytes(cluster, jobs[0])
        assert len(list_index_prefixes(cluster)) == INDEXED_JOB_COUNT
        check_questions(cluster.client, old_job, tmp_path)
