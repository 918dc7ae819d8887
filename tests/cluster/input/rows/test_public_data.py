"""Unmodified public files. They are not in the repository; docs/development.md says where they come from."""

import json
import os
from pathlib import Path

import pytest

from tests.harness.oracle import check_fields
from tests.harness.program import REPOSITORY_ROOT

DIRECTORY = Path(os.environ.get("ROUNDTRIP_PUBLIC_DATA", REPOSITORY_ROOT / "data/public"))

pytestmark = pytest.mark.skipif(not DIRECTORY.is_dir(), reason=f"no public data in {DIRECTORY}")


def read_expected(name):
    return json.loads((DIRECTORY / "expected.json").read_text())[name]


@pytest.mark.parametrize(
    "name", ["amlsim-20K_cycle200-transactions.csv", "finbench-AddAccountTransferAccountWrite12.csv"]
)
def test_full_result(jobs, name):
    status = jobs.run_job(DIRECTORY / name)
    check_fields(status, read_expected(name))
    check_fields(read_expected(name), jobs.client.read_answer(status["job"]).compute_status_fields(6))


@pytest.mark.parametrize("name", ["Wiki-Vote.txt", "soc-sign-bitcoinotc.csv.gz"])
def test_billion_cycles(jobs, name):
    status = jobs.run_job(DIRECTORY / name)
    jobs.client.run("delete", status["job"])
    check_fields(status, read_expected(name))


def test_row_without_recipient(jobs):
    name = "ethereum-transactions.csv"
    message = jobs.expect_rejection(DIRECTORY / name)
    assert name in message and "233" in message
    check_fields(jobs.run_job(DIRECTORY / name, max_rejected_rows=1), read_expected(name))
