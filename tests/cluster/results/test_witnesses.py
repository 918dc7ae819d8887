"""The transfers of time-ordered cycles, through every reader of results."""

import dataclasses
import json
import subprocess

import pyarrow.fs
import pyarrow.parquet
import pytest

from tests.cluster.files import read_export
from tests.cluster.jobs import JobRunner, create_job_name
from tests.harness.client import parse_csv, parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.oracle import check_fields
from tests.harness.s3_server import BUCKET, start_s3_server

pytestmark = pytest.mark.sanitized

# The ring z, "a,b", 7 has happened twice. The loop p, q, r is not in time order.
PAYMENTS = """\
id,src,dst,time,amount,currency
old-1,z,"a,b",2026-01-01T10:00:00Z,5,EUR
old-2,"a,b",7,2026-01-01T11:00:00Z,5,EUR
old-3,7,z,2026-01-01T12:00:00Z,5,EUR
007,z,"a,b",2026-01-05T10:00:00.000000001Z,13.00,EUR
"say ""x\"\"\","a,b",7,2026-01-05 11:00:00.000000002+01:00,117.0,SEK
9,7,z,2026/1/5 10:30,1.17e1,EUR
10,p,q,2026-01-02T12:00:00Z,5,EUR
11,q,r,2026-01-02T11:00:00Z,5,EUR
12,r,p,2026-01-02T10:00:00Z,5,EUR
13,s,s,2026-01-03T00:00:00.5Z,1,EUR
"""
HEADER = ["cycle_id", "hop", "transfer_id", "source", "target", "time", "amount", "currency"]
RING = [
    ["1", "007", "z", "a,b", "2026-01-05T10:00:00.000000001Z", "13.00", "EUR"],
    ["2", 'say "x"', "a,b", "7", "2026-01-05 11:00:00.000000002+01:00", "117.0", "SEK"],
    ["3", "9", "7", "z", "2026/1/5 10:30", "1.17e1", "EUR"],
]
SELF_TRANSFER = [["1", "13", "s", "s", "2026-01-03T00:00:00.5Z", "1", "EUR"]]
RING_CYCLE, SELF_CYCLE = ("7", "z", "a,b"), ("s",)
RULE = {"time_ordered": True, "max_span": "1d", "min_hop_ratio": "0.9", "max_hop_ratio": "1"}
COLUMNS = {"id_column": "id", "currency_column": "currency"}
RING_END = "2026-01-05T10:30:00Z"


def group_witnesses(rows):
    """Return the rows of each cycle without its ID, shortest cycle first."""
    witnesses = {}
    for cycle_id, *fields in rows:
        assert len(bytes.fromhex(cycle_id)) == 16
        witnesses.setdefault(cycle_id, []).append(fields)
    return sorted(witnesses.values(), key=len)


def parse_witnesses(text):
    header, *rows = parse_csv(text)
    assert header == HEADER
    return group_witnesses(rows)


def convert_records(records):
    assert all(list(record) == HEADER and isinstance(record["hop"], int) for record in records)
    return group_witnesses([str(value) for value in record.values()] for record in records)


def read_exported_witnesses(directory, file_format="parquet"):
    if file_format == "parquet":
        return convert_records(pyarrow.parquet.read_table(directory / "transfers").to_pylist())
    parts = (directory / "transfers").iterdir()
    return sorted((rows for path in parts for rows in parse_witnesses(path.read_text())), key=len)


def run_payment_job(jobs):
    (jobs.directory / "payments.csv").write_text(PAYMENTS)
    (jobs.directory / "rates.csv").write_text("currency,rate\nSEK,0.1\nEUR,1\n")
    options = RULE | COLUMNS | {"exchange_rates": jobs.directory / "rates.csv"}
    return jobs.run_job(jobs.directory / "payments.csv", **options)


@pytest.fixture
def job(jobs):
    return run_payment_job(jobs)["job"]


