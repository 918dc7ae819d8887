"""The status's heaviest accounts agree with the job's own ranks and cycles."""

from collections import Counter

import pytest

from tests.cluster.jobs import STRATEGIES
from tests.harness.client import parse_csv, parse_cycles


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_each_heavy_account_has_its_own_exact_count(jobs, tmp_path, strategy):
    jobs.client.program.run(
        "generate", tmp_path / "input", "--vertices", 8000, "--edges", 24000, "--exponent", "2.8"
    )
    status = jobs.run_job(tmp_path / "input", max_length=7, strategy=strategy, partitions=4)
    ranks = {
        account: int(rank) for account, rank in parse_csv(jobs.client.run("ranks", status["job"]).stdout)[1:]
    }
    cycles = parse_cycles(jobs.client.run("cycles", status["job"]).stdout)
    expected_counts = Counter(min(cycle, key=ranks.get) for cycle in cycles)
    entries = status["estimate"]["heaviest_accounts"]
    accounts = [entry["account"] for entry in entries]
    assert len(accounts) == 20 and accounts == sorted(accounts, key=ranks.get)
    assert [entry["committed_cycle_count"] for entry in entries] == [
        expected_counts[account] for account in accounts
    ]
