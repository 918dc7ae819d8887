"""Valid deliveries that have the same names and bytes as faulty ones, which therefore cannot be refused."""

import gzip
import zlib

import pytest

from tests.cluster.input.delivery.test_checksum_files import encode_checksums
from tests.cluster.jobs import create_job_name
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until


@pytest.mark.parametrize(
    "names",
    [
        pytest.param(
            ("tx_20260105_090000_1_of_2.csv", "tx_20260105_170000_2_of_2.csv"), id="time_of_each_part"
        ),
        pytest.param(("tx_eur_1_of_2.csv", "tx_usd_2_of_2.csv"), id="currency_of_each_part"),
        pytest.param(("tx_260105_1_of_2.csv", "tx_260106_2_of_2.csv"), id="serial_number_of_each_part"),
        pytest.param(("tx.csv", "tx.csv.20260105"), id="rotated_file"),
    ],
)
def test_names_of_a_complete_delivery_are_read(jobs, tmp_path, names):
    write_edges(tmp_path / names[0], [("1", "2")])
    write_edges(tmp_path / names[1], [("2", "1")])
    assert jobs.run_job(tmp_path)["cycle_count"] == 1


def test_download_that_is_cut_between_two_rows_is_a_shorter_file(jobs, tmp_path):
    """With the next index, it has the name of a complete part of Dask."""
    sizes = [
        write_edges(tmp_path / f"in/{index}.part", [(f"{index}1", f"{index}2"), (f"{index}2", f"{index}1")])
        .stat()
        .st_size
        for index in range(1, 3)
    ]
    sizes.insert(0, write_edges(tmp_path / "in/0.part", [("1", "2"), ("2", "1")]).stat().st_size)
    write_edges(tmp_path / "in/2.part", [("21", "22")])
    assert jobs.run_job(tmp_path / "in")["cycle_count"] == 2
    (manifest := tmp_path / "manifest.txt").write_text(
        "".join(f"{size} {index}.part\n" for index, size in enumerate(sizes))
    )
    jobs.client.submit_job(job := create_job_name(), tmp_path / "in", manifest=manifest)
    wait_until(
        lambda: "2.part" in (jobs.client.get_status(job).get("reason") or ""), "the job waits for 2.part"
    )
    jobs.client.run("cancel", job)


def test_single_date_directory_is_a_day(jobs, tmp_path):
    write_edges(tmp_path / "dt=2026-01-01/part.csv", [("1", "2")])
    assert jobs.run_job(tmp_path, since="2026-01-01", until="2026-01-02")["edge_count"] == 1


def test_batches_of_a_date_end_at_midnight(jobs, tmp_path):
    for day in (14, 15):
        for hour in (9, 15, 21):
            write_edges(tmp_path / f"dt=2026-01-{day}/hour={hour:02}/part.csv", [(day, hour)])
    assert jobs.run_job(tmp_path, since="2026-01-15")["edge_count"] == 3


def compress_with_checksum(content, checksum):
    """CRC-32 is affine, so Gaussian elimination finds the modification time that gives `checksum`."""
    base_checksum = zlib.crc32(gzip.compress(content, mtime=0))
    basis = []

    def reduce_vector(difference, time):
        for basis_difference, basis_time in basis:
            if difference ^ basis_difference < difference:
                difference, time = difference ^ basis_difference, time ^ basis_time
        return difference, time

    for bit in range(32):
        difference = zlib.crc32(gzip.compress(content, mtime=1 << bit)) ^ base_checksum
        basis.append(reduce_vector(difference, 1 << bit))
    return gzip.compress(content, mtime=reduce_vector(checksum ^ base_checksum, 0)[1])


def test_checksums_of_compressed_bytes_fit_a_shorter_part_too(jobs, tmp_path):
    content = b"source,target\n1,2\n"
    longer_part = gzip.compress(content + b"2,1\n", mtime=0)
    checksums = encode_checksums(compress_with_checksum(content, zlib.crc32(longer_part)))
    assert checksums == encode_checksums(longer_part)
    (tmp_path / ".a.csv.gz.crc").write_bytes(checksums)
    (tmp_path / "a.csv").write_bytes(content)
    assert jobs.run_job(tmp_path)["edge_count"] == 1
