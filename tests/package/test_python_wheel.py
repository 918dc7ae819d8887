"""The package's wheel runs the README's example outside the checkout."""

import ast
import os
import re
import subprocess
import sys
import tarfile

from scripts.package import get_package_path
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import REPOSITORY_ROOT, Program


def test_readme_example_runs_from_the_wheel(tmp_path):
    with tarfile.open(get_package_path()) as archive:
        (member,) = (member for member in archive if member.name.endswith(".whl"))
        archive.extract(member, tmp_path, filter="data")
    site = tmp_path / "site"
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--target", site]
    subprocess.run([*pip, tmp_path / member.name], check=True)
    assert (site / "roundtrip/py.typed").exists()
    write_edges(tmp_path / "payments/part.csv", [("a", "b"), ("b", "a"), ("a", "a")])
    (example,) = re.findall(r"```python\n(.*?)```", (REPOSITORY_ROOT / "README.md").read_text(), re.DOTALL)
    example = example.replace("/tmp/payments", str(tmp_path / "payments"))
    with LocalCluster(Program(), tmp_path / "cluster", nodes=1) as cluster:
        paths = os.pathsep.join([str(site), *os.environ.get("PYTHONPATH", "").split(os.pathsep)])
        environment = {"PYTHONPATH": paths, "ROUNDTRIP_DATA_DIR": str(cluster.data_directory)}
        output = subprocess.check_output(
            [sys.executable, "-c", example], cwd=tmp_path, env=environment, text=True
        )
    assert [(row["account_1"], row["account_2"]) for row in ast.literal_eval(output)] == [
        ("a", None),
        ("a", "b"),
    ]
