"""Account IDs in binary Parquet columns, which may hold text or arbitrary bytes."""

import uuid

import pyarrow
import pyarrow.parquet
import pytest


def write_binary_ids(directory, sources, targets, source_width=-1, **other_columns):
    columns = {
        "source": pyarrow.array(sources, pyarrow.binary(source_width)),
        "target": pyarrow.array(targets, pyarrow.binary()),
    }
    pyarrow.parquet.write_table(
        pyarrow.table(columns | other_columns), path := directory / "transfers.parquet"
    )
    return path


def test_same_ids_in_fixed_and_variable_length_columns_are_refused(jobs, tmp_path):
    accounts = [uuid.uuid5(uuid.NAMESPACE_OID, str(index)).bytes for index in range(60)]
    columns = {
        "source": pyarrow.array(accounts, pyarrow.binary(16)),
        "target": pyarrow.array(accounts[::-1], pyarrow.binary()),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path := tmp_path / "transfers.parquet")
    assert "in different forms" in jobs.expect_rejection(path)


@pytest.mark.parametrize(
    ("prefix", "padding", "source_width"),
    [(b"ACC", b"      ", -1), (b"ACC", b"\r", -1), (b"1", b" ", -1), (b"1", b" " * 12, 16)],
)
def test_padded_binary_text_is_a_spelling_of_the_text(jobs, tmp_path, prefix, padding, source_width):
    accounts = [prefix + b"100", prefix + b"101"]
    path = write_binary_ids(
        tmp_path, [account + padding for account in accounts], accounts[::-1], source_width
    )
    assert "invisible characters" in jobs.expect_rejection(path)
    first, second = (account.decode().lower() for account in accounts)
    jobs.check_result(jobs.run_job(path, ids="normalized"), [(first, second), (second, first)])
    assert jobs.run_job(path, ids="distinct")["account_count"] == 4


def test_padded_binary_part_of_a_composite_id_is_refused(jobs, tmp_path):
    path = write_binary_ids(tmp_path, [b"1100  ", b"1101  "], [b"1101", b"1100"], bank=[7, 7])
    assert "invisible characters" in jobs.expect_rejection(
        path,
        *("--source-column", "bank", "--source-column", "source"),
        *("--target-column", "bank", "--target-column", "target"),
    )


def test_equally_padded_binary_text_is_read(jobs, tmp_path):
    accounts = [b"ACC100      ", b"ACC101      "]
    assert jobs.run_job(write_binary_ids(tmp_path, accounts, accounts[::-1]))["cycle_count"] == 1


@pytest.mark.parametrize("missing_id", [b" ", b"\r", b" " * 12, b"NULL    "])
def test_blank_binary_text_is_a_bad_row(jobs, tmp_path, missing_id):
    path = write_binary_ids(tmp_path, [b"ACC100", missing_id], [missing_id, b"ACC100"])
    assert "account is empty" in jobs.expect_rejection(path)
    assert jobs.run_job(path, max_rejected_rows=2)["cycle_count"] == 0
    assert jobs.run_job(path, ids="exact")["cycle_count"] == 1


@pytest.mark.parametrize(
    "accounts",
    [
        (b"\x09", b"\x0a", b"\x20"),
        (b"    ", b"Abc ", b"abc ", b"\xff\0\0\0"),
        (b"k3(x!Qz ", b" \0\0\0\0\0\0\0", b"\0\0\0\0\0\0\0 "),
    ],
    ids=["one_byte", "four_bytes", "eight_bytes"],
)
def test_binary_numbers_that_resemble_padded_text_keep_their_bytes(jobs, tmp_path, accounts):
    targets = accounts[1:] + accounts[:1]
    edges = [
        (f"\\x{source.hex()}", f"\\x{target.hex()}") for source, target in zip(accounts, targets, strict=True)
    ]
    jobs.check_result(jobs.run_job(write_binary_ids(tmp_path, accounts, targets)), edges)
