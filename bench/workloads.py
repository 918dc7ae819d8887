"""Finds or generates a workload's input files and its expected answer."""

import json
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from bench import layered
from tests.harness.generated import GENERATED_GRAPHS, find_recorded_answer, generate_graph
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT, JsonObject, Program

TOOL_DIRECTORY = REPOSITORY_ROOT / "build/bench/tools"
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


@dataclass(frozen=True)
class WorkloadSource:
    program: Program
    cache_directory: Path
    # Holds generate.cc, reference.cc, check_output.cc and expected.json.
    workloads_directory: Path | None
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
        elif self.workloads_directory and not name.startswith("generated-"):
            expected = read_answers(self.workloads_directory / "expected.json").get(name)
            if not expected:
                raise UsageError(f"{self.workloads_directory}/expected.json has no workload {name}")
            path = self._fill_cache(name, lambda path: self._run_tool("generate", name, path))
        else:
            return self._prepare_generated_workload(name, max_length)
        if not expected or expected["max_length"] != max_length:
            expected, _ = self.run_reference(path, max_length)
        return Workload(name, path.resolve(), expected)

    def run_reference(self, path: Path, max_length: int) -> tuple[JsonObject, float]:
        """Return the reference program's answer and the CPU seconds of its search."""
        if path.is_file():
            edges = read_integer_edges(path)
            path = self._fill_cache(f"{path.name}-csv", lambda path: write_edges(path / "edges.csv", edges))
        print(f"running the reference on {path}, max_length={max_length}", file=sys.stderr)
        result = self._run_tool("reference", path, max_length)
        match = re.search(r"search_cpu_seconds\W+([\d.]+)", result.stderr)
        assert match, f"no search_cpu_seconds in {result.stderr!r}"
        return json.loads(result.stdout), float(match[1])

    def build_tool(self, name: str) -> Path:
        if not self.workloads_directory:
            raise UsageError(f"this run needs the program `{name}`: pass --workloads")
        source, tool = self.workloads_directory / f"{name}.cc", TOOL_DIRECTORY / name
        if not tool.exists() or tool.stat().st_mtime < source.stat().st_mtime:
            TOOL_DIRECTORY.mkdir(parents=True, exist_ok=True)
            compiler = shutil.which("g++") or "x86_64-conda-linux-gnu-g++"
            flags = ["-std=c++20", "-O3", "-march=x86-64-v3", "-fopenmp"]
            subprocess.run([compiler, *flags, source, "-o", tool], check=True)
        return tool

    def _run_tool(self, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.build_tool(name)), *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, check=True)

    def _prepare_generated_workload(self, name: str, max_length: int) -> Workload:
        """Without a workloads directory, `powerlaw-10m` means the generated graph of that size."""
        name = "generated-" + name.removeprefix("generated-").removeprefix("powerlaw-")
        variant = next((suffix for suffix in GENERATED_VARIANTS if name.endswith(suffix)), "")
        graph = name.removesuffix(variant)
        if graph not in GENERATED_GRAPHS:
            raise UsageError(f"no graph {graph}: pass --workloads, or use one of {list(GENERATED_GRAPHS)}")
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
