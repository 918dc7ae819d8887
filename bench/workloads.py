"""Finds or generates a workload's input files and its expected answer."""

import json
import re
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from bench import layered
from tests.harness.generated import GENERATED_GRAPHS, find_recorded_answer, generate_graph
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT, JsonObject, Program, format_options

SUITE_DIRECTORY = REPOSITORY_ROOT / "bench/suite"
BUILD_DIRECTORY = REPOSITORY_ROOT / "build/release"
# A suffix of a generated graph's name selects further options of `roundtrip generate`.
GENERATED_VARIANTS: dict[str, JsonObject] = {
    "-iban": {"id_format": "iban"},
    "-parquet": {"format": "parquet"},
}


class UsageError(Exception):
    """The options ask for something that cannot be run."""


@dataclass(frozen=True)
class Workload:
    name: str
    path: Path
    expected: JsonObject
    # The options of `roundtrip submit` that the answer depends on. They override the scenario's.
    options: JsonObject = field(default_factory=dict)


@dataclass(frozen=True)
class WorkloadSource:
    program: Program
    cache_directory: Path
    # Holds input files, and an expected.json with their answers by file name.
    files_directory: Path | None

    def prepare_workload(self, name: str, max_length: int) -> Workload:
        if self.files_directory and (self.files_directory / name).exists():
            path = self.files_directory / name
            expected = read_answers(self.files_directory / "expected.json").get(name)
        elif name == "layered":
            path = self._fill_cache(
                f"layered-{max_length}", lambda path: layered.write_graph(path, max_length)
            )
            expected = layered.compute_answer(max_length)
        elif Path(name).suffix:
            raise UsageError(f"the workload {name} is a file: pass its directory as --files")
        elif name.startswith("generated-"):
            return self._prepare_generated_workload(name, max_length)
        elif name.startswith("payments-"):
            return self._prepare_payments(name)
        elif name.startswith("bank-"):
            return self._prepare_bank_form(name, max_length)
        else:
            answers = read_answers(SUITE_DIRECTORY / "expected.json")
            if name not in answers:
                raise UsageError(f"no workload {name}: choose from {', '.join(answers)}")
            expected = answers[name]
            path = self._fill_cache(name, lambda path: run_tool("generate", name, path))
        if not expected or expected["max_length"] != max_length:
            expected, _ = self.run_reference(path, max_length)
        return Workload(name, path.resolve(), expected)

    def run_reference(self, path: Path, max_length: int) -> tuple[JsonObject, float]:
        """Return the reference program's answer and the CPU seconds of its search."""
        if path.is_file():
            edges = read_integer_edges(path)
            path = self._fill_cache(f"{path.name}-csv", lambda path: write_edges(path / "edges.csv", edges))
        print(f"running the reference on {path}, max_length={max_length}", file=sys.stderr)
        result = run_tool("reference", path, max_length)
        match = re.search(r"search_cpu_seconds\W+([\d.]+)", result.stderr)
        assert match, f"no search_cpu_seconds in {result.stderr!r}"
        return json.loads(result.stdout), float(match[1])

    def measure_reference_seconds(self, workload: Workload) -> float:
        """The CPU seconds of the reference program's search."""
        if not workload.options:
            return self.run_reference(workload.path, workload.expected["max_length"])[1]
        rule = {name: value for name, value in workload.options.items() if name != "id_column"}
        result = run_tool("time_ordered_reference", workload.path, *format_options(**rule))
        return float(json.loads(result.stdout)["search_cpu_seconds"])

    def _prepare_payments(self, name: str) -> Workload:
        """`payments-100m-rings` is a time-ordered job on 100 million payments under the rule `rings`."""
        answers = read_answers(SUITE_DIRECTORY / "payments_expected.json")
        rules = answers.pop("rules")
        size, _, rule = name.removeprefix("payments-").partition("m-")
        if size not in answers or rule not in rules:
            raise UsageError(
                f"no workload {name}: the sizes are {list(answers)}, and the rules {list(rules)}"
            )
        path = self._fill_cache(
            f"payments-{size}m",
            lambda path: self.program.run("generate", path, "--payments", f"{size}000000"),
        )
        words = rules[rule].split()
        options = {
            word[2:].replace("-", "_"): value for word, value in zip(words[::2], words[1::2], strict=True)
        }
        return Workload(name, path, answers[size][rule], options | {"time_ordered": True, "id_column": "id"})

    def _prepare_bank_form(self, name: str, max_length: int) -> Workload:
        """`bank-13m-iban` is `regional-13m` as shuffled Parquet transfers between IBANs."""
        digests = read_answers(SUITE_DIRECTORY / "bank_expected.json")
        if name not in digests:
            raise UsageError(f"no workload {name}: choose from {', '.join(digests)}")
        _, size, id_format = name.split("-")
        expected = read_answers(SUITE_DIRECTORY / "expected.json")[f"regional-{size}"] | digests[name]
        if max_length != expected["max_length"]:
            raise UsageError(f"{name} has an answer only for --max-length {expected['max_length']}")
        path = self._fill_cache(
            name, lambda path: run_tool("generate_bank", f"regional-{size}", id_format, path)
        )
        return Workload(name, path, expected)

    def _prepare_generated_workload(self, name: str, max_length: int) -> Workload:
        variant = next((suffix for suffix in GENERATED_VARIANTS if name.endswith(suffix)), "")
        graph = name.removesuffix(variant)
        if graph not in GENERATED_GRAPHS:
            raise UsageError(f"no graph {graph}: choose from {list(GENERATED_GRAPHS)}")
        expected = find_recorded_answer(graph, max_length)
        if not expected:
            expected, _ = self.run_reference(self._generate_graph(graph, ""), max_length)
        if variant == "-iban":  # The same graph under other IDs: only the digests differ.
            expected = {key: value for key, value in expected.items() if not key.endswith("_digest")}
        return Workload(name, self._generate_graph(graph, variant), expected)

    def _generate_graph(self, graph: str, variant: str) -> Path:
        options = GENERATED_VARIANTS.get(variant, {})
        return self._fill_cache(
            graph + variant, lambda path: generate_graph(self.program, graph, path, **options)
        )

    def _fill_cache(self, name: str, write_files: Callable[[Path], object]) -> Path:
        path = self.cache_directory.resolve() / name
        if not path.exists():
            print(f"generating {path}", file=sys.stderr)
            temporary_path = path.with_name(f"{name}.partial")
            temporary_path.mkdir(parents=True, exist_ok=True)
            write_files(temporary_path)
            temporary_path.rename(path)
        return path


def build_tool(name: str) -> Path:
    """Build a program of bench/suite, and return its path."""
    return build_target(f"suite_{name}")


def build_target(name: str) -> Path:
    subprocess.run(["ninja", "--quiet", "-C", BUILD_DIRECTORY, name], stdout=sys.stderr, check=True)
    return BUILD_DIRECTORY / "bin" / name


def run_tool(name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(build_tool(name)), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=True)


def read_integer_edges(path: Path) -> list[tuple[str, str]]:
    """Read an edge list in SNAP's layout, for the reference, which takes only a directory of CSV files."""
    rows = [
        line.split() for line in path.read_text(errors="replace").splitlines() if not line.startswith("#")
    ]
    if not all(len(row) == 2 and "".join(row).isdecimal() for row in rows):
        raise UsageError(
            f"the reference cannot read {path}: expected two integers and whitespace on each line"
        )
    return [(source, target) for source, target in rows]


def read_answers(path: Path) -> dict[str, JsonObject]:
    answers: dict[str, JsonObject] = json.loads(path.read_text())
    return answers
