"""A job's life cycle through the command line."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.jobs import check_complete, create_job_name, draw_sample_edges
from tests.harness.client import parse_cycles
from tests.harness.graphs import write_edges
from tests.harness.oracle import check_fields, check_same_items, solve_by_brute_force

pytestmark = pytest.mark.sanitized


def test_submit_is_idempotent(jobs, cluster, tmp_path):
    edges, job = draw_sample_edges(), create_job_name()
    path = write_edges(tmp_path / "edges.csv", edges)
    clients = [cluster.get_node_client(node) for node in cluster.list_nodes()[:4]]
    with ThreadPoolExecutor() as pool:
        statuses = list(pool.map(lambda client: client.submit_job(job, path, wait=True), clients))
    repeated = cluster.client.submit_job(job, path)
    check_complete(repeated)
    assert all(status["phase_seconds"] == repeated["phase_seconds"] for status in statuses)
    assert [status["job"] for status in cluster.client.run_json("jobs")["jobs"]].count(job) == 1

    conflict = cluster.client.run("submit", path, "--job", job, "--max-length", 3, expected_exit_code=2)
    assert job in conflict.stderr and "(in max_length)" in conflict.stderr
    jobs.check_result(cluster.client.get_status(job), edges)


def test_queued_jobs_have_separate_results(jobs, tmp_path):
    graphs = {create_job_name(): draw_sample_edges(seed=seed) for seed in range(4)}
    for job, edges in graphs.items():
        jobs.client.submit_job(job, write_edges(tmp_path / f"{job}.csv", edges))
    for job, edges in reversed(graphs.items()):
        jobs.check_result(jobs.client.wait_for_job(job), edges)


def test_cycle_queries_and_verify(jobs):
    edges = draw_sample_edges("string")
    expected = solve_by_brute_force(edges, 6)
    status = jobs.check_graph(edges, expected)
    job = status["job"]

    lines = jobs.client.run("cycles", job, "--format", "jsonl").stdout.splitlines()
    check_same_items("jsonl", (tuple(json.loads(line)["accounts"]) for line in lines), expected.cycles)
    limited = parse_cycles(jobs.client.run("cycles", job, "--limit", 7).stdout)
    assert len(limited) == len(set(limited) & set(expected.cycles)) == 7
    account = max(expected.cycles, key=len)[3]
    through_account = parse_cycles(jobs.client.run("cycles", job, "--account", account).stdout)
    check_same_items(account, through_account, (cycle for cycle in expected.cycles if account in cycle))

    fields = {key: status[key] for key in ("cycle_count", "cycle_digest")}
    check_fields(jobs.client.run_json("verify", job), fields | {"verified": True, "partial": False})


def test_deleted_job_is_unknown(jobs):
    job = jobs.check_graph(draw_sample_edges())["job"]
    jobs.client.run("delete", job)
    for command in ("status", "wait", "cycles", "components", "verify"):
        jobs.client.run(command, job, expected_exit_code=4)


def test_status_counts_the_cycles_of_each_heavy_account(jobs, tmp_path):
    # Each rank of a clique starts one cycle of length 2 with every higher rank.
    edges = [(str(source), str(target)) for source in range(12) for target in range(12) if source != target]
    status = jobs.run_job(write_edges(tmp_path / "clique.csv", edges), max_length=2)
    counts = [account["committed_cycle_count"] for account in status["estimate"]["heaviest_accounts"]]
    assert counts[:4] == [11, 10, 9, 8]
