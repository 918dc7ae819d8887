"""`roundtrip export`, read back with DuckDB and pyarrow."""

import dataclasses
import itertools
import json
import re
from collections import Counter

import duckdb
import pyarrow.fs
import pyarrow.parquet
import pytest

from tests.cluster.files import read_export, write_input
from tests.cluster.jobs import JobRunner, create_job_name
from tests.harness.client import Client, parse_csv
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import AMBIGUOUS_IDS, write_edges
from tests.harness.oracle import check_answer, check_fields, solve_by_brute_force
from tests.harness.program import REPOSITORY_ROOT, format_options
from tests.harness.s3_server import BUCKET, start_s3_server

pytestmark = pytest.mark.sanitized

# Rings of three to five accounts, over IDs that a reader may mistake for numbers, nulls or markup.
EDGES = [
    (AMBIGUOUS_IDS[index], AMBIGUOUS_IDS[(index + step) % len(AMBIGUOUS_IDS)])
    for index in range(len(AMBIGUOUS_IDS))
    for step in (1, -2, -4)
]
EXPECTED = solve_by_brute_force(EDGES, 6)


def check_export(directory, file_format="parquet", is_from_s3=False):
    check_answer(read_export(directory, file_format), EXPECTED)
    manifest = json.loads((directory / "manifest.json").read_text())
    check_fields(manifest, EXPECTED.compute_status_fields(6) | {"partial": False, "format": file_format})
    sizes = {
        str(path.relative_to(directory)): path.stat().st_size
        for path in directory.rglob("*")
        if path.is_file()
    }
    assert (directory / "_SUCCESS").read_text() == (manifest["export_id"] + "\n" if is_from_s3 else "")
    del sizes["manifest.json"], sizes["_SUCCESS"]
    assert sizes == {file["path"]: file["size"] for file in manifest["files"]}
    return manifest


@pytest.fixture
def job(jobs):
    return jobs.check_graph(EDGES, EXPECTED)["job"]


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_export_to_a_relative_path(jobs, job, tmp_path, monkeypatch, file_format):
    monkeypatch.chdir(tmp_path)
    manifest = jobs.client.run_json("export", job, "out/new", "--format", file_format)
    assert manifest == check_export(tmp_path / "out/new", file_format)
    assert [file["path"] for file in manifest["input_files"]] == manifest["specification"]["inputs"]


def test_directory_that_the_nodes_cannot_access(jobs, job, tmp_path, monkeypatch):
    # This path names another directory in every process that has another working directory.
    monkeypatch.chdir(tmp_path)
    result = jobs.client.run("export", job, "/proc/self/cwd/private-export")
    assert "this process writes the files" in result.stderr
    check_export(tmp_path / "private-export")


def test_export_with_the_read_only_token(cluster, job, tmp_path):
    token_path = cluster.data_directory / "credentials/read-only-token"
    client = Client(
        cluster.program, ["--endpoint", cluster.list_nodes()[0].endpoint, "--token-file", token_path]
    )
    client.run("export", job, tmp_path / "out")
    check_export(tmp_path / "out")


def test_export_to_s3(program, tmp_path, tmp_path_factory):
    location = f"s3://{BUCKET}/results/"
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        program = dataclasses.replace(program, extra_environment=server.environment)
        with LocalCluster(program, tmp_path / "cluster", nodes=3) as cluster:
            job = JobRunner(cluster.client, tmp_path).check_graph(EDGES, EXPECTED)["job"]
            cluster.client.run("export", job, location, "--format", "csv")
            cluster.client.run("export", job, location, expected_exit_code=2)
            cluster.client.run("export", job, location, "--overwrite")
        (tmp_path / "copy").mkdir()
        pyarrow.fs.copy_files(
            f"{BUCKET}/results", str(tmp_path / "copy"), source_filesystem=server.file_system
        )
    check_export(tmp_path / "copy", is_from_s3=True)


def test_s3_object_of_several_upload_parts(program, tmp_path, tmp_path_factory):
    accounts = [f"{index:060}" for index in range(11)]
    path = write_edges(tmp_path / "edges.csv", list(itertools.permutations(accounts, 2)))
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        program = dataclasses.replace(program, extra_environment=server.environment)
        options = format_options(nodes=1, output=f"s3://{BUCKET}", format="csv", json=True)
        status = program.run("run", path, *options).parse_json()
        [entry] = server.file_system.get_file_info(pyarrow.fs.FileSelector(f"{BUCKET}/cycles"))
        lines = server.file_system.open_input_stream(entry.path).read().splitlines()
    assert entry.size > 20 << 20 and len(set(lines)) == len(lines) == status["cycle_count"] + 1


def test_existing_files_are_never_overwritten_silently(jobs, job, tmp_path):
    directory = tmp_path / "out"
    jobs.client.run("export", job, directory, "--format", "csv")
    assert "--overwrite" in jobs.client.run("export", job, directory, expected_exit_code=2).stderr
    jobs.client.run("export", "absent", directory, "--overwrite", expected_exit_code=4)
    check_export(directory, "csv")
    jobs.client.run("export", job, directory, "--overwrite")
    check_export(directory)
    (directory / "notes.txt").write_text("not part of an export")
    assert (
        "notes.txt" in jobs.client.run("export", job, directory, "--overwrite", expected_exit_code=2).stderr
    )


