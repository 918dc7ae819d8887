"""`roundtrip export`, read back with DuckDB and pyarrow."""

import dataclasses
import json

import pyarrow.fs
import pyarrow.parquet
import pytest

from tests.cluster.files import read_export
from tests.cluster.jobs import JobRunner, create_job_name
from tests.harness.client import Client
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import AMBIGUOUS_IDS, write_edges
from tests.harness.oracle import check_answer, check_fields, solve_by_brute_force
from tests.harness.s3_server import BUCKET, start_s3_server

pytestmark = pytest.mark.sanitized

# Rings of three to five accounts, over IDs that a reader may mistake for numbers, nulls or markup.
EDGES = [
    (AMBIGUOUS_IDS[index], AMBIGUOUS_IDS[(index + step) % len(AMBIGUOUS_IDS)])
    for index in range(len(AMBIGUOUS_IDS))
    for step in (1, -2, -4)
]
EXPECTED = solve_by_brute_force(EDGES, 6)


def check_export(directory, file_format="parquet"):
    check_answer(read_export(directory, file_format), EXPECTED)
    manifest = json.loads((directory / "manifest.json").read_text())
    check_fields(manifest, EXPECTED.compute_status_fields(6) | {"partial": False, "format": file_format})
    sizes = {
        str(path.relative_to(directory)): path.stat().st_size
        for path in directory.rglob("*")
        if path.is_file()
    }
    assert sizes.pop("manifest.json") and sizes.pop("_SUCCESS") == 0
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
    check_export(tmp_path / "copy")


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
