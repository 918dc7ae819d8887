"""What the directories and file names of a table say about its rows."""

from datetime import datetime

import duckdb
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
        (("day-1-of-3.csv", "day-3-of-3.csv"), "day-2-of-3.csv"),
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
    ("directory", "names"), [("source=t24", ("node1", "node2")), ("branch=001", ("sender", "counterparty"))]
)
def test_two_parquet_columns_below_a_system_or_a_branch_are_read(jobs, tmp_path, directory, names):
    (tmp_path / "in" / directory).mkdir(parents=True)
    table = pyarrow.table([[1, 2], [2, 1]], names=names)
    pyarrow.parquet.write_table(table, tmp_path / "in" / directory / "part.parquet")
    jobs.check_result(jobs.run_job(tmp_path / "in"), [("1", "2"), ("2", "1")])


@pytest.mark.parametrize(
    ("dates", "inner_bound", "second_start"),
    [
        pytest.param(("2026-01-01", "2026-01-11", "2026-01-21"), "2026-01-05", "2026-01-11", id="ten_days"),
        pytest.param(
            ("2026-01-21", "2026-02-01", "2026-02-11"), "2026-01-31", "2026-02-01", id="eleven_days"
        ),
        pytest.param(
            ("2026-02-16", "2026-03-01", "2026-03-16"), "2026-02-28", "2026-03-01", id="half_months"
        ),
        pytest.param(("2026-01-01", "2026-01-11"), "2026-01-05", "2026-01-11", id="first_of_two"),
        pytest.param(("2026-01-01", "2026-01-11"), "2026-01-15", "2026-01-11", id="last_of_two"),
        pytest.param(("2026-01-31", "2026-02-28"), "2026-01-15", "2026-02-01", id="last_days_of_months"),
        pytest.param(("20260131", "20260228"), "20260115", "20260201", id="numeric_last_days"),
        pytest.param(("2026-03-31", "2026-06-30"), "2026-02-01", "2026-04-01", id="last_days_of_quarters"),
        pytest.param(
            ("2026-01-25", "2026-02-25", "2026-03-25"), "2026-02-01", "2026-02-25", id="one_day_of_months"
        ),
        pytest.param(
            ("2026-01-01", "2026-02-01", "2026-02-02"), "2026-01-15", "2026-02-01", id="month_beside_days"
        ),
    ],
)
def test_bound_inside_a_calendar_period_is_refused(jobs, tmp_path, dates, inner_bound, second_start):
    for index, date in enumerate(dates):
        write_edges(tmp_path / f"dt={date}/part.csv", [(str(index), "9")])
    assert jobs.run_job(tmp_path, since=second_start)["edge_count"] == len(dates) - 1
    assert jobs.run_job(tmp_path, until=second_start)["edge_count"] == 1
    for option in ("since", "until"):
        assert "inside the directory's period" in jobs.expect_rejection(tmp_path, **{option: inner_bound})


def test_days_beside_compacted_months_are_days(jobs, tmp_path):
    for index, date in enumerate(("2025-12-01", "2026-01-01", "2026-02-01", "2026-02-02", "2026-03-01")):
        write_edges(tmp_path / f"dt={date}/part.csv", [(str(index), "9")])
    bounds = {"since": "2026-02-02", "until": "2026-03-02"}
    assert "no file for 2026-02-03" in jobs.expect_rejection(tmp_path, **bounds)
    assert jobs.run_job(tmp_path, **bounds, skip_check="missing-date")["edge_count"] == 2


def write_partitioned_table(directory, names, rows, options):
    """The last of `names` is the directory key."""
    table = pyarrow.table(list(zip(*rows, strict=True)), names=names)
    connection = duckdb.connect(config={"threads": 1})
    connection.register("transfers", table)
    connection.sql(f"""copy transfers to '{directory}' (partition_by ("{names[-1]}"), {options})""")


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("names", "accounts", "attribute"),
    [
        (("srcaddr", "protocol", "dstaddr"), ("10.0.0.1", "10.0.0.2"), "tcp"),
        (("srcaddr", "protocol", "dstaddr"), (6, 7), 6),
        (("source", "label", "entity"), ("B0", "B1"), "rent"),
        (("source", "label", "bank"), ("ann", "bob"), "rent"),
        (("label", "target", "entity"), (4101, 4102), 1),
    ],
)
def test_table_partitioned_by_an_endpoint_of_any_name_is_refused(
    jobs, tmp_path, file_format, names, accounts, attribute
):
    rows = [(account, attribute, other) for account, other in (accounts, accounts[::-1])]
    write_partitioned_table(tmp_path, names, rows, f"format {file_format}")
    assert f'directory key "{names[-1]}"' in jobs.expect_rejection(tmp_path, "--header")
    assert (
        jobs.run_job(tmp_path, "--header", source_column=1, target_column=2, ids="exact")["edge_count"] == 2
    )


