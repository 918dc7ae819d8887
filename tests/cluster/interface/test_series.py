"""`latest:SERIES` is the newest complete job of a series, and an answer through `latest` names its job."""

import json

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.client import parse_cycles
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom

EDGES = [("a", "b"), ("b", "a"), ("b", "c"), ("c", "a")]


@pytest.fixture
def series(jobs, tmp_path):
    """The alias of a series, and the status of its newest job. A job of no series is newer."""
    path, name = write_edges(tmp_path / "edges.csv", EDGES), create_job_name()
    jobs.run_job(path, series=name, max_length=2)
    status = jobs.run_job(path, series=name, min_length=3, max_length=4)
    jobs.run_job(path, max_length=1)
    return f"latest:{name}", status


def test_commands_answer_from_the_series_and_name_its_job(jobs, series, tmp_path):
    alias, status = series
    assert jobs.client.get_status(alias)["job_id"] == status["job_id"]
    assert parse_cycles(jobs.client.run("cycles", alias).stdout) == [("a", "b", "c")]
    assert parse_cycles(jobs.client.run("cycles", "latest").stdout) == []
    for command, *arguments in (
        ["cycles"],
        ["cycles", "--account", "c"],
        ["component", "a"],
        ["members", "a"],
        ["largest-components"],
        ["components"],
        ["verify"],
        ["export", tmp_path / "export"],
    ):
        message = jobs.client.run(command, alias, *arguments).stderr
        assert message.count(f"{alias} is job {status['job']}, ") == 1, (command, message)
        assert '"min_length":3' in message
    assert " is job " not in jobs.client.run("cycles", status["job"]).stderr


def test_http_answer_has_the_job_and_its_options(cluster, series):
    alias, status = series
    with cluster.connect_api(cluster.list_nodes()[-1]) as api:
        for operation, query in (("cycles", {}), ("component", {"account": "a"})):
            headers = api.send_request("GET", f"/v1/jobs/{alias}/{operation}", **query).headers
            assert headers["Roundtrip-Job"] == status["job"]
            assert (
                json.loads(headers["Roundtrip-Job-Options"]) | {"inputs": status["specification"]["inputs"]}
                == status["specification"]
            )


def test_bad_uses_of_a_series_are_refused(jobs, series, tmp_path):
    alias, status = series
    assert "deleted by its name" in jobs.client.run("delete", alias, expected_exit_code=2).stderr
    message = jobs.client.run("cycles", "latest:absent", expected_exit_code=4).stderr
    assert "no job of the series 'absent' is complete" in message
    for name in ("", "two words"):
        assert "series" in jobs.expect_rejection(tmp_path / "edges.csv", "--series", name)
    jobs.client.run("delete", status["job"])
    assert jobs.client.get_status(alias)["max_length"] == 2


@mark_known_symptom("`latest` is the complete job that was submitted last, whatever it covers")
@pytest.mark.parametrize(
    "options", [{"count_only": True}, {"until": "2027-01-05"}], ids=["count", "old_night"]
)
def test_latest_stays_the_current_night(jobs, tmp_path, options):
    path, name = tmp_path / "loops.csv", create_job_name()
    path.write_text("source,target,timestamp\na,a,2027-01-04 12:00:00\nb,b,2027-01-05 12:00:00\n")
    current_job = jobs.run_job(path, series=name, since="2027-01-05")["job"]
    later_job = jobs.run_job(path, series=name, **options)["job"]
    latest_job = jobs.client.get_status(f"latest:{name}")["job"]
    check_no_symptom(latest_job == later_job, latest_job)
    assert latest_job == current_job
