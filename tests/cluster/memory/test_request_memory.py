"""A request copies none of a job's long lists that its answer does not need."""

from concurrent.futures import ThreadPoolExecutor

from tests.cluster.memory.test_long_lists import LONG_PATH, write_pair_files
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.processes import read_peak_rss_bytes

NODE_MEMORY_MIB = 512
CLIENT_COUNT = 16


def start_node(program, directory):
    return LocalCluster(program, directory, nodes=1, threads=1, node_memory=f"{NODE_MEMORY_MIB}MiB")


def check_concurrent_requests(cluster, method, path):
    [node] = cluster.list_nodes()

    def send_request(_index):
        with cluster.connect_api(node) as api:
            return api.send_request(method, path).status

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        statuses = set(pool.map(send_request, range(CLIENT_COUNT)))
    assert read_peak_rss_bytes(node.pid) < NODE_MEMORY_MIB << 20
    assert statuses == {200}


def test_listing_queued_jobs_with_long_exclusion_lists_fits_the_node_memory(program, tmp_path):
    path = write_edges(tmp_path / "input.csv", [("a", "b")])
    excluded_accounts = [str(10**7 + index) for index in range(300_000)]
    specification = {"inputs": [str(path)], "excluded_accounts": excluded_accounts}
    with start_node(program, tmp_path / "cluster") as cluster:
        # This job stalls because a file is missing, so the others stay queued.
        cluster.client.submit_job("stalled", path, node_local=True, expect_files=2)
        with cluster.connect_api(cluster.find_coordinator()) as api:
            for index in range(12):
                assert api.send_request("PUT", f"/v1/jobs/queued-{index}", specification).status == 200
        check_concurrent_requests(cluster, "GET", "/v1/jobs")


def test_concurrent_reads_of_a_job_with_a_long_file_list_fit_the_node_memory(program, tmp_path):
    write_pair_files(tmp_path / "input" / LONG_PATH, range(8000))
    with start_node(program, tmp_path / "cluster") as cluster:
        cluster.client.submit_job("night", tmp_path / "input", wait=True)
        check_concurrent_requests(cluster, "POST", "/v1/jobs/night/verify")