def test_plain_readers_give_the_cycles(jobs, job, tmp_path):
    client = jobs.client
    answer = client.read_answer(job)
    assert answer.cycles == [RING_CYCLE, SELF_CYCLE] and answer.components["p"].size == 3
    check_fields(client.get_status(job), answer.compute_status_fields(6) | {"edge_count": 7})
    assert parse_cycles(client.run("cycles", job, "--account", "z").stdout) == [RING_CYCLE]
    assert parse_cycles(client.run("cycles", job, "--account", "p").stdout) == []
    with (tmp_path / "archive").open("wb") as archive:
        subprocess.run(client.get_command("cycles", job, "--format", "segment"), stdout=archive, check=True)
    for subject in ([job], ["--files", tmp_path / "archive"]):
        assert client.run_json("verify", *subject)["cycle_digest"] == client.get_status(job)["cycle_digest"]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], [SELF_TRANSFER, RING]),
        (["--limit", "2"], [SELF_TRANSFER, RING]),
        (["--account", "7"], [RING]),
        (["--closed-since", RING_END], [RING]),
        (["--closed-since", RING_END, "--limit", "1"], [RING]),
        (["--closed-since", RING_END, "--account", "s"], []),
        (["--closed-since", "2026-01-05T10:30:00.000000001Z"], []),
    ],
)
def test_transfers_are_spelled_as_in_the_input(jobs, job, options, expected):
    arguments = ("cycles", job, "--transfers", *options)
    assert parse_witnesses(jobs.client.run(*arguments).stdout) == expected
    assert convert_records(jobs.client.run_json(*arguments)["transfers"]) == expected
    cycles = parse_cycles(jobs.client.run("cycles", job, *options).stdout)
    assert sorted(map(len, cycles)) == list(map(len, expected))


def test_limit_counts_cycles(jobs, job):
    text = jobs.client.run("cycles", job, "--transfers", "--limit", "1").stdout
    assert parse_witnesses(text) in ([SELF_TRANSFER], [RING])


def test_cycle_id_is_the_same_for_another_witness(jobs, job, tmp_path):
    (tmp_path / "other.csv").write_text('src,dst,time\n7,z,1\nz,"a,b",2\n"a,b",7,3\n')
    other_job = jobs.run_job(tmp_path / "other.csv", time_ordered=True)["job"]
    header, first_row, *_ = parse_csv(jobs.client.run("cycles", other_job, "--transfers").stdout)
    assert header == HEADER[:-1] and first_row[1:] == ["1", "", "7", "z", "1", ""]
    assert (
        parse_csv(jobs.client.run("cycles", job, "--transfers", "--account", "z").stdout)[1][0]
        == first_row[0]
    )


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize("is_written_by_client", [False, True])
def test_export_has_the_transfers(jobs, job, tmp_path, monkeypatch, file_format, is_written_by_client):
    monkeypatch.chdir(tmp_path)
    directory = tmp_path / "out"
    destination = "/proc/self/cwd/out" if is_written_by_client else directory
    arguments = (destination, "--format", file_format, "--overwrite")
    manifest = jobs.client.run_json("export", job, *arguments)
    assert read_exported_witnesses(directory, file_format) == [SELF_TRANSFER, RING]
    assert sorted(read_export(directory, file_format).cycles) == [RING_CYCLE, SELF_CYCLE]
    check_fields(manifest["specification"], RULE | COLUMNS | {"exchange_rates": {"EUR": 1, "SEK": 0.1}})

    manifest = jobs.client.run_json("export", job, *arguments, "--closed-since", RING_END)
    exported = read_export(directory, file_format)
    assert read_exported_witnesses(directory, file_format) == [RING] and exported.cycles == [RING_CYCLE]
    check_fields(
        manifest, exported.compute_status_fields(6) | {"closed_since": RING_END, "has_transfers": True}
    )

    # Without a manifest, the parts are recognized by their columns.
    (directory / "manifest.json").unlink()
    jobs.client.run("export", jobs.check_graph([("a", "a")])["job"], *arguments)
    assert not (directory / "transfers").exists()


def test_overwrite_keeps_other_files_named_transfers(jobs, job, tmp_path):
    path = tmp_path / "out/transfers/part-00000.csv"
    path.parent.mkdir(parents=True)
    path.write_text(PAYMENTS)
    jobs.client.run("export", job, tmp_path / "out", "--overwrite", expected_exit_code=2)
    assert path.read_text() == PAYMENTS


def test_export_to_s3(program, tmp_path, tmp_path_factory):
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        program = dataclasses.replace(program, extra_environment=server.environment)
        with LocalCluster(program, tmp_path / "cluster", nodes=2) as cluster:
            job = run_payment_job(JobRunner(cluster.client, tmp_path))["job"]
            cluster.client.run("export", job, f"s3://{BUCKET}/out", "--format", "csv")
            cluster.client.run("export", job, f"s3://{BUCKET}/out", "--overwrite", "--closed-since", RING_END)
        (tmp_path / "copy").mkdir()
        pyarrow.fs.copy_files(f"{BUCKET}/out", str(tmp_path / "copy"), source_filesystem=server.file_system)
    assert read_exported_witnesses(tmp_path / "copy") == [RING]


