"""Clusters of hundreds of node processes."""

import pytest

from tests.cluster.jobs import STRATEGIES, JobRunner, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges


@pytest.mark.many_nodes
@pytest.mark.parametrize("node_count", [200, pytest.param(1000, marks=pytest.mark.extended)])
def test_exact_job_with_a_worker_on_every_node(program, tmp_path, node_count):
    edges = draw_sample_edges()
    with LocalCluster(program, tmp_path / "cluster", nodes=node_count, threads=1) as cluster:
        nodes = cluster.list_nodes()
        assert len(nodes) == node_count
        jobs = JobRunner(cluster.client, tmp_path)

        # Every node must run an ingest worker for its own file, including the seeds.
        for index, node in enumerate(nodes):
            write_edges(
                node.data_directory / "edges.csv", [*edges[index::node_count], (f"source-{index}", "sink")]
            )
        edges += [(f"source-{index}", "sink") for index in range(node_count)]
        for strategy in STRATEGIES:
            status = jobs.run_job(
                "edges.csv", node_local=True, expect_files=node_count, strategy=strategy, partitions=90
            )
            assert status["phase_costs"]["ingest"]["worker_count"] == node_count
            jobs.check_result(status, edges)
            assert cluster.client.run_json("verify", status["job"])["verified"]
