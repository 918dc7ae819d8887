"""Lists time-ordered cycles with DuckDB, under a rule with a gap and both ratios.

One join finds the links: the pairs of transfers of which the second can follow the first. Its keys include
buckets of the time and the amount, so that a merchant's transfers are not all compared with each other. Paths
then grow along the links, which are far fewer than the transfers. The output is one unsynced Parquet file
with a witness for each cycle. Unlike a job, it has no components.
"""

import math
from pathlib import Path

from bench.duckdb_join import connect_database
from bench.workloads import Workload

RATIO_TOLERANCE = 1e-14
# Wider buckets repeat fewer transfers in the join, and compare more pairs. This width took the least time.
GAPS_PER_TIME_BUCKET = 4

LOAD_LINKS = """
CREATE TABLE transfers AS
  SELECT *, floor(ln(amount) / {amount_width})::INTEGER AS amount_bucket
  FROM read_csv('{files}', header = true, auto_detect = false,
    columns = {{id: 'BIGINT', src: 'BIGINT', dst: 'BIGINT', time: 'BIGINT', amount: 'DOUBLE'}})
  WHERE src <> dst;
CREATE TABLE links AS
  WITH by_amount AS NOT MATERIALIZED (
    SELECT *, floor(ln(amount * {min_ratio} * 0.9999) / {amount_width})::INTEGER + step AS next_amount_bucket
    FROM transfers, (VALUES (0), (1)) steps(step)
  ), earlier AS (
    SELECT *, time // {time_width} AS next_time_bucket FROM by_amount
    UNION ALL SELECT *, time // {time_width} + 1 FROM by_amount
      WHERE time % {time_width} >= {time_width} - {gap}
  )
  SELECT a.id AS first_id, a.src, a.dst AS via, a.time AS first_time, b.id, b.dst, b.time
  FROM earlier a JOIN transfers b
    ON a.dst = b.src AND a.next_amount_bucket = b.amount_bucket
      AND a.next_time_bucket = b.time // {time_width}
  WHERE b.time - a.time BETWEEN 1 AND {gap} AND b.dst <> a.src
    AND b.amount BETWEEN a.amount * {min_ratio} AND a.amount * {max_ratio};
DROP TABLE transfers;
CREATE VIEW paths_2 AS
  SELECT [src, via] AS accounts, [first_id, id] AS ids, src, first_time, id, dst, time FROM links;
"""

EXTEND_PATHS = """
CREATE TABLE paths_{length} AS
  SELECT list_append(p.accounts, p.dst) AS accounts, list_append(p.ids, l.id) AS ids, p.src, p.first_time,
    l.id, l.dst, l.time
  FROM paths_{previous_length} p JOIN links l ON l.first_id = p.id
  WHERE p.dst <> p.src AND l.time - p.first_time <= {span}
    AND (l.dst = p.src OR NOT list_contains(p.accounts, l.dst))
"""

WRITE_CYCLES = """
COPY (
  SELECT accounts[start:] || accounts[:start - 1] AS cycle, arg_max(ids, time) AS witness
  FROM (SELECT *, list_position(accounts, list_min(accounts)) AS start FROM ({paths}) WHERE dst = src)
  GROUP BY 1
) TO '{path}'
"""


def count_rings(workload: Workload, output_directory: Path) -> int:
    """The rule's `min_length` must be at least 3."""
    rule = workload.options
    min_ratio = float(rule["min_hop_ratio"]) * (1 - RATIO_TOLERANCE)
    max_ratio = float(rule["max_hop_ratio"]) * (1 + RATIO_TOLERANCE)
    gap = int(rule["max_hop_gap"])
    connection = connect_database(output_directory)
    connection.execute(
        LOAD_LINKS.format(
            files=workload.path / "*.csv",
            min_ratio=f"{min_ratio}::DOUBLE",
            max_ratio=f"{max_ratio}::DOUBLE",
            amount_width=f"{math.log(max_ratio / min_ratio) + 0.001}::DOUBLE",
            gap=gap,
            time_width=GAPS_PER_TIME_BUCKET * gap,
        )
    )
    max_length = int(rule["max_length"])
    for length in range(3, max_length + 1):
        connection.execute(
            EXTEND_PATHS.format(length=length, previous_length=length - 1, span=int(rule["max_span"]))
        )
    lengths = range(int(rule["min_length"]), max_length + 1)
    paths = " UNION ALL ".join(f"FROM paths_{length}" for length in lengths)
    statement = WRITE_CYCLES.format(paths=paths, path=output_directory / "cycles.parquet")
    return int(connection.execute(statement).fetchall()[0][0])