def test_http_api(cluster, tmp_path):
    (tmp_path / "payments.csv").write_text(PAYMENTS)
    path = f"/v1/jobs/{(job := create_job_name())}"
    specification = RULE | COLUMNS | {"inputs": [str(tmp_path / "payments.csv")]}
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        for rates, status_code in [
            ({"SEK": 0.1, "EUR": 1}, 200),
            ({"EUR": 1.0, "SEK": 0.1}, 200),
            ({"EUR": 1, "SEK": 0.2}, 409),
        ]:
            assert (
                api.send_request("PUT", path, specification | {"exchange_rates": rates}).status == status_code
            )
        other_rule = {"exchange_rates": {"EUR": 1, "SEK": 0.1}, "max_span": "2d"}
        assert api.send_request("PUT", path, specification | other_rule).status == 409
        status = cluster.client.wait_for_job(job)
        assert api.send_request("PUT", path, status["specification"]).status == 200

        response = api.send_request("GET", f"{path}/cycles", transfers="true")
        assert parse_witnesses(response.body.decode()) == [SELF_TRANSFER, RING]
        assert response.headers["Roundtrip-Row-Count"] == "4"
        query = {"transfers": "true", "closed_since": RING_END, "format": "jsonl", "end_line": "true"}
        response = api.send_request("GET", f"{path}/cycles", **query)
        *records, end = map(json.loads, response.body.splitlines())
        assert convert_records(records) == [RING] and end == {"end": {"row_count": 3}}
        assert "Roundtrip-Row-Count" not in response.headers
        assert api.send_request("GET", f"{path}/cycles", closed_since="1767225600").status == 400

        body = {"directory": str(tmp_path / "out"), "closed_since": RING_END}
        assert api.send_request("POST", f"{path}/export", body).parse_json()["cycle_count"] == 1
    assert read_exported_witnesses(tmp_path / "out") == [RING]


def test_unfinished_job_gives_a_partial_result(jobs, tmp_path):
    job = create_job_name()
    jobs.client.submit_job(job, "absent.csv", node_local=True, expect_files=1, **RULE, **COLUMNS)
    jobs.client.run("cancel", job)
    options = ("--closed-since", RING_END)
    assert (
        parse_witnesses(jobs.client.run("cycles", job, "--transfers", *options, expected_exit_code=3).stdout)
        == []
    )
    jobs.client.run("export", job, tmp_path / "out", *options, expected_exit_code=3)
    assert read_exported_witnesses(tmp_path / "out") == [] and not (tmp_path / "out/_SUCCESS").exists()


def test_options_that_do_not_fit_the_job_are_refused(jobs, job, tmp_path):
    plain_job = jobs.check_graph([("a", "a")])["job"]
    for arguments, cause in [
        (["cycles", plain_job, "--transfers"], "--time-ordered"),
        (["cycles", plain_job, "--transfers", "--limit", "1"], "--time-ordered"),
        (["cycles", plain_job, "--closed-since", "5"], "--time-ordered"),
        (["export", plain_job, tmp_path / "out", "--closed-since", "5"], "--time-ordered"),
        (["cycles", job, "--closed-since", "5"], "ISO 8601"),
        (["export", job, tmp_path / "out", "--closed-since", "yesterday"], "ISO 8601"),
    ]:
        result = jobs.client.run(*arguments, expected_exit_code=2)
        assert cause in result.stderr and result.stdout == "", arguments
    assert not list((tmp_path / "out").glob("*"))


def test_closed_since_needs_the_unit_of_numeric_times(jobs, tmp_path):
    (tmp_path / "loops.csv").write_text("src,dst,time\na,a,1767225600\nb,b,1767225601\n")
    job = jobs.run_job(tmp_path / "loops.csv", time_ordered=True)["job"]
    for time, expected in [
        ("0", [("a",), ("b",)]),
        ("1000", [("a",), ("b",)]),
        ("1767225600.5", [("b",)]),
        (10**12, []),
    ]:
        assert sorted(parse_cycles(jobs.client.run("cycles", job, "--closed-since", time).stdout)) == expected
    for time in ("1767225600000", "20260101", "2026-01-01"):
        assert "unit" in jobs.client.run("cycles", job, "--closed-since", time, expected_exit_code=2).stderr


