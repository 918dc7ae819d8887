"""Named graphs of `roundtrip generate`, with answers recorded from an independent shared-memory program."""

import json
from pathlib import Path

from tests.harness.program import JsonObject, Program, format_options

ANSWERS_PATH = Path(__file__).with_name("generated_answers.json")

DEFAULT_OPTIONS = {"seed": 1, "exponent": 2.5, "correlation": 0.02}
GENERATED_GRAPHS: dict[str, JsonObject] = {
    "generated-1k": {"vertices": 300, "edges": 1_000, "parts": 1},
    "generated-100k": {"vertices": 25_000, "edges": 100_000, "parts": 4},
    "generated-1m": {"vertices": 100_000, "edges": 1_000_000, "parts": 8},
    "generated-10m": {"vertices": 560_000, "edges": 10_000_000, "parts": 32},
    "generated-30m": {"vertices": 1_670_000, "edges": 30_000_000, "parts": 64},
    "generated-300m": {"vertices": 16_700_000, "edges": 300_000_000, "parts": 256},
    "generated-hub-50m": {
        "vertices": 5_000_000,
        "edges": 46_000_000,
        "parts": 64,
        "correlation": 0,
        "exponent": 3.5,
        "hub_out_degree": 4_000_000,
        "hub_in_degree": 100_000,
    },
}


def generate_graph(program: Program, name: str, directory: Path, **options: object) -> Path:
    """`options` are further ones of `roundtrip generate`, such as `format="parquet"`."""
    program.run(
        "generate", directory, *format_options(**(DEFAULT_OPTIONS | GENERATED_GRAPHS[name] | options))
    )
    return directory


def find_recorded_answer(name: str, max_length: int) -> JsonObject | None:
    answer: JsonObject | None = json.loads(ANSWERS_PATH.read_text()).get(f"{name}/{max_length}")
    return answer
