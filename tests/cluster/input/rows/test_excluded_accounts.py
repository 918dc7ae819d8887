"""A list of excluded accounts of nearly the largest permitted size."""

import json

from tests.cluster.jobs import check_complete
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges

PAIR_COUNT = 600_000
EXCLUDED_COUNT = 60_000
THREAD_COUNT = 18


def get_account(index):
    return f"account-{index:056}"


def test_long_list_applies_with_many_workers_and_is_exported(program, tmp_path):
    edges = ((get_account(index), get_account(index ^ 1)) for index in range(2 * PAIR_COUNT))
    path = write_edges(tmp_path / "pairs.csv", edges)
    excluded = [get_account(2 * index) for index in range(EXCLUDED_COUNT)]
    (tmp_path / "excluded.txt").write_text("\n".join(excluded))
    with LocalCluster(
        program, tmp_path / "cluster", nodes=2, threads=THREAD_COUNT, node_memory="2GiB"
    ) as cluster:
        status = cluster.client.submit_job(
            "pairs", path, exclude_accounts=tmp_path / "excluded.txt", wait=True
        )
        check_complete(status)
        assert status["phase_costs"]["ingest"]["worker_count"] == 2 * THREAD_COUNT
        assert status["cycle_count"] == PAIR_COUNT - EXCLUDED_COUNT
        cluster.client.run("export", "pairs", tmp_path / "export")
    manifest = json.loads((tmp_path / "export" / "manifest.json").read_text())
    assert manifest["specification"]["excluded_accounts"] == excluded


def test_one_unmatched_exclusion_gives_a_warning(jobs, tmp_path):
    (path := tmp_path / "transfers.csv").write_text("src,dst\n1,2\n2,1\n3,4\n")
    (exclusions := tmp_path / "excluded.txt").write_text("3\n4\n")
    assert jobs.run_job(path, exclude_accounts=exclusions)["warnings"] == []
    # Such a list is stored apart from the job's specification.
    exclusions.write_text("3\n" * 1000 + "41\n")
    status = jobs.run_job(path, exclude_accounts=exclusions)
    assert status["warnings"] == ['IDs of --exclude-accounts that matched no row: 1, such as "41"']


def test_component_says_that_an_account_is_excluded(jobs, tmp_path):
    (path := tmp_path / "transfers.csv").write_text("src,dst\n1,2\n2,1\n3,4\n")
    (exclusions := tmp_path / "excluded.txt").write_text("3\n" * 1000)
    status = jobs.run_job(path, exclude_accounts=exclusions)
    assert "excluded" in jobs.client.run("component", status["job"], "3", expected_exit_code=4).stderr
