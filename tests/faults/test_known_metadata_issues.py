"""Open bugs of the metadata. journal/bugs has a file for each."""

import pytest

from tests.faults.named_machines import run_in_sandbox
from tests.faults.test_flipped_revision import get_database_path
from tests.faults.test_seed_backups import submit_waiting_job
from tests.harness.waiting import wait_until


@pytest.mark.xfail(strict=True, reason="a member without a database cannot send its log")
@run_in_sandbox
def test_two_uncorrectable_databases_beside_a_lagging_member_need_no_operator(cluster):
    seeds = cluster.start_seeds()
    seeds[2].kill()
    job_id = submit_waiting_job(seeds[0], "job")
    for seed in seeds[:2]:
        seed.kill()
    for seed in seeds[:2]:
        get_database_path(seed).write_bytes(b"x" * 65536)
    for seed in seeds:
        seed.start()
    wait_until(
        lambda: seeds[2].is_in_quorum() or "an operator must decide" in seeds[2].read_log(), "the start ends"
    )
    assert seeds[2].try_get_json("/v1/jobs/job").get("job_id") == job_id
