import pytest

from tests.cluster.jobs import JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.program import Program

# Enough for eight partitions with two replicas each on different nodes.
SHARED_NODE_COUNT = 8


def pytest_collection_modifyitems(items):
    """The upgrade tests are long and share fixed ports, so they start first and overlap with the others."""
    items.sort(key=lambda item: item.path.name != "test_release_upgrade.py")


@pytest.fixture(scope="session")
def program():
    return Program()


class SharedCluster:
    """The cluster of one pytest process. A test that loses a node gets it replaced for the next test."""

    def __init__(self, program, path_factory):
        self._program, self._path_factory = program, path_factory
        self._cluster = None

    def acquire(self):
        if not self._cluster:
            directory = self._path_factory.mktemp("shared-cluster")
            self._cluster = LocalCluster(
                self._program, directory, nodes=SHARED_NODE_COUNT, threads=2
            ).__enter__()
            self._nodes = self._cluster.list_nodes()
        return self._cluster

    def release(self):
        exited_nodes = [node.id for node in self._nodes if not node.is_running()]
        if exited_nodes:
            self.close(AssertionError)
            raise AssertionError(f"nodes {exited_nodes} exited during the test")

    def close(self, exception_type=None):
        cluster, self._cluster = self._cluster, None
        if cluster:
            cluster.__exit__(exception_type)


@pytest.fixture(scope="session")
def shared_cluster(program, tmp_path_factory):
    shared = SharedCluster(program, tmp_path_factory)
    yield shared
    shared.close()


@pytest.fixture
def cluster(shared_cluster):
    """A running cluster that other tests use too: inject no fault into it."""
    yield shared_cluster.acquire()
    shared_cluster.release()


@pytest.fixture
def jobs(cluster, tmp_path):
    return JobRunner(cluster.client, tmp_path)


@pytest.fixture
def private_cluster(program, tmp_path):
    """A cluster of three seeds and two workers for one test, which may inject faults."""
    with LocalCluster(program, tmp_path / "cluster", nodes=5, threads=1, node_memory="600MiB") as cluster:
        yield cluster
