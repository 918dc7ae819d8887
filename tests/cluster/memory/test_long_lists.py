"""Lists of files, paths and jobs that exceed one peer message of 64 MiB. Long paths keep the counts small."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tests.harness.api import REQUEST_ERRORS
from tests.harness.client import Client, parse_cycles
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.waiting import wait_until

LONG_PATH = Path(*["d" * 220] * 15)
MESSAGE_BYTES_MAX = 64 << 20


def write_pair_files(directory, indexes):
    """Files 2n and 2n + 1 form a cycle."""
    return [
        write_edges(directory / f"part-{index}.csv", [(f"a{index}", f"a{index ^ 1}")]) for index in indexes
    ]


def test_results_of_a_job_with_a_long_file_list_are_readable(program, tmp_path):
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=2, node_memory="2GiB") as cluster:
        paths = [
            str(path)
            for index, node in enumerate(cluster.list_nodes())
            for path in write_pair_files(node.data_directory / LONG_PATH, range(index, 21_000, 3))
        ]
        assert sum(map(len, paths)) > MESSAGE_BYTES_MAX
        client = cluster.client
        client.submit_job("night", LONG_PATH, node_local=True, expect_files=len(paths), wait=True)
        assert len(parse_cycles(client.run("cycles", "night").stdout)) == len(paths) // 2
        assert len(client.run("components", "night").stdout.splitlines()) == len(paths) + 1
        client.run("verify", "night")
        token_path = cluster.data_directory / "credentials/read-only-token"
        reader = Client(program, [*client.connection_options, "--token-file", token_path])
        for name, exporter in (("by-nodes", client), ("by-client", reader)):
            exporter.run("export", "night", tmp_path / name)
            manifest = json.loads((tmp_path / name / "manifest.json").read_text())
            assert sorted(file["path"] for file in manifest["input_files"]) == sorted(paths)


def test_jobs_with_long_input_lists_are_listed_and_have_metrics(program, tmp_path):
    [path] = write_pair_files(tmp_path / LONG_PATH, [0])
    inputs, names = [str(path)] * 1100, [f"night-{index}" for index in range(19)]
    assert len(names) * sum(map(len, inputs)) > MESSAGE_BYTES_MAX
    with (
        LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="2GiB") as cluster,
        cluster.connect_api(cluster.find_coordinator()) as api,
    ):
        for name in names:
            assert api.send_request("PUT", f"/v1/jobs/{name}", {"inputs": inputs}).status == 200
        cluster.client.wait_for_job(names[-1])
        listed = cluster.client.run_json("jobs")["jobs"]
        assert [job["job"] for job in listed] == names
        assert all(job["specification"]["inputs"] == inputs for job in listed)
        with cluster.connect_api(cluster.find_coordinator()) as coordinator_api:
            metrics = coordinator_api.send_request("GET", "/metrics").body.decode()
        assert all(f'roundtrip_job_cycles{{name="{name}"}}' in metrics for name in names)


def test_job_list_includes_a_job_that_an_import_demotes(program, tmp_path):
    [path] = write_pair_files(tmp_path / LONG_PATH, [0])
    with NodeCluster(program, tmp_path / "cluster", 3, seed_count=1, node_memory="2GiB") as cluster:
        client = cluster.get_client(0)
        token = (cluster.credentials / "operator-token").read_text().strip()
        first_job_id = client.submit_job("night", path, wait=True)["job_id"]
        wait_until(lambda: any(cluster.directory.glob("*/blobs/*manifest*.blob")), "a manifest is stored")
        cluster.kill_nodes(0, 1, 2)
        for index in (0, 1):
            for blob_path in cluster.get_data_directory(index).glob("blobs/*.blob"):
                shutil.copy(blob_path, cluster.get_data_directory(2) / "blobs")
            shutil.rmtree(cluster.get_data_directory(index))
        (cluster.get_data_directory(2) / "term").unlink(missing_ok=True)
        cluster.start_nodes(0, 1)

        def try_submit_long_job(name):
            """The input paths of two such jobs fill a page of 4 MiB."""
            with contextlib.suppress(*REQUEST_ERRORS), cluster.connect_api(0, token) as api:
                return (
                    api.send_request("PUT", f"/v1/jobs/{name}", {"inputs": [str(path)] * 650}).status == 200
                )
            return False

        for index in range(6):
            wait_until(partial(try_submit_long_job, f"long-{index}"), "the job is submitted")
        second_job_id = client.submit_job("night", path, wait=True)["job_id"]

        def is_first_job_listed():
            with contextlib.suppress(*REQUEST_ERRORS), cluster.connect_api(1, token) as api:
                job_ids = [job["job_id"] for job in api.get_json("/v1/jobs")["jobs"]]
                assert job_ids.count(second_job_id) == 1
                return first_job_id in job_ids
            return False

        with ThreadPoolExecutor() as pool:
            readers = [pool.submit(wait_until, is_first_job_listed, "the job is imported") for _ in range(4)]
            cluster.spawn_nodes(2)
            for reader in readers:
                reader.result()
