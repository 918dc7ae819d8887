"""Open bugs of IDs in binary Parquet columns. journal/bugs has a file for each."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.cluster.jobs import create_job_name
from tests.cluster.test_binary_ids import write_binary_ids
from tests.cluster.test_known_issues import mark_known_issue


@mark_known_issue("a padded value of up to four bytes, or with NUL bytes, is read as a binary number")
@pytest.mark.parametrize("padding", [b"  ", bytes(6)], ids=["spaces", "nul"])
def test_short_padded_binary_text_is_a_spelling_of_the_text(jobs, tmp_path, padding):
    path = write_binary_ids(tmp_path, [b"A1" + padding, b"A2" + padding], [b"A2", b"A1"])
    arguments = ["--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2 or result.parse_json()["cycle_count"] == 1


@mark_known_issue("text of the fixed length 16 with one padding byte is read as a UUID")
def test_fixed_length_text_with_one_padding_byte_is_a_spelling_of_the_text(jobs, tmp_path):
    accounts = ["ACCOUNT-0000001", "ACCOUNT-0000002"]
    sources = pa.array([f"{account} ".encode() for account in accounts], pa.binary(16))
    pq.write_table(pa.table({"source": sources, "target": accounts[::-1]}), tmp_path / "edges.parquet")
    arguments = ["--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", tmp_path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2 or result.parse_json()["cycle_count"] == 1


@mark_known_issue("binary numbers whose bytes are printable are compared as text")
def test_binary_numbers_that_differ_like_letter_case_are_two_accounts(jobs, tmp_path):
    accounts = [number.to_bytes(4) for number in (0x41424344, 0x61424344, 0x01FF0203)]
    assert (
        jobs.run_job(write_binary_ids(tmp_path, accounts, [*accounts[1:], accounts[0]]))["cycle_count"] == 1
    )


@mark_known_issue("other escapes in a bytes literal are not decoded")
def test_escaped_blank_in_a_bytes_literal_is_no_account(jobs, tmp_path):
    (path := tmp_path / "edges.csv").write_text("src,dst\nb'ACC1',b'\\xc2\\xa0'\nb'\\xc2\\xa0',b'ACC1'\n")
    result = jobs.client.run("submit", path, "--job", create_job_name(), "--wait", expected_exit_code=None)
    assert result.exit_code == 2, result
