"""What the directories and file names of a table say about its rows."""

from datetime import datetime

import pyarrow
import pyarrow.parquet
import pytest

from tests.harness.graphs import write_edges


def test_number_at_two_banks_in_directories_is_refused(jobs, tmp_path):
    write_edges(tmp_path / "in/from_bank=A/to_bank=B/part.csv", [("1", "2")])
    write_edges(tmp_path / "in/from_bank=B/to_bank=C/part.csv", [("2", "1")])
    assert "bank" in jobs.expect_rejection(tmp_path / "in")


def test_time_in_a_struct_that_contradicts_the_directory_is_refused(jobs, tmp_path):
    (tmp_path / "dt=2026-02-01").mkdir()
    table = pyarrow.table({"src": [1], "dst": [2], "event": [{"time": datetime.fromisoformat("2026-01-04")}]})
    pyarrow.parquet.write_table(table, tmp_path / "dt=2026-02-01/part.parquet")
    assert "--time-column" in jobs.expect_rejection(tmp_path / "dt=2026-02-01", since="2026-01-05")


def test_letters_on_every_source_are_refused(jobs, tmp_path):
    edges = [(f"ACC-{1000 + index}", str(1000 + (index + 1) % 20)) for index in range(20)]
    assert "--ids" in jobs.expect_rejection(write_edges(tmp_path / "transfers.csv", edges))


def test_checksum_without_its_part_is_refused(jobs, tmp_path):
    write_edges(tmp_path / "in/a.csv", [("1", "2")])
    (tmp_path / "in/.b.csv.crc").write_bytes(b"crc\0\0\0\2\0")
    assert "b.csv" in jobs.expect_rejection(tmp_path / "in")


def test_lower_case_temporary_download_is_refused(jobs, tmp_path):
    write_edges(tmp_path / "in/a.csv", [("1", "2")])
    (tmp_path / "in/b.csv.6ef5b5da").write_text("src,dst\n2,1\n")
    assert "b.csv" in jobs.expect_rejection(tmp_path / "in")


def test_hourly_directory_at_midnight_is_an_hour(jobs, tmp_path):
    for hour in range(3):
        write_edges(tmp_path / f"in/dt=2026-01-05 0{hour}%3A00%3A00/part.csv", [(str(hour), "9")])
    assert jobs.run_job(tmp_path / "in", since="2026-01-05T01:00:00")["edge_count"] == 2


def test_parts_of_two_counts_with_hashes_are_refused(jobs, tmp_path):
    for name in ("00000-of-00001-ab12", "00000-of-00002-cd34", "00001-of-00002-ef56"):
        write_edges(tmp_path / f"in/train-{name}.csv", [(name[-4:], "x")])
    assert "part count" in jobs.expect_rejection(tmp_path / "in")


def test_banks_in_directories_are_parts_of_a_composite_id(jobs, tmp_path):
    for banks, edge in (("AB", ("1", "2")), ("BC", ("2", "1")), ("CA", ("1", "1"))):
        write_edges(tmp_path / "in/from_bank={}/to_bank={}/part.csv".format(*banks), [edge])
    status = jobs.run_job(
        tmp_path / "in",
        *("--source-column", "from_bank", "--source-column", "1"),
        *("--target-column", "to_bank", "--target-column", "2"),
    )
    jobs.check_result(status, [("A:1", "B:2"), ("B:2", "C:1"), ("C:1", "A:1")])


def test_percent_encoded_bank_keys_are_decoded(jobs, tmp_path):
    write_edges(tmp_path / "in/From%20Bank=A/To%20Bank=B/part.csv", [("1", "2")])
    write_edges(tmp_path / "in/From%20Bank=B/To%20Bank=C/part.csv", [("2", "1")])
    assert '--source-column "From Bank"' in jobs.expect_rejection(tmp_path / "in")
    status = jobs.run_job(
        tmp_path / "in",
        *("--source-column", "From Bank", "--source-column", "1"),
        *("--target-column", "To Bank", "--target-column", "2"),
    )
    jobs.check_result(status, [("A:1", "B:2"), ("B:2", "C:1")])


def test_gap_in_numbered_files_is_refused(jobs, tmp_path):
    for number in (1, 3):
        write_edges(tmp_path / f"in/transfers-{number}-of-3.csv", [(str(number), "9")])
    assert "transfers-2-of-3.csv" in jobs.expect_rejection(tmp_path / "in")


def test_two_parquet_columns_below_an_unrelated_key_are_read(jobs, tmp_path):
    (directory := tmp_path / "env=prod/transfers/region=eu").mkdir(parents=True)
    table = pyarrow.table({"sender": [1, 2], "counterparty": [2, 1]})
    pyarrow.parquet.write_table(table, directory / "part.parquet")
    jobs.check_result(jobs.run_job(directory.parent), [("1", "2"), ("2", "1")])


@pytest.mark.parametrize(
    ("names", "missing_name"),
    [
        (
            ("tx_1_of_2_20260105.csv", "tx_1_of_2_20260106.csv", "tx_2_of_2_20260106.csv"),
            "tx_2_of_2_20260105.csv",
        ),
        (("TX_PART_1_OF_3.CSV", "TX_PART_3_OF_3.CSV"), "TX_PART_2_OF_3.CSV"),
    ],
)
def test_incomplete_series_is_refused(jobs, tmp_path, names, missing_name):
    for index, name in enumerate(names):
        write_edges(tmp_path / "in" / name, [(str(index), "9")])
    assert missing_name in jobs.expect_rejection(tmp_path / "in")


@pytest.mark.parametrize(
    ("starts", "since"),
    [
        (("2026-01-01T00:00:00", "2026-02-01T00:00:00"), "2026-01-15"),
        (("2026-01-05T03:00:00", "2026-01-05T09:00:00", "2026-01-05T15:00:00"), "2026-01-05T06:00:00"),
    ],
)
def test_bound_inside_a_longer_period_is_refused(jobs, tmp_path, starts, since):
    for index, start in enumerate(starts):
        write_edges(tmp_path / f"in/dt={start}/part.csv", [(str(index), "9")])
    assert "inside the directory's period" in jobs.expect_rejection(tmp_path / "in", since=since)
    assert jobs.run_job(tmp_path / "in", since=starts[1])["edge_count"] == len(starts) - 1


def test_name_with_a_julian_date_is_read(jobs, tmp_path):
    write_edges(tmp_path / "in/BANK.SEPA.D2026005", [("1", "2"), ("2", "1")])
    jobs.check_result(jobs.run_job(tmp_path / "in"), [("1", "2"), ("2", "1")])


@pytest.mark.parametrize(
    ("directory", "names"), [("source=t24", ("node1", "node2")), ("branch=001", ("sender", "other"))]
)
def test_two_parquet_columns_below_a_system_or_a_branch_are_read(jobs, tmp_path, directory, names):
    (tmp_path / "in" / directory).mkdir(parents=True)
    table = pyarrow.table([[1, 2], [2, 1]], names=names)
    pyarrow.parquet.write_table(table, tmp_path / "in" / directory / "part.parquet")
    jobs.check_result(jobs.run_job(tmp_path / "in"), [("1", "2"), ("2", "1")])
