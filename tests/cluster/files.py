"""Writes a job's input in each file format, and reads an export back."""

import gzip

import duckdb
import pyarrow
import pyarrow.parquet

from tests.harness.graphs import write_edges
from tests.harness.oracle import Answer, Component

COMPRESSORS = {".gz": gzip.compress, ".zst": lambda data: pyarrow.compress(data, "zstd", asbytes=True)}
INPUT_SUFFIXES = (".csv", ".csv.gz", ".csv.zst", ".parquet")


def write_input(path, edges):
    if path.suffix == ".parquet":
        columns = {"source": [edge[0] for edge in edges], "target": [edge[1] for edge in edges]}
        pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=100)
    else:
        write_edges(path, edges)
        path.write_bytes(COMPRESSORS.get(path.suffix, bytes)(path.read_bytes()))
    return path


def read_export(directory, file_format="parquet"):
    def read_table(name):
        pattern = str(directory / name / f"*.{file_format}")
        with duckdb.connect() as database:
            if file_format == "csv":
                return database.read_csv(pattern, all_varchar=True, quotechar='"', escapechar='"').fetchall()
            return database.read_parquet(pattern).fetchall()

    cycles = sorted(tuple(accounts[: int(length)]) for length, *accounts in read_table("cycles"))
    return Answer(
        cycles, {account: Component(label, int(size)) for account, label, size in read_table("components")}
    )
