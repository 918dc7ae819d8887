"""Compares the planner's partition count with given ones."""

import dataclasses
import math
from collections.abc import Sequence

from bench.scenarios import Scenario
from tests.harness.program import JsonObject

PLANNED = "planned"


def list_sweep_scenarios(scenario: Scenario, partition_counts: Sequence[int]) -> dict[int | str, Scenario]:
    """The scenario with the planner's choice and with each count, by the value of the `partitions` field."""
    return {
        count or PLANNED: dataclasses.replace(scenario, partitions=count)
        for count in (None, *partition_counts)
    }


def compare_with_planner(summaries: Sequence[JsonObject]) -> JsonObject:
    """`summaries` are those of one program. The planner's own runs can be the best."""
    planned = next(summary for summary in summaries if summary["partitions"] == PLANNED)
    best = min(summaries, key=lambda summary: summary["median_seconds"])
    return {key: planned[key] for key in ("scenario", "workload", "program")} | {
        "refused_partition_counts": [
            summary["partitions"] for summary in summaries if math.isinf(summary["median_seconds"])
        ],
        "planned_partition_count": planned["partition_count"],
        "planned_seconds": planned["median_seconds"],
        "best_partition_count": best["partition_count"],
        "best_seconds": best["median_seconds"],
        "planned_over_best": planned["median_seconds"] / best["median_seconds"],
    }
