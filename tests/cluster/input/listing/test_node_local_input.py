"""With --node-local, a relative input path starts at each node's data directory."""

from dataclasses import replace

import pytest

from tests.cluster.jobs import create_job_name, draw_sample_edges
from tests.harness import processes
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.oracle import check_fields
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.sanitized


def test_input_is_the_union_of_equally_named_files(jobs, cluster):
    edges, name = draw_sample_edges(), f"{create_job_name()}.csv"
    nodes = cluster.list_nodes()
    for index, node in enumerate(nodes[:5]):
        write_edges(node.data_directory / name, edges[index::5])
    write_edges(nodes[5].data_directory / name, edges[0::5])  # a copy, which does not count
    jobs.check_result(jobs.run_job(name, node_local=True, expect_files=5), edges)
    assert "--expect-files" in jobs.expect_rejection(name, node_local=True)
    assert "--expect-files" in jobs.expect_rejection(name, node_local=True, expect_files=4)


def test_job_waits_for_a_missing_file(jobs, cluster, tmp_path):
    edges, job = draw_sample_edges(), create_job_name()
    name = f"{job}.csv"
    first, second, third = cluster.list_nodes()[-3:]
    write_edges(first.data_directory / name, edges[0::2])
    write_edges(second.data_directory / name, edges[0::2])
    jobs.client.submit_job(job, name, node_local=True, expect_files=2)
    try:
        wait_until(
            lambda: jobs.client.get_status(job)["state"] not in ("queued", "running"), "the job stalls"
        )
        status = jobs.client.get_status(job)
        assert (status["state"], status["phase"]) == ("stalled", "ingest") and status["reason"]
    finally:
        write_edges(tmp_path / name, edges[1::2]).rename(third.data_directory / name)
    jobs.check_result(jobs.client.wait_for_job(job), edges)


def run_job_with_worker_crash(program, directory, crash_point):
    """Return the logs after checking the answer, or None if the job ends without the crash."""
    name = "generated-1m" if program.is_sanitized() else "generated-10m"
    paths = sorted(generate_graph(program, name, directory / name).glob("*.csv"))
    with NodeCluster(program, directory / "cluster", 4) as cluster:
        worker_index = 3
        for index, path in enumerate(paths):
            path.rename(cluster.get_data_directory(min(index % 8, worker_index)) / path.name)
        cluster.kill_nodes(worker_index)
        cluster.program = replace(program, extra_environment={"ROUNDTRIP_CRASH_POINT": crash_point})
        cluster.start_nodes(worker_index)
        cluster.program = program
        client = cluster.get_client(0)
        client.submit_job("night", "part-*.csv", node_local=True, expect_files=len(paths), max_length=4)

        def has_crashed():
            return not processes.is_pid_running(cluster.get_pid(worker_index))

        wait_until(
            lambda: has_crashed() or client.get_status("night")["state"] == "complete",
            f"the worker hits {crash_point}, or the job ends",
        )
        if not has_crashed():
            return None
        cluster.kill_nodes(worker_index)
        cluster.start_nodes(worker_index)
        check_fields(client.wait_for_job("night"), find_recorded_answer(name, 4))
        return "".join(path.read_text() for path in cluster.directory.glob("*/node.log"))


@pytest.mark.parametrize("crash_point", ["pipeline.before_pull_reply", "pipeline.after_blob_sync"])
def test_readers_wait_while_a_restarted_node_reads_its_files_again(program, tmp_path, crash_point):
    """The node has more lost tasks than slots, and recomputes them under its old address."""
    # A worker that is measured as slow gets no task that writes a blob, and so does not crash.
    runs = (run_job_with_worker_crash(program, tmp_path / str(index), crash_point) for index in range(4))
    logs = next(filter(None, runs), None)
    assert logs, f"the worker never hit {crash_point}"
    assert logs.count("chunks_discarded") == 1


def test_node_local_dask_parts_are_read(jobs, cluster):
    directory = create_job_name()
    for index, node in enumerate(cluster.list_nodes()[:2]):
        write_edges(node.data_directory / directory / f"{index}.part", [(f"100{index}", f"100{1 - index}")])
    assert jobs.run_job(directory, node_local=True, expect_files=2)["cycle_count"] == 1


@pytest.mark.parametrize(
    ("complete_name", "unfinished_name"),
    [("a.csv", "1.part"), ("1", "0.part"), ("01.csv", "00.part"), ("a/out/0.part", "b/out/1.part")],
)
def test_job_waits_for_a_numbered_download(jobs, cluster, complete_name, unfinished_name):
    job = create_job_name()
    first, second = cluster.list_nodes()[:2]
    write_edges(first.data_directory / job / complete_name, [("1000", "1001")])
    write_edges(second.data_directory / job / unfinished_name, [("1001", "1000")])
    jobs.client.submit_job(job, job, node_local=True, expect_files=2)
    try:
        wait_until(lambda: "still being written" in jobs.client.get_status(job)["reason"], "the job stalls")
    finally:
        jobs.client.run("cancel", job)


@pytest.mark.parametrize("unfinished_name", ["48213.part", "3.part", "1.part"])
def test_job_waits_for_a_download_beside_dask_parts_of_another_node(jobs, cluster, unfinished_name):
    job = create_job_name()
    first, second = cluster.list_nodes()[:2]
    for index in range(2):
        write_edges(first.data_directory / job / f"{index}.part", [(f"100{index}", f"100{1 - index}")])
    download = write_edges(second.data_directory / job / unfinished_name, [("700", "701")])
    jobs.client.submit_job(job, job, node_local=True, expect_files=3)
    try:
        wait_until(
            lambda: (
                (status := jobs.client.get_status(job))["state"] == "complete"
                or f"{download.name} on node" in status["reason"]
            ),
            "the input is listed",
        )
        assert jobs.client.get_status(job)["state"] != "complete"
    finally:
        jobs.client.run("cancel", job, expected_exit_code=None)


def write_self_transfers(cluster, node_index_by_name):
    directory, nodes = create_job_name(), cluster.list_nodes()
    for index, (name, node_index) in enumerate(node_index_by_name.items()):
        write_edges(nodes[node_index].data_directory / directory / name, [(f"100{index}", f"100{index}")])
    return directory


def test_numbered_download_in_an_excluded_directory_is_ignored(jobs, cluster):
    directory = write_self_transfers(
        cluster, {"date=2026-01-01/a.csv": 0, "date=2026-01-02/a.csv": 1, "date=2026-01-03/1.part": 1}
    )
    status = jobs.run_job(directory, node_local=True, expect_files=2, until="2026-01-03", time_column="date")
    assert status["cycle_count"] == 2


@pytest.mark.parametrize(
    ("second_part", "other_name"),
    [("1.part", "2026-01-02.csv"), ("1.part", "20260102.csv"), ("2.part", "a.csv")],
)
def test_dask_parts_of_one_node_are_read_beside_an_unrelated_file(jobs, cluster, second_part, other_name):
    directory = write_self_transfers(cluster, {"0.part": 0, second_part: 0, other_name: 1})
    assert jobs.run_job(directory, node_local=True, expect_files=3)["cycle_count"] == 3
