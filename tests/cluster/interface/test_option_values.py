"""The command line takes each value literally, and refuses an empty one."""

import itertools
import os

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.graphs import write_edges
from tests.harness.program import Program

TRIANGLE = [("a", "b"), ("b", "c"), ("c", "a")]


@pytest.mark.parametrize(
    "option",
    [
        *("--since", "--until", "--min-amount", "--exclude-accounts", "--manifest", "--expect-files"),
        *("--ids", "--source-column", "--max-rejected-rows", "--token-file"),
    ],
)
def test_empty_value_is_refused(jobs, tmp_path, option):
    path = write_edges(tmp_path / "transfers.csv", TRIANGLE)
    job = create_job_name()
    for arguments in ([option, ""], [f"{option}="]):
        result = jobs.client.run("submit", path, *arguments, path, "--job", job, expected_exit_code=2)
        assert f"{option}: the value is empty" in result.stderr
    jobs.client.run("status", job, expected_exit_code=4)


@pytest.mark.parametrize(
    "field",
    [
        {"since": ""},
        {"until": ""},
        {"min_amount": ""},
        {"expect_files": 0},
        {"manifest": []},
        {"expect_files": "0"},
        {"minAmount": ""},
    ],
    ids=str,
)
def test_specification_with_an_empty_filter_or_guard_is_refused(cluster, tmp_path, field):
    path = write_edges(tmp_path / "transfers.csv", TRIANGLE)
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        response = api.send_request("PUT", f"/v1/jobs/{create_job_name()}", {"inputs": [str(path)], **field})
    assert response.status == 400 and next(iter(field)) in response.parse_json()["error"]["message"]


@pytest.mark.parametrize("option", ["--data-dir", "--endpoint", "--credentials"])
def test_empty_connection_option_does_not_select_the_cluster_of_the_environment(cluster, jobs, option):
    job = jobs.check_graph(TRIANGLE)["job"]
    program = Program(cluster.program.path, {"ROUNDTRIP_DATA_DIR": str(cluster.data_directory)})
    program.run(option, "", "delete", job, expected_exit_code=2)
    assert program.run("status", job, "--json").parse_json()["state"] == "complete"


@pytest.mark.parametrize("text", ["010", "0010", " 010", "+010"])
def test_number_with_leading_zeros_is_decimal(jobs, tmp_path, text):
    ring = list(itertools.pairwise([*"abcdefghij", "a"]))
    status = jobs.run_job(write_edges(tmp_path / "ring.csv", ring), max_length=text, skip_lines="00")
    assert (status["max_length"], status["cycle_count"]) == (10, 1)


def test_brackets_stay_in_an_input_pattern(jobs, tmp_path, monkeypatch):
    write_edges(tmp_path / "1/part.csv", TRIANGLE[:1])
    write_edges(tmp_path / "2/part.csv", TRIANGLE[1:])
    write_edges(tmp_path / "12/part.csv", [("x", "y")])
    monkeypatch.chdir(tmp_path)
    jobs.check_result(jobs.run_job("[12]"), TRIANGLE)


@pytest.mark.parametrize("name", ["[From]", "[[aa]]", "{}", "%%"])
def test_column_name_and_account_are_literal(jobs, tmp_path, name):
    path = tmp_path / "transfers.csv"
    path.write_text(f"From,[a],{name},to\nu1,v1,{name},w\nu2,v2,w,{name}\n")
    status = jobs.run_job(path, source_column=name, target_column="to", ids="exact", header=True)
    assert status["specification"]["source_column"] == name
    jobs.check_result(status, [(name, "w"), ("w", name)])
    assert name in jobs.client.run("cycles", status["job"], f"--account={name}").stdout
    assert jobs.client.run("component", status["job"], name).parse_json()[0]["account"] == name
    assert name in jobs.client.run("members", status["job"], name).parse_json()["members"]


def test_accounts_file_may_have_a_byte_order_mark_and_any_line_end(jobs, tmp_path):
    job = jobs.check_graph(TRIANGLE)["job"]
    path = tmp_path / "accounts.txt"
    path.write_bytes("a\r\nb\r".encode("utf-8-sig") + "c\n".encode("utf-8-sig"))
    rows = jobs.client.run("component", job, "--accounts-file", path).parse_json()
    assert [(row["account"], row["component"]) for row in rows] == [("a", "a"), ("b", "a"), ("c", "a")]
    path.write_text("a\n", encoding="utf-16")
    assert (
        "not UTF-8" in jobs.client.run("component", job, "--accounts-file", path, expected_exit_code=2).stderr
    )


def test_name_that_is_not_utf8_is_invalid_input(cluster):
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        for path in ("/v1/jobs/%FF", "/v1/jobs/%FF/cycles", "/v1/nodes/%FF/version"):
            assert api.send_request("GET", path).parse_json()["error"]["code"] == "invalid_input"


def test_empty_job_name_is_refused(jobs):
    job = jobs.check_graph(TRIANGLE)["job"]
    for arguments in (("component", "", job, "a"), ("delete", "")):
        assert "must not be empty" in jobs.client.run(*arguments, expected_exit_code=2).stderr


def test_argument_that_is_not_utf8_names_no_other_account_or_file(jobs, tmp_path):
    invalid_name, replaced_name = os.fsdecode(b"M\xf6ller"), "M\ufffdller"
    path = write_edges(tmp_path / f"{replaced_name}.csv", [(replaced_name, "b"), ("b", replaced_name)])
    job = jobs.run_job(path)["job"]
    for arguments in (
        ("component", job, "b", invalid_name),
        ("submit", tmp_path / f"{invalid_name}.csv", "--job", create_job_name()),
    ):
        result = jobs.client.run(*arguments, expected_exit_code=None)
        assert (result.exit_code, "not UTF-8" in result.stderr) == (2, True)
    jobs.client.run("component", job, replaced_name)


def test_accounts_file_may_have_consecutive_byte_order_marks(jobs, tmp_path):
    job = jobs.check_graph(TRIANGLE)["job"]
    (path := tmp_path / "accounts.txt").write_text("\ufeff\ufeffa\n\ufeff\ufeff\ufeffb\n\ufeff\ufeff")
    rows = jobs.client.run("component", job, "--accounts-file", path).parse_json()
    assert [row["account"] for row in rows] == ["a", "b"]


def test_empty_accounts_file_requires_a_known_job(jobs, tmp_path):
    job = jobs.check_graph(TRIANGLE)["job"]
    (path := tmp_path / "accounts.txt").touch()
    assert jobs.client.run("component", job, "--accounts-file", path).parse_json() == []
    jobs.client.run("component", create_job_name(), "--accounts-file", path, expected_exit_code=4)
