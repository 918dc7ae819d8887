"""The known issues of the manual. Each test asserts the promise, and is expected to fail until that holds."""

import itertools

from tests.cluster.memory.test_input_memory import write_long_paths
from tests.cluster.memory.test_long_lists import LONG_PATH, write_pair_files
from tests.cluster.search.test_hub_shapes import make_reciprocal
from tests.cluster.search.test_search_work import CPU_TIME_RATIO_MAX, make_bank_chain, measure_cpu_seconds
from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.known_issues import mark_known_issue
from tests.harness.node_cluster import NodeCluster


@mark_known_issue("the path search gives up on many cycles, and the kernel's slices then multiply")
def test_hub_with_many_cycles_does_not_multiply_the_slices_of_its_chain(program, tmp_path):
    shared_customers = itertools.product(("main0", "partner"), (f"shared{index}" for index in range(8000)))
    path = write_edges(tmp_path / "banks.csv", make_bank_chain() + make_reciprocal(shared_customers))
    with LocalCluster(program, tmp_path / "cluster", nodes=2, threads=1, node_memory="128MiB") as cluster:
        seconds_max = CPU_TIME_RATIO_MAX * measure_cpu_seconds(cluster, "short", path, max_length=4)
        assert measure_cpu_seconds(cluster, "long", path, seconds_max, max_length=16) <= seconds_max


@mark_known_issue("the hub's reduced row exceeds its memory, so the path search rereads the hub and gives up")
def test_hub_with_many_neighbors_on_cycles_does_not_multiply_the_slices_of_its_chain(program, tmp_path):
    edges = make_bank_chain()
    for bank, index in itertools.product(range(2), range(400_000)):
        customer = f"d{bank}x{index}"
        edges += [(f"main{bank}", customer), (f"fee{bank}", customer), (customer, f"main{bank}")]
    # With the highest degree, the first bank is the start vertex of the cycles through both.
    edges += make_reciprocal(("main0", f"e{index}") for index in range(50_000))
    for index in range(350):
        edges += [("main0", f"route{index}"), (f"route{index}", "main1")]
    for index in range(45_000):
        edges += [("main1", f"payer{index}"), (f"payer{index}", "main0")]
    path = write_edges(tmp_path / "banks.csv", edges)
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1, node_memory="128MiB") as cluster:
        seconds_max = 4 * measure_cpu_seconds(cluster, "dfs", path, max_length=16, strategy="dfs")
        assert (
            measure_cpu_seconds(cluster, "join", path, seconds_max, max_length=16, strategy="join")
            <= seconds_max
        )


@mark_known_issue("the plan of the graph does not subtract the list of input files")
def test_long_file_list_beside_a_large_graph_fits_the_node_memory(program, tmp_path):
    directory = write_long_paths(tmp_path / "input", 7500)
    program.run("generate", tmp_path / "graph", "--vertices", 2_000_000, "--edges", 30_000_000)
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=2, node_memory="256MiB") as cluster:
        cluster.client.run("submit", directory, "--job", "previous", "--wait", expected_exit_code=None)
        submission = ["submit", directory, tmp_path / "graph", "--job", "job", "--max-length", 2, "--wait"]
        cluster.client.run(*submission, expected_exit_code=None)
        assert processes.read_peak_rss_bytes(cluster.list_nodes()[0].pid) <= 256 << 20


@mark_known_issue("a failed job keeps its list of input files, and the limit counts only the new job's")
def test_file_lists_of_failed_jobs_fit_the_node_memory(program, tmp_path):
    directory = write_long_paths(tmp_path / "input", 1200)
    (directory / "0.csv").write_text("source,target\n1,2\n3,\n4,5\n")
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="128MiB") as cluster:
        [node] = cluster.list_nodes()
        # The paths of 40 jobs alone have over 160 MiB.
        for index in range(40):
            cluster.client.run("submit", directory, "--job", f"night-{index}", "--wait", expected_exit_code=2)
            assert processes.read_peak_rss_bytes(node.pid) <= 128 << 20, f"after {index + 1} jobs"


@mark_known_issue("the asked node merges all pages of the list, with their input paths, before it replies")
def test_list_of_jobs_with_long_input_paths_fits_the_node_memory(program, tmp_path):
    [path] = write_pair_files(tmp_path / LONG_PATH, [0])
    # The first job waits for a second file, so the others stay queued and need little disk space.
    specification = {"inputs": [str(path)] * 1100, "expect_files": 2}
    names = [f"night-{index}" for index in range(16)]
    with NodeCluster(program, tmp_path / "cluster", 2, seed_count=1, node_memory="128MiB") as cluster:
        token = (cluster.credentials / "operator-token").read_text().strip()
        with cluster.connect_api(0, token) as api:
            for name in names:
                assert api.send_request("PUT", f"/v1/jobs/{name}", specification).status == 200
        assert [job["job"] for job in cluster.get_client(1).run_json("jobs")["jobs"]] == names
        assert processes.read_peak_rss_bytes(cluster.get_pid(1)) <= 128 << 20
