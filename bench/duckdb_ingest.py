"""Does the work of ingest with DuckDB, in memory: finds the distinct pairs, and numbers their accounts."""

import os
from pathlib import Path

import duckdb

from bench.duckdb_join import TEMPORARY_BYTES_MAX
from tests.harness.program import JsonObject

NUMBER_PAIRS = """
CREATE TABLE pairs AS SELECT DISTINCT source, target FROM read_parquet('{files}');
CREATE TABLE accounts AS
  SELECT id, (row_number() OVER ())::UINTEGER AS number
  FROM (SELECT source AS id FROM pairs UNION SELECT target FROM pairs);
CREATE TABLE edges AS
  SELECT sources.number AS source, targets.number AS target
  FROM pairs JOIN accounts sources ON sources.id = pairs.source
  JOIN accounts targets ON targets.id = pairs.target;
"""


def number_pairs(input_directory: Path, _: int, scratch_directory: Path) -> JsonObject:
    """`input_directory` has the files of suite_generate_bank."""
    connection = duckdb.connect()
    connection.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET preserve_insertion_order = false")
    connection.execute(f"SET temp_directory = '{scratch_directory}/temporary'")
    connection.execute(f"SET max_temp_directory_size = '{TEMPORARY_BYTES_MAX}'")
    connection.execute(NUMBER_PAIRS.format(files=input_directory / "*.parquet"))
    counts = connection.sql("SELECT (SELECT count(*) FROM accounts), (SELECT count(*) FROM edges)").fetchall()
    return dict(zip(("account_count", "edge_count"), counts[0], strict=True))