@pytest.mark.parametrize(
    "names",
    [
        ("an", "zweck", "branch"),
        ("counterparty", "label", "entity"),
        ("zweck", "account", "bank"),
        ("zahler", "zweck", "empfaenger"),
    ],
)
def test_two_columns_with_unknown_names_need_the_options(jobs, tmp_path, names):
    write_partitioned_table(tmp_path, names, [("B0", "rent", "B1"), ("B1", "rent", "B0")], "format parquet")
    assert "--source-column and --target-column" in jobs.expect_rejection(tmp_path)
    status = jobs.run_job(tmp_path, source_column=names[0], target_column=names[1])
    jobs.check_result(status, [("B0", "rent"), ("B1", "rent")])


def test_headerless_table_partitioned_by_its_target_is_refused(jobs, tmp_path):
    write_partitioned_table(
        tmp_path, ("src", "cents", "dst"), [(4101, 1250, 4102), (4102, 1700, 4101)], "header false"
    )
    assert 'directory key "dst"' in jobs.expect_rejection(tmp_path)


@pytest.mark.parametrize(
    ("name", "empty_name"),
    [
        ("tx.csv.aa", "tx.csv.ab"),
        ("tx.csv.31JAN2026", "tx.csv.01FEB2026"),
        ("a.csv.emea", "b.csv.us"),
        ("BANK.SEPA.EUR", "BANK.SEPA.USD"),
        ("tx.aaaa", "tx.aaab"),
        ("tx.emea", "tx.LATAM"),
        ("tx.cards", "tx.wires"),
    ],
)
def test_empty_file_is_refused_unless_it_is_a_marker(jobs, tmp_path, name, empty_name):
    (tmp_path / name).write_text("src,dst\n1,2\n")
    for marker in ("tx.csv.done", "tx.csv.bad", "tx.csv.log.1", "BANK.SEPA.EOT", "tx.stat", f"{name}.ok"):
        (tmp_path / marker).touch()
    assert jobs.run_job(tmp_path)["edge_count"] == 1
    (tmp_path / empty_name).touch()
    assert f"{empty_name}: the file is empty" in jobs.expect_rejection(tmp_path)
    (tmp_path / "_SUCCESS").touch()
    assert jobs.run_job(tmp_path)["edge_count"] == 1


def test_empty_part_beside_parts_without_a_header_is_refused(jobs, tmp_path):
    (tmp_path / "part-0.csv").write_text("1,2\n2,1\n")
    (tmp_path / "part-1.csv").touch()
    assert "part-1.csv: the file is empty" in jobs.expect_rejection(tmp_path)


@pytest.mark.parametrize("suffix", ["73920481", "ab204817"])
def test_single_numeric_suffix_among_final_names_is_refused(jobs, tmp_path, suffix):
    write_edges(tmp_path / "a.csv", [("1", "2")])
    path = write_edges(tmp_path / f"b.csv.{suffix}", [("2", "1")])
    for pattern in (tmp_path, tmp_path / "*.csv"):
        assert "b.csv is still being written" in jobs.expect_rejection(pattern)
    assert jobs.run_job(tmp_path / "a.csv")["edge_count"] == 1
    assert jobs.run_job(tmp_path / "a.csv", path)["edge_count"] == 2
    write_edges(tmp_path / "c.csv.51837264", [("2", "3")])
    assert jobs.run_job(tmp_path)["edge_count"] == 3


@pytest.mark.parametrize("suffix", ["00000017", "31012026", "01312026", "26013123", "D2026031", "de202601"])
def test_single_date_or_padded_counter_among_final_names_is_read(jobs, tmp_path, suffix):
    write_edges(tmp_path / "a.csv", [("1", "2")])
    write_edges(tmp_path / f"a.csv.{suffix}", [("2", "1")])
    assert jobs.run_job(tmp_path)["cycle_count"] == 1


def test_rotated_log_does_not_hide_a_numbered_download(jobs, tmp_path):
    write_edges(tmp_path / "a.csv", [("1", "2")])
    write_edges(tmp_path / "b.csv.73920481", [("2", "1")])
    (tmp_path / "export.log.20260105").write_text("started\n")
    assert "b.csv is still being written" in jobs.expect_rejection(tmp_path / "*.csv")


@pytest.mark.parametrize(
    ("name", "marker"),
    [("TX_20260105.out", "TX_20260105.chk"), ("tx.edges", "tx.stamp"), ("BANK.SEPA.UNL", "BANK.SEPA.IND")],
)
def test_marker_may_have_an_extension_as_long_as_that_of_the_data(jobs, tmp_path, name, marker):
    (tmp_path / name).write_text("src,dst\n1,2\n")
    (tmp_path / marker).touch()
    assert jobs.run_job(tmp_path)["edge_count"] == 1
