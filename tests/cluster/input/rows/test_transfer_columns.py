"""The times, amounts, currencies and IDs of transfers, in each type that CSV and Parquet have for them."""

import datetime
import decimal
import uuid

import pyarrow
import pyarrow.parquet
import pytest

from tests.harness.client import parse_csv
from tests.harness.known_issues import mark_known_issue

NEW_YEAR_SECONDS = 1767225600


def write_ring(path, **columns):
    table = pyarrow.table({"src": ["a", "b", "c"], "dst": ["b", "c", "a"], **columns})
    pyarrow.parquet.write_table(table, path)
    return path


def read_column(jobs, status, name):
    header, *rows = parse_csv(jobs.client.run("cycles", status["job"], "--transfers").stdout)
    return [row[header.index(name)] for row in rows]


def make_timestamps(unit, units_per_second, zone=None):
    values = [NEW_YEAR_SECONDS * units_per_second + step for step in range(3)]
    return pyarrow.array(values, pyarrow.timestamp(unit, zone))


# The three times are one step of their precision apart. `span` is two steps, and `short_span` is less.
@pytest.mark.parametrize(
    ("times", "span", "short_span", "last_time"),
    [
        (make_timestamps("s", 1), "2s", "1.9s", "2026-01-01 00:00:02.000"),
        (make_timestamps("ms", 10**3, "Asia/Tokyo"), "0.002s", "0.0019s", "2026-01-01 00:00:00.002"),
        (make_timestamps("us", 10**6), "2e-6s", "1e-6s", "2026-01-01 00:00:00.000002"),
        (make_timestamps("ns", 10**9, "UTC"), "2e-9s", "1e-9s", "2026-01-01 00:00:00.000000002"),
        ([datetime.date(2026, 1, day) for day in (1, 2, 3)], "2d", "47h", "2026-01-03"),
        ([NEW_YEAR_SECONDS * 10**9 + step for step in range(3)], "2", "1", "1767225600000000002"),
        ([0.1, 0.2, 0.3], "0.2", "0.19", "0.3"),
        ([decimal.Decimal(text) for text in ("-0.010", "0.000", "0.010")], "0.02", "0.019", "0.010"),
    ],
    ids=["s", "ms", "us", "ns", "date", "integer", "double", "decimal"],
)
def test_parquet_times_keep_their_precision(jobs, tmp_path, times, span, short_span, last_time):
    path = write_ring(tmp_path / "ring.parquet", time=times)
    options = {"time_ordered": True, "allow_equal_times": span == "2d"}
    assert read_column(jobs, jobs.run_job(path, max_span=span, **options), "time")[2] == last_time
    assert jobs.run_job(path, max_span=short_span, **options)["cycle_count"] == 0


@pytest.mark.parametrize(
    ("amounts", "expected"),
    [
        ([decimal.Decimal(text) for text in ("13.00", "11.70", "10.53")], ["13.00", "11.70", "10.53"]),
        ([13.0, 11.7, 10.53], ["13", "11.7", "10.53"]),
        (pyarrow.array([13.0, 11.7, 10.53], pyarrow.float32()), ["13", "11.7", "10.53"]),
        ([1300, 1170, 1053], ["1300", "1170", "1053"]),
    ],
    ids=["decimal", "double", "float", "integer"],
)
def test_parquet_amounts_meet_an_exact_ratio(jobs, tmp_path, amounts, expected):
    path = write_ring(tmp_path / "ring.parquet", time=[1, 2, 3], amount=amounts)
    status = jobs.run_job(path, time_ordered=True, min_hop_ratio=0.9, max_hop_ratio=0.9)
    assert read_column(jobs, status, "amount") == expected


def test_min_hop_ratio_may_be_zero(jobs, tmp_path):
    path = write_ring(tmp_path / "ring.parquet", time=[1, 2, 3], amount=[10**9, 2, 1])
    status = jobs.run_job(path, time_ordered=True, min_hop_ratio="0", max_hop_ratio="1")
    assert read_column(jobs, status, "time") == ["1", "2", "3"]


@mark_known_issue("a time with 17 fraction digits leaves a range of only 23 units")
def test_unrounded_doubles_are_times(jobs, tmp_path):
    path = write_ring(tmp_path / "ring.parquet", time=[0.1 + 0.2, 1.5, 200.5])
    assert jobs.run_job(path, time_ordered=True)["cycle_count"] == 1


def test_parquet_uuids_are_transfer_ids(jobs, tmp_path):
    ids = [uuid.UUID(int=2**127 + number) for number in range(3)]
    column = pyarrow.array([value.bytes for value in ids], pyarrow.uuid())
    path = write_ring(tmp_path / "ring.parquet", time=[1, 2, 3], reference=column)
    status = jobs.run_job(path, time_ordered=True, id_column="reference")
    assert read_column(jobs, status, "transfer_id") == list(map(str, ids))


def test_time_format_applies_only_to_text(jobs, tmp_path):
    (tmp_path / "input").mkdir()
    write_ring(tmp_path / "input/first.parquet", time=make_timestamps("s", 1))
    (tmp_path / "input/second.csv").write_text("src,dst,time\nc,a,02/01/2026 08:15\n")
    status = jobs.run_job(tmp_path / "input", time_ordered=True, time_format="%d/%m/%Y %H:%M")
    assert read_column(jobs, status, "time")[2] == "02/01/2026 08:15"


def test_min_amount_converts_currencies_in_a_plain_job(jobs, tmp_path):
    path, rates = tmp_path / "payments.csv", tmp_path / "rates.csv"
    path.write_text("source,target,amount,currency\n1,2,1500.00,SEK\n2,1,1200.00,EUR\n1,1,20000,SEK\n")
    assert "--exchange-rates" in jobs.expect_rejection(path, min_amount=1000)
    options = {"min_amount": 1000, "currency_column": "currency", "exchange_rates": rates}
    rates.write_text("currency,rate\nEUR,1\n")
    assert 'line 2: the currency "SEK" is not listed' in jobs.expect_rejection(path, **options)
    rates.write_text("currency,rate\nEUR,1\nSEK,0.087\n")
    jobs.check_result(jobs.run_job(path, **options), [("2", "1"), ("1", "1")])


@pytest.mark.parametrize(
    ("row", "options", "cause"),
    [
        ("2,1,,5", {}, 'line 3: the time "" is missing'),
        ("2,1,2026-01-02,0", {"max_hop_ratio": 1}, 'line 3: the amount "0" is not a positive number'),
        ("2,1,2026-01-02,5", {}, "--allow-equal-times"),
        ("2,1,2026-01-02,5", {"max_span": 86400}, "need a unit"),
        ("2,1,2026-01-02,5", {"max_span": "1week"}, "--max-span"),
        ("2,1,2026-01-02,5", {"time_ordered": False, "max_span": "1d"}, "--max-span requires --time-ordered"),
        ("2,1,2026-01-02,5", {"time_ordered": False, "allow_equal_times": True}, "requires --time-ordered"),
    ],
)
def test_refusal_names_its_cause(jobs, tmp_path, row, options, cause):
    path = tmp_path / "payments.csv"
    path.write_text(f"src,dst,time,amount\n1,2,2026-01-01,5\n{row}\n")
    assert cause in jobs.expect_rejection(path, **{"time_ordered": True} | options)
