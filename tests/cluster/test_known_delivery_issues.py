"""The README's known issues of file and directory names."""

import gzip
import zlib

import pyarrow
import pyarrow.parquet
import pytest

from tests.cluster.jobs import create_job_name
from tests.cluster.test_known_issues import mark_known_issue
from tests.harness.graphs import write_edges


def check_refusal(jobs, directory, names, *options):
    for index, name in enumerate(names):
        write_edges(directory / name, [(index + 1, index + 2)])
    arguments = [directory, *options, "--job", create_job_name(), "--wait"]
    result = jobs.client.run("submit", *arguments, expected_exit_code=None)
    if result.exit_code not in (0, 2):
        pytest.fail(f"unexpected exit code: {result}")
    assert result.exit_code == 2, result


@mark_known_issue("the directories have the names of a daily table with gaps")
@pytest.mark.parametrize(
    "dates",
    [
        pytest.param(["2026-01-01", "2026-01-11", "2026-01-21"], id="ten_days"),
        pytest.param(["2025-12-31", "2026-01-31", "2026-02-28"], id="months_named_by_last_day"),
        pytest.param(["2026-01-01", "2026-02-01", "2026-02-02"], id="month_beside_days"),
        pytest.param(["2026-01-01"], id="single_month"),
    ],
)
def test_bound_inside_an_unrecognized_period_is_refused(jobs, tmp_path, dates):
    check_refusal(jobs, tmp_path / "in", [f"dt={date}/part.csv" for date in dates], "--since", "2026-01-15")


@mark_known_issue("the parts have the names of one set in which each part has its own time or origin")
@pytest.mark.parametrize(
    "labels", [("20260105_090000", "20260105_170000"), ("eur", "usd"), ("260105", "260106")], ids="-".join
)
def test_complementary_incomplete_deliveries_are_refused(jobs, tmp_path, labels):
    check_refusal(jobs, tmp_path / "in", [f"tx_{labels[0]}_1_of_2.csv", f"tx_{labels[1]}_2_of_2.csv"])


@mark_known_issue("the random suffix has the form of a date or a serial number")
@pytest.mark.parametrize("suffix", ["73920481", "ab204817"])
def test_unfinished_download_with_a_numeric_suffix_is_refused(jobs, tmp_path, suffix):
    check_refusal(jobs, tmp_path / "in", ["a.csv", f"b.csv.{suffix}"])


def encode_checksums(content):
    """The content of Hadoop's .NAME.crc."""
    chunks = (content[offset : offset + 512] for offset in range(0, len(content), 512))
    return b"crc\0\0\0\2\0" + b"".join(zlib.crc32(chunk).to_bytes(4, "big") for chunk in chunks)


@mark_known_issue("a listing decompresses at most 64 MiB of parts that state the expected chunk count")
def test_large_compressed_part_truncated_in_its_last_chunk_is_refused(jobs, tmp_path):
    content = b"source,target,memo\n" + (b"1,2," + b"m" * 1019 + b"\n") * (65 << 10)
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(content + b"2,1,m\n"))
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(content, compresslevel=1))
    check_refusal(jobs, tmp_path, [])


@mark_known_issue("the checksum file is for compressed bytes that no longer exist")
def test_truncated_decompressed_part_is_refused(jobs, tmp_path):
    content = b"source,target\n1,2\n"
    (tmp_path / ".a.csv.gz.crc").write_bytes(encode_checksums(gzip.compress(content + b"2,1\n")))
    (tmp_path / "a.csv").write_bytes(content)
    check_refusal(jobs, tmp_path, [])


@mark_known_issue("with --expect-files, a checksum file without its part is no evidence")
def test_truncated_renamed_part_is_refused_with_a_file_count(jobs, tmp_path):
    content = b"source,target\n" + b"1,2\n" * 200
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(content + b"2,1\n"))
    (tmp_path / "transfers.csv").write_bytes(content)
    check_refusal(jobs, tmp_path, [], "--expect-files", "1")


@mark_known_issue("without the window at 03:00, the directories look like batches of their date")
def test_midnight_bound_inside_a_window_of_a_sparse_table_is_refused(jobs, tmp_path):
    names = [f"dt=2026-01-{day}/hour={hour:02}/part.csv" for day in (14, 15) for hour in (9, 15, 21)]
    check_refusal(jobs, tmp_path / "in", names, "--since", "2026-01-15")


@mark_known_issue("no other file has such an extension, so the file looks like a marker")
@pytest.mark.parametrize("suffixes", [("aa", "ab"), ("31JAN2026", "01FEB2026")], ids="-".join)
def test_empty_file_with_a_unique_extension_is_refused(jobs, tmp_path, suffixes):
    (tmp_path / f"tx.csv.{suffixes[0]}").write_text("src,dst\n1,2\n")
    (tmp_path / f"tx.csv.{suffixes[1]}").touch()
    check_refusal(jobs, tmp_path, [])


@mark_known_issue("neither the key nor a column has a known word for an endpoint")
def test_table_partitioned_by_an_endpoint_of_an_unknown_name_is_refused(jobs, tmp_path):
    directory = tmp_path / "dstaddr=B1"
    directory.mkdir()
    pyarrow.parquet.write_table(
        pyarrow.table({"srcaddr": ["B0"], "protocol": ["tcp"]}), directory / "a.parquet"
    )
    check_refusal(jobs, tmp_path, [])


@mark_known_issue("the checksum file is compared with the compressed file, not with the renamed part")
def test_unrelated_compressed_file_beside_a_renamed_part_is_read(jobs, tmp_path):
    content = b"source,target\n1,2\n"
    (tmp_path / ".tx.csv.crc").write_bytes(encode_checksums(content))
    (tmp_path / "new.csv").write_bytes(content)
    (tmp_path / "tx.csv.gz").write_bytes(gzip.compress(b"source,target\n2,1\n"))
    result = jobs.client.run(
        "submit", tmp_path, "--job", create_job_name(), "--wait", expected_exit_code=None
    )
    assert result.exit_code == 0, result
