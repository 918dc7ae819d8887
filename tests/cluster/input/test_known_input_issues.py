"""Valid input that was or is refused. A marked test must fail with its symptom, and with nothing else."""

import duckdb
import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.client import parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.waiting import wait_until

EDGES = [("ann", "bob"), ("bob", "ann")]
OTHER_EDGES = [("eve", "joe"), ("joe", "eve")]
UUID = "019b8d2e-4c10-7a3f-9b6d-5e0c7f1a2b30"


def check_submission_accepted(client, job, *arguments, known_error):
    result = client.run("submit", *arguments, "--job", job, "--wait", expected_exit_code=None)
    check_no_symptom(result.exit_code == 2 and known_error in result.stderr, result)
    assert result.exit_code == 0, result
    assert parse_cycles(client.run("cycles", job).stdout) == [("ann", "bob")]


def test_unused_map_column_with_optional_keys_is_accepted(cluster, tmp_path):
    path = tmp_path / "edges.parquet"
    with duckdb.connect() as connection:
        connection.execute("CREATE TABLE edges (source TEXT, target TEXT, attributes MAP(TEXT, TEXT))")
        connection.executemany("INSERT INTO edges VALUES (?, ?, NULL)", EDGES)
        connection.table("edges").write_parquet(str(path))
    # The Thrift fields type, repetition_type and name of the key. Null maps have the same levels with both.
    required_key, optional_key = b"\x15\x0c\x25\x00\x18\x03key", b"\x15\x0c\x25\x02\x18\x03key"
    assert path.read_bytes().count(required_key) == 1
    path.write_bytes(path.read_bytes().replace(required_key, optional_key))
    check_submission_accepted(cluster.client, create_job_name(), path, known_error="Map keys")


@mark_known_symptom("the parser of times knows offsets, but no rules of time zones")
def test_time_with_a_zone_name_is_accepted(cluster, tmp_path):
    # In UTC, the transfers of OTHER_EDGES are on the previous day.
    rows = [
        f"{source},{target},2027-01-05 {time}.000 Europe/Berlin\n"
        for edges, time in ((EDGES, "09:30:00"), (OTHER_EDGES, "00:30:00"))
        for source, target in edges
    ]
    (tmp_path / "edges.csv").write_text("source,target,timestamp\n" + "".join(rows))
    arguments = [tmp_path, "--since", "2027-01-05"]
    check_submission_accepted(cluster.client, create_job_name(), *arguments, known_error="Europe/Berlin")


def test_metadata_file_beside_a_query_result_is_skipped(cluster, tmp_path):
    write_edges(tmp_path / f"{UUID}.csv", EDGES)
    metadata_path = tmp_path / f"{UUID}.csv.metadata"
    columns = b"".join(
        b'"!\n\x04hive"\x06%b*\x06%b2\x07varchar@\x00' % (name, name) for name in (b"source", b"target")
    )
    metadata_path.write_bytes(b"\n\x1b20270105_010000_00001_abcde" + columns)
    check_submission_accepted(cluster.client, create_job_name(), tmp_path, known_error=metadata_path.name)


@mark_known_symptom("two short codes that are the Base64 forms of two others count as a column in Base64")
def test_short_codes_beside_binary_text_are_accepted(cluster, tmp_path):
    write_edges(tmp_path / "edges.csv", [*EDGES, ("RFQ", "hub1"), ("RFU", "hub1")])
    with duckdb.connect() as connection:
        rows = "SELECT unnest(['DT', 'DU'])::BLOB AS source, 'hub1'::BLOB AS target"
        connection.sql(rows).write_parquet(str(tmp_path / "edges.parquet"))
    check_submission_accepted(cluster.client, create_job_name(), tmp_path, known_error="id-form")


@mark_known_symptom("the check for uncommitted output ignores the filter")
def test_staging_directory_in_an_excluded_date_directory_is_accepted(cluster, tmp_path):
    write_edges(tmp_path / "dt=2026-01-06" / "part.csv", EDGES)
    write_edges(tmp_path / "dt=2026-01-07" / "_temporary" / "0" / "part.csv", OTHER_EDGES)
    arguments = [tmp_path, "--time-column", "dt", "--since", "2026-01-06", "--until", "2026-01-07"]
    check_submission_accepted(cluster.client, create_job_name(), *arguments, known_error="_temporary")


@pytest.mark.parametrize("further_count", [0, 500], ids=["inline", "blob"])
def test_repeated_submission_accepts_a_reordered_exclusion_list(cluster, tmp_path, further_count):
    job, list_path = create_job_name(), tmp_path / "excluded.txt"
    arguments = [write_edges(tmp_path / "edges.csv", EDGES + OTHER_EDGES), "--exclude-accounts", list_path]
    accounts = ["eve", "joe", *(f"user{index}" for index in range(further_count))]
    list_path.write_text("\n".join(accounts))
    cluster.client.submit_job(job, *arguments, wait=True)
    list_path.write_text("\n".join(reversed(accounts)))
    check_submission_accepted(cluster.client, job, *arguments, known_error="exclude")
    list_path.write_text("\n".join(["ann", *accounts[1:]]))
    cluster.client.run("submit", *arguments, "--job", job, expected_exit_code=2)


def test_manifest_with_two_identical_files_does_not_stall_the_job(program, tmp_path):
    paths = [write_edges(tmp_path / "input" / name, EDGES) for name in ("first.csv", "second.csv")]
    (tmp_path / "manifest.txt").write_text("".join(f"{path.name}\n" for path in paths))
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        cluster.client.submit_job("job", tmp_path / "input", manifest=tmp_path / "manifest.txt")

        def get_settled_status():
            status = cluster.client.get_status("job")
            is_file_missing = status["state"] == "stalled" and ".csv" in status["reason"]
            return status if is_file_missing or status["state"] in ("complete", "failed") else None

        status = wait_until(get_settled_status, "the job has ended, or misses a file")
    check_no_symptom(status["state"] == "stalled", status)
