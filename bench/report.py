"""Prints figures as `key=value` fields."""

import statistics
from collections.abc import Sequence

from tests.harness.program import JsonObject


def format_value(value: object) -> str:
    if isinstance(value, list):
        return ",".join(map(format_value, value))
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 1000 else f"{value:.3f}".rstrip("0").rstrip(".")
    return str(value)


def format_fields(figures: JsonObject) -> str:
    return " ".join(f"{key}={format_value(value)}" for key, value in figures.items())


def print_run(label: JsonObject, figures: JsonObject) -> None:
    numbers = {key: value for key, value in figures.items() if isinstance(value, int | float | str)}
    print("RUN", format_fields(label | numbers), flush=True)
    for key, value in figures.items():
        if isinstance(value, list):
            print("   ", format_fields({key: value}), flush=True)


def summarize_runs(runs: Sequence[JsonObject]) -> JsonObject:
    """The median of every number that all runs have, then every run's time, and the median time last."""
    medians = {
        key: statistics.median(run[key] for run in runs)
        for key, value in runs[0].items()
        if isinstance(value, int | float) and all(key in run for run in runs)
    }
    median_seconds = medians.pop("seconds")
    return medians | {"run_seconds": [run["seconds"] for run in runs], "median_seconds": median_seconds}
