"""Parts that were cut after Hadoop wrote their .NAME.crc, and the intact parts that resemble them."""

import gzip
import zlib

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.waiting import wait_until

MISMATCH = "does not match its checksum file"
HEADER = b"source,target,memo\n"
# Parts that have it share their first chunk.
LONG_HEADER = b"source,target," + b"m" * 600 + b"\n"
LAST_ROW = b"2,1,m\n"


def encode_checksums(content):
    """The content of Hadoop's .NAME.crc."""
    chunks = (content[offset : offset + 512] for offset in range(0, len(content), 512))
    return b"crc\0\0\0\2\0" + b"".join(zlib.crc32(chunk).to_bytes(4, "big") for chunk in chunks)


def format_part(memo=b"m", header=HEADER, row_count=200):
    """LAST_ROW closes its only cycle."""
    return header + b"1,2,%s\n" % memo * row_count + LAST_ROW


def write_part(path, content):
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(gzip.compress(content, compresslevel=1) if path.suffix == ".gz" else content)


@pytest.mark.parametrize("name", ["a.csv.gz", "renamed.csv.gz"])
def test_large_compressed_part_truncated_in_its_last_chunk_is_refused(jobs, tmp_path, name):
    """A listing decompresses at most 64 MiB of such parts."""
    content = format_part(b"m" * 1019, row_count=65 << 10)
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(content))
    write_part(tmp_path / name, content)
    assert jobs.run_job(tmp_path)["cycle_count"] == 1
    write_part(tmp_path / name, content.removesuffix(LAST_ROW))
    assert MISMATCH in jobs.expect_rejection(tmp_path)


def test_large_parts_that_start_alike_may_be_renamed_in_any_order(jobs, tmp_path):
    first, second = (format_part(memo * 1019, LONG_HEADER, 65 << 10) for memo in (b"a", b"b"))
    for old_name, name, content in ("a.csv", "z.csv.gz", first), ("b.csv", "y.csv.gz", second):
        (tmp_path / f".{old_name}.crc").write_bytes(encode_checksums(content))
        write_part(tmp_path / name, content)
    assert jobs.run_job(tmp_path)["cycle_count"] == 1
    write_part(tmp_path / "z.csv.gz", first.removesuffix(LAST_ROW))
    assert f"{MISMATCH} .a.csv.crc" in jobs.expect_rejection(tmp_path)


@pytest.mark.parametrize("name", ["transfers.csv", "transfers.csv.gz", "moved/a.csv", "moved/b.csv.gz"])
@pytest.mark.parametrize("option", ["expect_files", "manifest"])
def test_job_that_states_its_files_waits_for_a_truncated_renamed_part(jobs, tmp_path, name, option):
    (directory := tmp_path / "in").mkdir()
    (tmp_path / "manifest").write_text(f"{name}\n")
    (directory / ".a.csv.crc").write_bytes(encode_checksums(format_part()))
    write_part(directory / name, format_part().removesuffix(LAST_ROW))
    job = create_job_name()
    jobs.client.submit_job(job, directory, **{option: 1 if option == "expect_files" else tmp_path / option})

    def get_settled_status():
        status = jobs.client.get_status(job)
        return status if status["state"] in ("complete", "failed", "stalled") else None

    status = wait_until(get_settled_status, "the job ends or stalls")
    write_part(tmp_path / name, format_part())
    (tmp_path / name).rename(directory / name)
    assert status["state"] == "stalled" and MISMATCH in status["reason"]
    assert jobs.client.wait_for_job(job)["cycle_count"] == 1


@pytest.mark.parametrize("name", ["transfers.csv", "transfers.csv.gz"])
@pytest.mark.parametrize("size", [512, 1021, 1219])
def test_truncated_part_whose_old_name_is_not_selected_is_refused(jobs, tmp_path, name, size):
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(format_part()))
    for path in (tmp_path / name, tmp_path / "trans*"):
        write_part(tmp_path / name, format_part())
        assert jobs.run_job(path)["cycle_count"] == 1
        write_part(tmp_path / name, format_part()[:size])
        assert MISMATCH in jobs.expect_rejection(path)


@pytest.mark.parametrize("extension", [".csv", ".csv.gz"])
@pytest.mark.parametrize("row_count", [1, 200, 300])
def test_part_that_is_left_out_does_not_make_another_look_truncated(jobs, tmp_path, extension, row_count):
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(format_part(b"a", LONG_HEADER, 300)))
    write_part(path := tmp_path / f"other{extension}", format_part(b"b", LONG_HEADER, row_count))
    assert jobs.run_job(tmp_path, expect_files=1)["cycle_count"] == 1
    assert jobs.run_job(path)["cycle_count"] == 1


@pytest.mark.parametrize("size", [619, 1219])
def test_part_may_be_split_if_the_job_states_its_files(jobs, tmp_path, size):
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(content := format_part()))
    write_part(tmp_path / "xaa", content[:size])
    write_part(tmp_path / "xab", content[size:])
    assert jobs.run_job(tmp_path, expect_files=2)["cycle_count"] == 1


@pytest.mark.parametrize("extension", [".csv", ".csv.gz"])
@pytest.mark.parametrize("header", [HEADER, LONG_HEADER], ids=["short_header", "long_header"])
def test_part_may_be_split_into_files_with_a_header_each(jobs, tmp_path, extension, header):
    rows = [b"%d,%d,m\n" % (index, index ^ 1) for index in range(1000, 2200)]
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(header + b"".join(rows)))
    for index in range(12):
        content = header + b"".join(rows[100 * index : 100 * (index + 1)])
        write_part(tmp_path / f"chunk-{index + 1}{extension}", content)
    assert jobs.run_job(tmp_path / "chunk-*")["cycle_count"] == 600
    write_part(tmp_path / f"chunk-1{extension}", header + b"".join(rows[:99]))
    assert MISMATCH in jobs.expect_rejection(tmp_path / "chunk-*")


def test_sample_of_an_existing_part_is_read(jobs, tmp_path):
    (tmp_path / ".a.csv.crc").write_bytes(encode_checksums(format_part()))
    write_part(tmp_path / "a.csv", format_part())
    write_part(tmp_path / "sample.csv", format_part().removesuffix(LAST_ROW))
    assert jobs.run_job(tmp_path / "sample.csv")["edge_count"] == 1


@pytest.mark.parametrize("name", ["new.csv", "new.csv.gz"])
def test_unrelated_compressed_file_beside_a_renamed_part_is_read(jobs, tmp_path, name):
    content = b"source,target\n1,2\n"
    (tmp_path / ".tx.csv.crc").write_bytes(encode_checksums(content))
    write_part(tmp_path / name, content)
    write_part(tmp_path / "tx.csv.gz", b"source,target\n2,1\n")
    assert jobs.run_job(tmp_path)["cycle_count"] == 1


def test_truncated_part_that_was_rotated_and_compressed_is_refused(jobs, tmp_path):
    (tmp_path / ".tx.csv.crc").write_bytes(encode_checksums(format_part()))
    write_part(tmp_path / "tx.csv.1.gz", format_part())
    assert jobs.run_job(tmp_path)["cycle_count"] == 1
    write_part(tmp_path / "tx.csv.1.gz", format_part().removesuffix(LAST_ROW))
    assert MISMATCH in jobs.expect_rejection(tmp_path)
