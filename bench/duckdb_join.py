"""Lists cycles with DuckDB, by joining half paths.

Vertices are ranked hubs first, and a cycle is found from its lowest rank. A cycle of length L is a forward
path of ceil(L / 2) edges and a backward path of floor(L / 2) edges that share only their ends. The output is
Parquet with ranks as IDs, neither synced nor replicated.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

BATCH_ROWS_MAX = 12_000_000
CONCURRENT_BATCH_COUNT = 8
# DuckDB enforces this limit only when a SET statement gives it.
TEMPORARY_BYTES_MAX = "8GiB"

LOAD_EDGES = """
CREATE TABLE input AS SELECT DISTINCT #1 AS tail, #2 AS head FROM read_csv('{files}', header = true);
CREATE TABLE ranks AS
  SELECT id, (row_number() OVER (ORDER BY sum(is_out) * sum(1 - is_out) DESC, id))::INTEGER AS rank
  FROM (SELECT tail AS id, 1 AS is_out FROM input UNION ALL SELECT head, 0 FROM input) GROUP BY id;
CREATE TABLE forward AS
  SELECT tails.rank AS tail, heads.rank AS head
  FROM input JOIN ranks tails ON tails.id = input.tail JOIN ranks heads ON heads.id = input.head
  WHERE input.tail <> input.head ORDER BY 1;
CREATE TABLE backward AS SELECT head AS tail, tail AS head FROM forward ORDER BY 1;
"""


def define_paths(side: str, depth: int, condition: str) -> list[str]:
    """Table expressions side_1 ... side_depth: the simple paths v0, v1, ... over ranks above v0."""
    tables = [f"{side}_1 AS (SELECT tail AS v0, head AS v1 FROM {side} WHERE head > tail AND {condition})"]
    for hop in range(2, depth + 1):
        is_new = "".join(f" AND head <> v{index}" for index in range(1, hop - 1))
        tables.append(
            f"{side}_{hop} AS (SELECT paths.*, head AS v{hop} FROM {side}_{hop - 1} paths "
            f"JOIN {side} ON tail = v{hop - 1} WHERE head > v0{is_new})"
        )
    return tables


def plan_batches(connection: duckdb.DuckDBPyConnection, max_length: int) -> list[tuple[int, int]]:
    """Inclusive rank intervals, each with about BATCH_ROWS_MAX half paths or one heavy start vertex."""
    depth = max((max_length - 1) // 2, 1)
    estimates = " UNION ALL ".join(
        f"(WITH {', '.join(define_paths(side, depth, 'true'))} SELECT v0, sum(degree) AS row_count "
        f"FROM {side}_{depth} JOIN (SELECT tail, count(*) AS degree FROM {side} GROUP BY tail) "
        f"ON tail = v{depth} GROUP BY v0)"
        for side in ("forward", "backward")
    )
    return connection.sql(
        f"SELECT min(v0), max(v0) FROM (SELECT v0, sum(row_count) OVER (ORDER BY v0) AS total "
        f"FROM ({estimates})) GROUP BY total // {BATCH_ROWS_MAX} ORDER BY 1"
    ).fetchall()


def select_cycles(length: int) -> str:
    forward_depth, backward_depth = (length + 1) // 2, length // 2
    forward_columns = [f"f.v{index}" for index in range(forward_depth + 1)]
    backward_columns = [f"b.v{index}" for index in range(backward_depth - 1, 0, -1)]
    is_disjoint = "".join(
        f" AND {one} <> {other}" for one in forward_columns[1:-1] for other in backward_columns
    )
    columns = ", ".join(
        f"{name} AS v{index}" for index, name in enumerate(forward_columns + backward_columns)
    )
    return (
        f"SELECT {length} AS length, {columns} "
        f"FROM forward_{forward_depth} f JOIN backward_{backward_depth} b "
        f"ON f.v0 = b.v0 AND f.v{forward_depth} = b.v{backward_depth}{is_disjoint}"
    )


def connect_database(output_directory: Path) -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect()
    connection.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET preserve_insertion_order = false")
    connection.execute(f"SET temp_directory = '{output_directory}/temporary'")
    connection.execute(f"SET max_temp_directory_size = '{TEMPORARY_BYTES_MAX}'")
    return connection


def count_cycles(input_directory: Path, max_length: int, output_directory: Path) -> list[int]:
    connection = connect_database(output_directory)
    connection.execute(LOAD_EDGES.format(files=input_directory / "*.csv"))
    cycles = " UNION ALL BY NAME ".join(select_cycles(length) for length in range(2, max_length + 1))

    def write_batch(batch: tuple[int, int]) -> None:
        condition = f"tail BETWEEN {batch[0]} AND {batch[1]}"
        tables = define_paths("forward", (max_length + 1) // 2, condition)
        tables += define_paths("backward", max_length // 2, condition)
        path = output_directory / f"{batch[0]}.parquet"
        connection.cursor().execute(f"COPY (WITH {', '.join(tables)} {cycles}) TO '{path}'")

    with ThreadPoolExecutor(CONCURRENT_BATCH_COUNT) as pool:
        list(pool.map(write_batch, plan_batches(connection, max_length)))
    rows = connection.sql(
        f"SELECT length, count(*) FROM '{output_directory}/*.parquet' GROUP BY length "
        "UNION ALL SELECT 1, count(*) FROM input WHERE tail = head"
    ).fetchall()
    return [dict(rows).get(length, 0) for length in range(1, max_length + 1)]
