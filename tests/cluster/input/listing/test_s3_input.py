"""Input from an S3 server."""

import contextlib
import dataclasses

import pytest

from tests.cluster.files import write_input
from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness.cluster import LocalCluster
from tests.harness.s3_proxy import start_s3_proxy
from tests.harness.s3_server import BUCKET, start_s3_server
from tests.harness.waiting import wait_until

EDGES = draw_sample_edges()
INPUTS = [f"s3://{BUCKET}/{key}" for key in ("one.csv", "prefix/", "*.parquet")]


@pytest.fixture(scope="session")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("objects")
    objects = {
        "one.csv": write_input(directory / "one.csv", EDGES[0::3]).read_bytes(),
        "prefix/day=1/two.csv.gz": write_input(directory / "two.csv.gz", EDGES[1::3]).read_bytes(),
        "prefix/_SUCCESS": b"not a table",
        "three.parquet": write_input(directory / "three.parquet", EDGES[2::3]).read_bytes(),
        "unrelated.csv": b"source,target\nother,other\n",
        "table/_delta_log/0.json": b"{}",
        "table/day=1/part.csv": b"source,target\ndeleted,deleted\n",
    }
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        for key, content in objects.items():
            with server.file_system.open_output_stream(f"{BUCKET}/{key}", compression=None) as stream:
                stream.write(content)
        yield server


@pytest.fixture
def proxy(server, tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_CA_BUNDLE", raising=False)
    with start_s3_proxy(server, tmp_path) as proxy:
        yield proxy


@contextlib.contextmanager
def start_job_runner(program, directory, environment):
    program = dataclasses.replace(program, extra_environment=environment)
    with LocalCluster(program, directory / "cluster", nodes=3) as cluster:
        yield JobRunner(cluster.client, directory)


def trust_proxy(proxy, variable="AWS_CA_BUNDLE"):
    return proxy.environment | {variable: str(proxy.certificate_path)}


def test_objects_prefixes_and_globs(program, server, tmp_path):
    with start_job_runner(program, tmp_path, server.environment) as jobs:
        jobs.check_result(jobs.run_job(*INPUTS), EDGES)
        assert f"s3://{BUCKET}/missing.csv" in jobs.expect_rejection(f"s3://{BUCKET}/missing.csv")
        assert "s3://missing" in jobs.expect_rejection("s3://missing/prefix")
        assert "_delta_log" in jobs.expect_rejection(f"s3://{BUCKET}/table/day=1")


@pytest.mark.parametrize("variable", ["AWS_CA_BUNDLE", "SSL_CERT_FILE"])
def test_input_and_export_over_https(program, server, proxy, tmp_path, variable):
    with start_job_runner(program, tmp_path, trust_proxy(proxy, variable)) as jobs:
        status = jobs.run_job(*INPUTS)
        jobs.check_result(status, EDGES)
        assert jobs.client.submit_job(status["job"], *INPUTS)["job_id"] == status["job_id"]
        jobs.client.run("export", status["job"], f"s3://{BUCKET}/{variable}")
        assert server.file_system.get_file_info(f"{BUCKET}/{variable}/_SUCCESS").is_file


def test_untrusted_certificate_is_refused(program, proxy, tmp_path):
    with start_job_runner(program, tmp_path, proxy.environment) as jobs:
        assert "AWS_CA_BUNDLE" in jobs.expect_rejection(*INPUTS)


@pytest.mark.parametrize(("status", "code"), [(502, "BadGateway"), (503, "SlowDownRead")])
def test_server_error_stalls_the_job(program, proxy, tmp_path, status, code):
    with start_job_runner(program, tmp_path, trust_proxy(proxy)) as jobs:
        proxy.failure = (status, code)
        jobs.client.submit_job("night", *INPUTS)
        wait_until(
            lambda: jobs.client.get_status("night")["state"] not in ("queued", "running"), "the job stalls"
        )
        proxy.failure = None
        jobs.check_result(jobs.client.wait_for_job("night"), EDGES)
        proxy.failure = (403, "AccessDenied")
        assert "ACCESS_DENIED" in jobs.expect_rejection(INPUTS[0])


def test_empty_object_does_not_hide_the_prefix_of_its_name(program, proxy, tmp_path):
    proxy.empty_object_path = f"/{BUCKET}/prefix"
    with start_job_runner(program, tmp_path, trust_proxy(proxy)) as jobs:
        for key in ("prefix", "prefix/", "prefix/**/*.gz"):
            jobs.check_result(jobs.run_job(f"s3://{BUCKET}/{key}"), EDGES[1::3])
