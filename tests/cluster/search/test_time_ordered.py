"""Time-ordered jobs list the cycles and witnesses of a brute force, however the work is divided."""

import csv
import dataclasses
import datetime
import random

import pyarrow
import pyarrow.parquet
import pytest

from tests.harness.graphs import ID_KINDS, assign_ids, draw_graph
from tests.harness.oracle import Answer, solve_by_brute_force
from tests.harness.transfer_oracle import Rule, Transfer, check_witnesses, find_closing_times, parse_witnesses

TIME_COUNT = 16
# Neighboring amounts meet the ratio 0.9 only with the tolerance.
AMOUNTS = ("13.00", "11.70", "10.53", "12.00", "11.00", "6.50", "30.00")
FIRST_TIME = datetime.datetime(2026, 3, 1, 23, 50, 7, tzinfo=datetime.UTC)
FILE_COUNT = 3
RULES = {
    "order": Rule(),
    "equal-times": Rule(max_length=4, allow_equal_times=True),
    "span": Rule(max_length=8, max_span=8),
    "gap": Rule(max_length=10, max_hop_gap=2),
    "same-time": Rule(max_length=4, allow_equal_times=True, max_span=0),
    "min-ratio": Rule(min_length=2, max_length=7, min_hop_ratio=0.9),
    "max-ratio": Rule(max_length=7, allow_equal_times=True, max_hop_ratio=0.9),
    "equal-amounts": Rule(max_length=3, min_hop_ratio=1, max_hop_ratio=1),
    "all": Rule(3, 10, True, max_span=12, max_hop_gap=4, min_hop_ratio=0.9, max_hop_ratio=1.2),
}


def draw_transfers(generator, rule, id_kind):
    """A multigraph with many tied times, and a ring of the greatest length that meets most rules."""
    edges = draw_graph(generator, rule.max_length)
    rows = [
        (edge, generator.randrange(TIME_COUNT), generator.choice(AMOUNTS))
        for edge in edges
        for _ in range(generator.choice((1, 2, 3, 6)))
    ]
    ring = generator.sample(sorted({vertex for edge in edges for vertex in edge}), rule.max_length)
    rows += [((ring[hop - 1], ring[hop]), hop, AMOUNTS[0]) for hop in range(len(ring))]
    rows += generator.choices(rows, k=20)
    vertices = sorted({vertex for edge, _, _ in rows for vertex in edge})
    accounts = [source for source, _ in assign_ids(generator, zip(vertices, vertices, strict=True), id_kind)]
    account_by_vertex = dict(zip(vertices, accounts, strict=True))
    return [
        Transfer(f"T{index}", account_by_vertex[source], account_by_vertex[target], time, amount)
        for index, ((source, target), time, amount) in enumerate(rows)
    ]


def write_csv(path, transfers):
    with path.with_suffix(".csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file, lineterminator="\n").writerows([Transfer._fields, *transfers])


def write_parquet(path, transfers):
    """A unit of time is a minute."""
    columns = {name: [getattr(transfer, name) for transfer in transfers] for name in Transfer._fields}
    columns["time"] = [FIRST_TIME + datetime.timedelta(minutes=time) for time in columns["time"]]
    columns["amount"] = pyarrow.array(columns["amount"]).cast(pyarrow.decimal128(12, 2))
    pyarrow.parquet.write_table(pyarrow.table(columns), path.with_suffix(".parquet"), row_group_size=50)


def run_job(jobs, generator, transfers, rule, file_format, **options):
    directory = jobs.directory / f"input-{generator.getrandbits(64)}"
    directory.mkdir()
    shuffled = generator.sample(transfers, len(transfers))
    for index in range(FILE_COUNT):
        write_file = write_parquet if file_format == "parquet" else write_csv
        write_file(directory / f"part-{index}", shuffled[index::FILE_COUNT])
    options |= dataclasses.asdict(rule)
    for name in ("max_span", "max_hop_gap"):
        if options[name] is not None:
            options[name] = f"{options[name]}m" if file_format == "parquet" else str(options[name])
    return jobs.run_job(directory, time_ordered=True, id_column="id", **options)


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
@pytest.mark.parametrize("rule_name", RULES)
def test_cycles_and_witnesses_match_brute_force(jobs, rule_name, file_format):
    generator = random.Random(f"{rule_name} {file_format}")
    rule = RULES[rule_name]
    transfers = draw_transfers(generator, rule, generator.choice(ID_KINDS))
    closing_times = find_closing_times(transfers, rule)
    assert closing_times
    edges = [(transfer.source, transfer.target) for transfer in transfers]
    expected = Answer(sorted(closing_times), solve_by_brute_force(edges, 1).components)
    witness_lists = []
    # The small memory limit divides the heavier start vertices into slices. The strategy has no effect.
    for options in (
        {"partitions": generator.choice((1, 2))},
        {"partitions": generator.choice((3, 8)), "strategy": "dfs", "search_memory_limit": 150_000},
    ):
        status = run_job(jobs, generator, transfers, rule, file_format, **options)
        jobs.check_result(status, edges, expected, rule.max_length)
        witnesses = parse_witnesses(jobs.client.run("cycles", status["job"], "--transfers").stdout, transfers)
        check_witnesses(witnesses, rule, closing_times)
        witness_lists.append(witnesses)
    assert witness_lists[0] == witness_lists[1]


def test_count_only_has_the_counts_and_the_digest(jobs):
    generator = random.Random(1)
    rule = RULES["span"]
    transfers = draw_transfers(generator, rule, "integer")
    expected = Answer(sorted(find_closing_times(transfers, rule)), {}).compute_status_fields(rule.max_length)
    status = run_job(jobs, generator, transfers, rule, "csv", count_only=True, partitions=4)
    assert status["cycle_count_by_length"] == expected["cycle_count_by_length"]
    assert status["cycle_digest"] == expected["cycle_digest"]
    assert status["segment_bytes"] == 0
