"""Parquet columns that store the same bytes in different binary types."""

import uuid

import pyarrow
import pyarrow.parquet


def test_same_ids_in_fixed_and_variable_length_columns_are_refused(jobs, tmp_path):
    accounts = [uuid.uuid5(uuid.NAMESPACE_OID, str(index)).bytes for index in range(60)]
    columns = {
        "source": pyarrow.array(accounts, pyarrow.binary(16)),
        "target": pyarrow.array(accounts[::-1], pyarrow.binary()),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path := tmp_path / "transfers.parquet")
    assert "in different forms" in jobs.expect_rejection(path)