def test_closed_since_accepts_any_number_for_times_without_a_unit(jobs, tmp_path):
    (tmp_path / "loops.csv").write_text("src,dst,time\na,a,1\nb,b,2\n")
    job = jobs.run_job(tmp_path / "loops.csv", time_ordered=True)["job"]
    assert parse_cycles(jobs.client.run("cycles", job, "--closed-since", 10**9).stdout) == []


@pytest.mark.parametrize(
    ("time", "options", "is_date"),
    [
        ("2026-01-05", {}, True),
        ("05.01.2026", {"time_format": "%d.%m.%Y"}, True),
        ("2026-01-05T00:00:00Z", {}, False),
        ("20260105000000", {"time_format": "%Y%m%d%H%M%S"}, False),
    ],
)
def test_closed_since_inside_a_date_is_refused(jobs, tmp_path, time, options, is_date):
    (tmp_path / "loops.csv").write_text(f"src,dst,time\na,a,{time}\n")
    job = jobs.run_job(tmp_path / "loops.csv", time_ordered=True, allow_equal_times=True, **options)["job"]
    for bound, expected in [("2026-01-04T12:00Z", [("a",)]), ("2026-01-05", [("a",)]), ("2026-01-06", [])]:
        assert parse_cycles(jobs.client.run("cycles", job, "--closed-since", bound).stdout) == expected
    jobs.client.run("export", job, tmp_path / "out")
    for command in [
        ("export", job, tmp_path / "out", "--overwrite"),
        ("cycles", job),
        ("cycles", job, "--limit", 1),
        ("cycles", job, "--account", "a"),
        ("cycles", job, "--account", "a", "--limit", 1),
        ("accounts", job),
    ]:
        exit_code = 2 if is_date else 0
        result = jobs.client.run(
            *command, "--closed-since", "2026-01-05T12:00Z", expected_exit_code=exit_code
        )
        assert ("inside the day" in result.stderr) == is_date, command
    assert read_export(tmp_path / "out", "parquet").cycles == ([("a",)] if is_date else [])
    assert (tmp_path / "out/_SUCCESS").exists()


@pytest.mark.parametrize(
    ("time", "time_format", "period", "start", "end"),
    [
        ("2026-01-05T12", None, "hour", "2026-01-05T12:00Z", "2026-01-05T13:00Z"),
        ("2026-01-05T17+05:30", None, "hour", "2026-01-05T11:30Z", "2026-01-05T12:30Z"),
        ("2026-01-05 +0100", "%Y-%m-%d %z", "day", "2026-01-04T23:00Z", "2026-01-05T23:00Z"),
        ("26010512", "%y%m%d%H", "hour", "2026-01-05T12:00Z", "2026-01-05T13:00Z"),
    ],
)
def test_closed_since_inside_an_hour_or_a_zoned_date_is_refused(
    jobs, tmp_path, time, time_format, period, start, end
):
    (tmp_path / "loops.csv").write_text(f"src,dst,time\na,a,{time}\n")
    options = {"time_format": time_format} if time_format else {}
    job = jobs.run_job(tmp_path / "loops.csv", time_ordered=True, allow_equal_times=True, **options)["job"]
    for command in [("cycles", job), ("accounts", job), ("export", job, tmp_path / "out")]:
        result = jobs.client.run(*command, "--closed-since", "2026-01-05T12:10:30Z", expected_exit_code=2)
        assert f"inside the {period}" in result.stderr, command
    for bound, expected in [(start, [("a",)]), (end, [])]:
        assert parse_cycles(jobs.client.run("cycles", job, "--closed-since", bound).stdout) == expected


def test_run_exports_the_recent_cycles(program, tmp_path):
    (tmp_path / "loops.csv").write_text("src,dst,time\na,a,1\nb,b,2\n")
    arguments = (
        "run",
        tmp_path / "loops.csv",
        "--nodes",
        "1",
        "--output",
        tmp_path / "out",
        "--closed-since",
        "2",
    )
    assert "--time-ordered" in program.run(*arguments, expected_exit_code=2).stderr
    program.run(*arguments, "--time-ordered")
    assert read_export(tmp_path / "out", "parquet").cycles == [("b",)]
