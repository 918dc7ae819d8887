"""Input from an S3 server."""

import dataclasses

from tests.cluster.files import write_input
from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.s3_server import BUCKET, start_s3_server


def test_objects_prefixes_and_globs(program, tmp_path, tmp_path_factory):
    edges = draw_sample_edges()
    objects = {
        "one.csv": write_input(tmp_path / "one.csv", edges[0::3]).read_bytes(),
        "prefix/day=1/two.csv.gz": write_input(tmp_path / "two.csv.gz", edges[1::3]).read_bytes(),
        "prefix/_SUCCESS": b"not a table",
        "three.parquet": write_input(tmp_path / "three.parquet", edges[2::3]).read_bytes(),
        "unrelated.csv": b"source,target\nother,other\n",
    }
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        for key, content in objects.items():
            with server.file_system.open_output_stream(f"{BUCKET}/{key}", compression=None) as stream:
                stream.write(content)
        program = dataclasses.replace(program, extra_environment=server.environment)
        with LocalCluster(program, tmp_path / "cluster", nodes=3) as cluster:
            jobs = JobRunner(cluster.client, tmp_path)
            inputs = [f"s3://{BUCKET}/{key}" for key in ("one.csv", "prefix/", "*.parquet")]
            jobs.check_result(jobs.run_job(*inputs), edges)
            assert f"s3://{BUCKET}/missing.csv" in jobs.expect_rejection(f"s3://{BUCKET}/missing.csv")
