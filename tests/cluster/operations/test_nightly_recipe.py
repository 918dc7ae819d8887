"""The nightly recipe of docs/operations.md, with its paths in a temporary directory."""

import json
import re
import subprocess

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT
from tests.harness.waiting import TIMEOUT_SECONDS

JOB = "2026-03-06"


def run_night(cluster, root, edges):
    """Deliver `edges`, and return the recipe's exit code and the manifest of the complete export."""
    path = write_edges(root / "transfers" / JOB / "part.csv", edges)
    (root / "manifests" / f"{JOB}.txt").write_text(f"{path.stat().st_size} {path.name}\n")
    manual = (REPOSITORY_ROOT / "docs/operations.md").read_text()
    recipe = re.search(r"## The nightly job\n.*?```sh\n(.*?)```", manual, re.DOTALL)[1]
    for original, replacement in {"$(date +%F)": JOB, "/data/": f"{root}/", "s3://": f"{root}/"}.items():
        assert original in recipe
        recipe = recipe.replace(original, replacement)
    environment = cluster.program.get_environment() | {"ROUNDTRIP_DATA_DIR": str(cluster.data_directory)}
    # It would take precedence over the data directory.
    environment.pop("ROUNDTRIP_ENDPOINT", None)
    environment["PATH"] = f"{cluster.program.path.resolve().parent}:{environment['PATH']}"
    # The status of the script must be that of the recipe, although further commands follow.
    result = subprocess.run(
        ["sh", "-c", f"{recipe}true"], env=environment, timeout=TIMEOUT_SECONDS, check=False
    )
    assert (root / "results" / JOB / "_SUCCESS").exists()
    return result.returncode, json.loads((root / "results" / JOB / "manifest.json").read_text())


def test_recipe_exports_only_after_a_successful_submit(program, tmp_path):
    (tmp_path / "transfers" / JOB).mkdir(parents=True)
    (tmp_path / "manifests").mkdir()
    corrected_edges = [("a", "a"), ("b", "b")]
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1) as cluster:
        exit_code, first_manifest = run_night(cluster, tmp_path, corrected_edges[:1])
        assert (exit_code, first_manifest["cycle_count"]) == (0, 1)
        assert run_night(cluster, tmp_path, corrected_edges) == (2, first_manifest)
        cluster.client.run("delete", JOB)
        assert run_night(cluster, tmp_path, [*corrected_edges, ("c", "")]) == (2, first_manifest)
        cluster.client.run("delete", JOB)
        exit_code, manifest = run_night(cluster, tmp_path, corrected_edges)
        assert (exit_code, manifest["cycle_count"]) == (0, 2)