def test_job_without_cycles_has_files_with_columns(jobs, tmp_path):
    jobs.client.run("export", jobs.check_graph([("a", "b")], max_length=2)["job"], tmp_path / "out")
    table = pyarrow.parquet.read_table(tmp_path / "out/cycles")
    assert (table.column_names, table.num_rows) == (["length", "account_1", "account_2"], 0)


def test_unfinished_job_has_no_success_file(jobs, tmp_path):
    job, path = create_job_name(), write_edges(tmp_path / "edges.csv", EDGES)
    jobs.client.submit_job(job, path, node_local=True, expect_files=2)
    jobs.client.run("cancel", job)
    jobs.client.run("export", job, tmp_path / "out", expected_exit_code=3)
    check_fields(
        json.loads((tmp_path / "out/manifest.json").read_text()), {"partial": True, "finished_ranges": []}
    )
    assert not (tmp_path / "out/_SUCCESS").exists()


def test_filters_are_applied_and_recorded(jobs, tmp_path):
    path, excluded_path = tmp_path / "transfers.csv", tmp_path / "excluded.txt"
    rows = [
        "a,b,5,2024-01-02",
        "b,a,5,2024-01-02",
        "c,c,4.99,2024-01-02",
        "d,d,9,2023-01-01",
        "e,e,9,2024-01-02",
    ]
    path.write_text("\n".join(["source,target,amount,timestamp", *rows]))
    excluded_path.write_text("e\n")
    status = jobs.run_job(
        path, min_amount=5, since="2024-01-01", until="2025-01-01", exclude_accounts=excluded_path
    )
    manifest = jobs.client.run_json("export", status["job"], tmp_path / "out")
    assert read_export(tmp_path / "out").cycles == [("a", "b")]
    assert manifest["rows"] == {"read": 5, "kept": 2, "filtered": 3, "rejected": 0}
    expected_filters = {
        "min_amount": "5",
        "since": "2024-01-01",
        "until": "2025-01-01",
        "excluded_accounts": ["e"],
    }
    check_fields(manifest["specification"], expected_filters)


def test_count_only_job_exports_components_only_on_request(program, jobs, job, tmp_path):
    directory, path = tmp_path / "out", write_edges(tmp_path / "counted.csv", [("a", "b"), ("b", "a")])
    counted_job = jobs.run_job(path, count_only=True)["job"]
    jobs.client.run("export", job, directory)
    for result in (
        jobs.client.run("export", counted_job, directory, "--overwrite", expected_exit_code=2),
        program.run("run", path, "--count-only", "--output", directory, "--overwrite", expected_exit_code=2),
    ):
        assert "--components-only" in result.stderr
    assert check_export(directory)["has_cycles"]
    result = jobs.client.run("export", counted_job, tmp_path / "components", "--components-only", "--json")
    assert "Exported the components of 2 accounts" in result.stderr
    check_fields(result.parse_json(), {"has_cycles": False, "has_components": True})
    assert pyarrow.parquet.read_table(tmp_path / "components/components").num_rows == 2


def test_api_refuses_to_export_the_cycles_of_a_count_only_job(cluster, jobs, tmp_path):
    job = jobs.run_job(write_edges(tmp_path / "edges.csv", [("a", "a")]), count_only=True)["job"]
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        response = api.send_request("POST", f"/v1/jobs/{job}/export", {"directory": str(tmp_path / "out")})
    assert response.status == 400 and not (tmp_path / "out").exists()


def test_documented_duckdb_statement_reads_quoted_ids(jobs, tmp_path, monkeypatch):
    # DuckDB infers the dialect from the first 20,480 rows, which have no quote.
    pairs = [(str(index), str(index + 1)) for index in range(0, 400_000, 2)]
    pairs += [("Zeta, Ltd", 'Z "b"'), ("'quoted'", "#comment"), ("back\\slash", "two\nlines")]
    job = jobs.run_job(write_input(tmp_path / "edges.parquet", pairs + [pair[::-1] for pair in pairs]))["job"]
    monkeypatch.chdir(tmp_path)
    jobs.client.run("export", job, "result", "--format", "csv")
    [statement] = re.findall(
        r"SELECT \* FROM read_csv\([^;]*", (REPOSITORY_ROOT / "docs/export.md").read_text()
    )
    for table in ("cycles", "components"):
        paths = (tmp_path / "result" / table).iterdir()
        expected = Counter(tuple(row) for path in paths for row in parse_csv(path.read_text())[1:])
        with duckdb.connect() as database:
            rows = database.sql(statement.replace("cycles", table)).fetchall()
        assert not Counter(tuple(field or "" for field in row) for row in rows).items() ^ expected.items()
