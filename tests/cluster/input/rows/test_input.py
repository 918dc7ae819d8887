"""File formats, and bad input."""

import re

import pytest

from tests.cluster.files import INPUT_SUFFIXES, write_input
from tests.cluster.jobs import STRATEGIES, draw_sample_edges
from tests.harness.graphs import AMBIGUOUS_IDS, EXACT_ONLY_IDS, build_ring, write_edges

pytestmark = pytest.mark.sanitized


@pytest.mark.parametrize("suffix", INPUT_SUFFIXES)
def test_file_format(jobs, tmp_path, suffix):
    edges = draw_sample_edges()
    jobs.check_result(jobs.run_job(write_input(tmp_path / f"edges{suffix}", edges)), edges)


def test_integer_columns_and_text_name_the_same_accounts(jobs, tmp_path):
    edges = draw_sample_edges("integer")
    write_input(tmp_path / "a.parquet", [(int(source), int(target)) for source, target in edges[::2]])
    write_input(tmp_path / "b.csv", edges[1::2])
    jobs.check_result(jobs.run_job(tmp_path), edges)


def test_files_directories_and_globs(jobs, tmp_path):
    edges = draw_sample_edges()
    for index, suffix in enumerate(INPUT_SUFFIXES):
        write_input(tmp_path / f"part-{index}{suffix}", edges[index::6])
    write_edges(tmp_path / "directory/part.csv", edges[4::6])
    write_edges(tmp_path / "file.csv", edges[5::6])
    write_edges(tmp_path / "unrelated.csv", [("other", "other")])
    jobs.check_result(jobs.run_job(tmp_path / "part-*", tmp_path / "directory", tmp_path / "file.csv"), edges)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_ambiguous_ids_stay_distinct_and_unchanged(jobs, strategy):
    ids = AMBIGUOUS_IDS + EXACT_ONLY_IDS
    edges = [(ids[index], ids[index - step]) for index in range(len(ids)) for step in (1, 5, len(ids) - 2)]
    jobs.check_graph(edges, strategy=strategy, partitions=2, ids="exact")


def test_two_spellings_are_refused_or_normalized_in_input_and_lookups(jobs, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("from_bank,from_account,to_bank,to_account\nAB,1,CD,2.0\ncd,2,AB,1\n")
    columns = (
        "--source-column",
        "from_bank",
        "--source-column",
        "2",
        "--target-column",
        "3",
        "--target-column",
        "to_account",
    )
    refusal = jobs.client.run("submit", *columns, path, "--job", "spellings", "--wait", expected_exit_code=2)
    assert '"CD:2.0" and "cd:2"' in refusal.stderr
    jobs.client.run("submit", *columns, path, "--job", "normalized", "--ids", "normalized", "--wait")
    assert jobs.client.run_json("component", "normalized", "Cd:2.00") == [
        {"account": "Cd:2.00", "component": "ab:1", "component_size": 2}
    ]
    assert "2,ab:1,cd:2" in jobs.client.run("cycles", "normalized", "--account", "AB:1").stdout


def test_suspicious_input_gives_warnings(jobs, tmp_path):
    directory = tmp_path / "input"
    directory.mkdir()
    write_edges(directory / "rows.csv", [("1", "NULL"), ("NULL", "2.0"), ("2", "1")])
    write_edges(directory / "empty.csv", [])
    status = jobs.run_job(directory, ids="exact")
    for warning, example in zip(status["warnings"], ['"NULL"', '"2.0"', "empty.csv"], strict=True):
        assert example in warning
        assert f"warning: {warning}" in jobs.client.run("wait", status["job"]).stderr
    assert (
        jobs.client.run_json("export", status["job"], tmp_path / "export")["warnings"] == status["warnings"]
    )
    assert jobs.run_job(write_edges(tmp_path / "ring.csv", [("1", "2"), ("2", "1")]))["warnings"] == []


def test_columns_by_name(jobs, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("left,amount,right\n b ,1,a\nc,2,b\na,3,c\n")
    status = jobs.run_job(path, source_column="right", target_column="left")
    jobs.check_result(status, [("a", "b"), ("b", "c"), ("c", "a")])


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("edges", [[], [("1", "2")], [("1", "1")]], ids=["empty", "acyclic", "self-loop"])
def test_trivial_graph(jobs, edges, strategy):
    jobs.check_graph(edges, strategy=strategy)


@pytest.mark.parametrize(
    ("row", "cause"),
    [("7,", "target"), (",7", "source"), ("7", "column|field"), ("7," + "x" * 2000, "bytes")],
)
def test_bad_row_is_named_by_file_line_and_cause(jobs, tmp_path, row, cause):
    write_edges(tmp_path / "good.csv", build_ring(3))
    path = write_edges(tmp_path / "bad.csv", build_ring(5000))
    path.write_text(f"{path.read_text()}{row}\n1,2\n")
    message = jobs.expect_rejection(tmp_path)
    assert str(path) in message
    details = message.replace(str(tmp_path), "")
    assert re.search(r"\b5002\b", details) and re.search(cause, details), message


@pytest.mark.parametrize("suffix", INPUT_SUFFIXES[1:])
@pytest.mark.parametrize("missing_bytes", [3, 2000])
def test_truncated_file(jobs, tmp_path, suffix, missing_bytes):
    path = write_input(tmp_path / f"edges{suffix}", build_ring(20_000))
    path.write_bytes(path.read_bytes()[:-missing_bytes])
    assert str(path) in jobs.expect_rejection(path)


@pytest.mark.parametrize("name", ["missing.csv", "missing-*.csv"])
def test_missing_input_beside_a_good_file(jobs, tmp_path, name):
    good_path = write_edges(tmp_path / "good.csv", build_ring(3))
    assert str(tmp_path / name) in jobs.expect_rejection(good_path, tmp_path / name)


def test_ambiguous_header(jobs, tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("source,src,target\n1,2,3\n")
    message = jobs.expect_rejection(path)
    assert str(path) in message and "--source-column" in message


def test_unknown_column(jobs, tmp_path):
    path = write_edges(tmp_path / "edges.csv", build_ring(3))
    assert "payer" in jobs.expect_rejection(path, source_column="payer", target_column="target")


@pytest.mark.parametrize(
    ("option", "value"),
    [("max-length", 0), ("max-length", 1000), ("max-length", "six"), ("min-length", 7), ("strategy", "bfs")],
)
def test_option_out_of_range(jobs, tmp_path, option, value):
    path = write_edges(tmp_path / "edges.csv", build_ring(3))
    assert option in jobs.expect_rejection(path, **{option: value})
