"""The package that `./dev package` wrote works in another directory, without the build environment."""

import tarfile
from pathlib import Path

import pytest

from scripts.package import ENVIRONMENT, get_package_path
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.generated import find_recorded_answer, generate_graph
from tests.harness.oracle import check_fields
from tests.harness.program import REPOSITORY_ROOT, Program


class IsolatedProgram(Program):
    def get_environment(self):
        return {"PATH": "/usr/bin:/bin", "AWS_EC2_METADATA_DISABLED": "true"}


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package") / "path with spaces"
    with tarfile.open(get_package_path()) as archive:
        archive.extractall(directory, filter="data")
    (root,) = directory.iterdir()
    return root


def test_job_uses_only_the_package(package_root, tmp_path):
    link = tmp_path / "roundtrip"
    link.symlink_to(package_root / "bin/roundtrip")
    program = IsolatedProgram(link)
    graph = generate_graph(program, "generated-100k", tmp_path / "graph", format="parquet")
    with LocalCluster(program, tmp_path / "cluster", nodes=3) as cluster:
        status = cluster.client.submit_job("package", graph, partitions=2, wait=True)
        check_fields(status, find_recorded_answer("generated-100k", 6))
        cluster.client.run("export", "package", tmp_path / "export")
        running = processes.find_cluster_processes(cluster.data_directory)
        assert {Path(process.exe()) for process in running} == set((package_root / "bin").iterdir())
        mapped_paths = {Path(mapping.path) for process in running for mapping in process.memory_maps()}
    for directory in (ENVIRONMENT, REPOSITORY_ROOT / "build"):
        assert not [path for path in mapped_paths if path.is_relative_to(directory)]


def test_package_has_documentation_and_licences(package_root):
    assert (package_root / "docs/openapi.yaml").exists()
    names = {line.split()[0] for line in (package_root / "licenses/INDEX.txt").read_text().splitlines()}
    assert names >= {"etcd", "libarrow", "openssl", "libboost-headers"}
    assert not [name for name in names if not (package_root / "licenses" / name).is_dir()]
