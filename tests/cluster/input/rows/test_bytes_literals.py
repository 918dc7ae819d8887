"""Python's csv module writes an ID of the type bytes as its literal."""

import pytest

from tests.harness.graphs import write_edges


@pytest.mark.parametrize(
    ("first", "second"), [("DE89370400440532013000", "GB29NWBK60161331926819"), ("ann", "bob")]
)
def test_bytes_literal_is_a_spelling_of_its_text(jobs, tmp_path, first, second):
    write_edges(tmp_path / "monday.csv", [(first, second)])
    path = write_edges(tmp_path / "tuesday.csv", edges := [(f"b'{second}'", f"b'{first}'")])
    assert "quoting" in jobs.expect_rejection(tmp_path)
    edge = (first.lower(), second.lower())
    jobs.check_result(jobs.run_job(tmp_path, ids="normalized"), [edge, edge[::-1]])
    jobs.check_result(jobs.run_job(path), edges)


def test_empty_bytes_literal_is_a_missing_value(jobs, tmp_path):
    path = write_edges(tmp_path / "day.csv", [("b'ACC100'", "b''"), ("b''", "b'ACC100'")])
    assert "marks a missing value" in jobs.expect_rejection(path)


def test_bytes_literal_with_escapes_is_a_spelling_of_its_text(jobs, tmp_path):
    edges = [("café", "o'neil"), (repr(b"o'neil"), repr("café".encode()))]
    path = write_edges(tmp_path / "day.csv", edges)
    assert "quoting" in jobs.expect_rejection(path)
    jobs.check_result(jobs.run_job(path, ids="normalized"), [("café", "o'neil"), ("o'neil", "café")])


def test_bytes_literal_of_binary_data_is_an_account(jobs, tmp_path):
    accounts = [repr(number.to_bytes(4)) for number in (0, 1, 0xC2A0)]
    edges = list(zip(accounts, accounts[1:] + accounts[:1], strict=True))
    jobs.check_result(jobs.run_job(write_edges(tmp_path / "day.csv", edges)), edges)
