"""A job with --through-accounts has exactly the cycles of the whole job that have a listed account."""

import random

import pytest

from tests.cluster.jobs import STRATEGIES, draw_sample_edges
from tests.cluster.search.test_time_ordered import RULES, draw_transfers
from tests.cluster.search.test_time_ordered import run_job as run_time_ordered_job
from tests.harness.client import parse_csv, parse_cycles
from tests.harness.graphs import ID_KINDS, write_edges
from tests.harness.oracle import Answer, solve_by_brute_force
from tests.harness.transfer_oracle import check_witnesses, find_closing_times, parse_witnesses
from tests.harness.waiting import wait_until

RING = [("1", "2"), ("2", "1"), ("2", "3")]


def write_list(directory, accounts):
    path = directory / "through.txt"
    path.write_text("".join(f"{account}\n" for account in accounts), encoding="utf-8")
    return path


def draw_accounts(generator, cycles):
    accounts = sorted(
        {account for cycle in cycles for account in cycle if not set(account) & set('\r\n",;\t')}
    )
    return set(generator.sample(accounts, min(3, len(accounts))))


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("id_kind", ID_KINDS)
def test_cycles_are_those_with_a_listed_account(jobs, tmp_path, id_kind, strategy):
    generator = random.Random(f"{id_kind} {strategy}")
    edges = draw_sample_edges(id_kind, generator.randrange(1000))
    whole = solve_by_brute_force(edges, 6)
    accounts = draw_accounts(generator, whole.cycles)
    expected = Answer([cycle for cycle in whole.cycles if accounts & set(cycle)], whole.components)
    options = {"strategy": strategy, "partitions": generator.choice((1, 3, 8))}
    status = jobs.check_graph(edges, expected, through_accounts=write_list(tmp_path, accounts), **options)
    assert status["finished_ranges"] == [[0, len(accounts)]]
    assert status["through_account_count"] == len(accounts)
    ranks = parse_csv(jobs.client.run("ranks", status["job"]).stdout)[1:]
    assert {account for account, rank in ranks if int(rank) < len(accounts)} == accounts


@pytest.mark.parametrize("rule_name", ["span", "all"])
def test_time_ordered_cycles_are_those_with_a_listed_account(jobs, tmp_path, rule_name):
    generator, rule = random.Random(rule_name), RULES[rule_name]
    transfers = draw_transfers(generator, rule, "integer")
    all_times = find_closing_times(transfers, rule)
    accounts = draw_accounts(generator, all_times)
    closing_times = {cycle: time for cycle, time in all_times.items() if accounts & set(cycle)}
    assert 0 < len(closing_times) < len(all_times)
    options = {"through_accounts": write_list(tmp_path, accounts), "partitions": 3}
    status = run_time_ordered_job(jobs, generator, transfers, rule, "csv", **options)
    witnesses = parse_witnesses(jobs.client.run("cycles", status["job"], "--transfers").stdout, transfers)
    check_witnesses(witnesses, rule, closing_times)


def test_destroyed_pieces_and_segments_are_recomputed_with_the_same_ranks(private_cluster, tmp_path):
    client, edges = private_cluster.client, draw_sample_edges("integer")
    accounts = draw_accounts(random.Random(1), solve_by_brute_force(edges, 6).cycles)
    path = write_edges(tmp_path / "edges.csv", edges)
    client.submit_job("job", path, through_accounts=write_list(tmp_path, accounts), partitions=2, wait=True)
    answer, ranks = client.read_answer("job"), client.run("ranks", "job").stdout
    private_cluster.kill_all_nodes()
    for pattern in ("*piece-*.blob", "*segment-*.blob"):
        blob_paths = list(private_cluster.data_directory.glob(f"*/blobs/{pattern}"))
        assert blob_paths, pattern
        for blob_path in blob_paths:
            blob_path.unlink()
    private_cluster.start()
    wait_until(
        lambda: client.run("verify", "job", expected_exit_code=None).exit_code == 0, "the job is whole again"
    )
    assert (client.read_answer("job"), client.run("ranks", "job").stdout) == (answer, ranks)


def test_unknown_accounts_give_a_warning_and_accounts_on_no_cycle_do_not(jobs, tmp_path):
    path = write_edges(tmp_path / "edges.csv", RING)
    status = jobs.run_job(path, through_accounts=write_list(tmp_path, ["3", "02"]))
    assert (status["cycle_count"], status["component_count"]) == (0, 2)
    assert status["warnings"] == [
        'no kept transfer has 1 of the accounts of --through-accounts, such as "02"'
    ]
    assert parse_cycles(jobs.client.run("cycles", status["job"]).stdout) == []


def test_listed_ids_are_normalized_as_those_of_the_input(jobs, tmp_path):
    path = write_edges(tmp_path / "edges.csv", RING)
    status = jobs.run_job(path, through_accounts=write_list(tmp_path, [" 2.0", "2\r"]), ids="normalized")
    assert (status["cycle_count"], status["warnings"]) == (1, [])


def test_list_is_part_of_the_specification_in_any_order(jobs, tmp_path):
    path = write_edges(tmp_path / "edges.csv", RING)
    status = jobs.run_job(path, through_accounts=write_list(tmp_path, ["1", "3"]))
    repeated = jobs.client.submit_job(status["job"], path, through_accounts=write_list(tmp_path, ["3", "1"]))
    assert repeated["job_id"] == status["job_id"]
    arguments = ["submit", path, "--job", status["job"], "--through-accounts", write_list(tmp_path, ["3"])]
    assert "through_accounts" in jobs.client.run(*arguments, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        ([], "is empty"),
        (["id,name", "1,x"], "as in a CSV file"),
        (["1.23457E+17"], "rounded"),
        (range(100_001), "the limit"),
    ],
)
def test_unusable_list_is_refused(jobs, tmp_path, lines, cause):
    path = write_edges(tmp_path / "edges.csv", RING)
    assert cause in jobs.expect_rejection(path, through_accounts=write_list(tmp_path, lines))
