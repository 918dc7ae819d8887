"""A node's peak memory while clients read the results of one job and another job runs."""

import random
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.processes import read_peak_rss_bytes
from tests.harness.waiting import wait_until

NODE_MEMORY_MIB = 128


def store_results(program, directory, account_count, node_memory_mib, has_self_loops=False, id_bytes=1000):
    """Complete the job `stored`, whose cycles are pairs or self-loops of accounts with IDs of `id_bytes`."""
    generator = random.Random(1)
    accounts = [generator.randbytes(id_bytes // 2).hex() for _ in range(account_count)]
    edges = [
        (account, account if has_self_loops else accounts[index ^ 1])
        for index, account in enumerate(accounts)
    ]
    path = write_edges(directory / "pairs.csv", edges)
    options = {"nodes": 1, "threads": 1, "node_memory": f"{node_memory_mib}MiB"}
    with LocalCluster(program, directory / "cluster", **options) as cluster:
        cluster.client.submit_job("stored", path, ids="exact", wait=True)
    return accounts


def check_readers_beside_job(program, directory, routes):
    """One client for each of `routes` repeats its request until the second job has ended."""
    program.run("generate", directory / "graph", "--edges", "300000", "--threads", "1")
    options = {"nodes": 1, "threads": 4, "node_memory": f"{NODE_MEMORY_MIB}MiB"}
    with LocalCluster(program, directory / "cluster", **options) as cluster:
        [node] = cluster.list_nodes()

        def repeat_request(route):
            with cluster.connect_api(node) as api:
                while True:
                    if route == "export":
                        cluster.client.run("export", "stored", directory / "export", "--overwrite")
                    elif route == "verify":
                        cluster.client.run("verify", "stored")
                    else:
                        assert api.send_request("GET", f"/v1/jobs/stored/{route}").status == 200
                    if submission.done():
                        return

        with ThreadPoolExecutor(1 + len(routes)) as pool:
            submission = pool.submit(
                cluster.client.submit_job, "second", directory / "graph", max_length=3, wait=True
            )
            list(pool.map(repeat_request, routes))
        assert submission.result()["state"] == "complete"
        assert program.is_sanitized() or read_peak_rss_bytes(node.pid) <= NODE_MEMORY_MIB << 20


def test_table_streams_beside_a_job_fit_the_node_memory(program, tmp_path):
    store_results(program, tmp_path, account_count=60_000, node_memory_mib=1024)
    check_readers_beside_job(program, tmp_path, ["ranks"] * 6 + ["components"])


def test_streams_verification_and_export_beside_a_job_fit_the_node_memory(program, tmp_path):
    accounts = store_results(program, tmp_path, account_count=8000, node_memory_mib=NODE_MEMORY_MIB)
    streams = ["ranks", "components", "cycles", f"cycles?account={accounts[0]}"]
    check_readers_beside_job(program, tmp_path, [*streams, *streams, "verify", "export"])


def check_command_beside_full_memory(program, tmp_path, *arguments):
    """Run one command beside a job that fills the work memory. The symptom is a peak above the limit."""
    program.run("generate", tmp_path / "graph", "--vertices", 400_000, "--edges", 6_000_000, "--threads", 1)
    options = {"nodes": 1, "threads": 1, "node_memory": f"{NODE_MEMORY_MIB}MiB"}
    with LocalCluster(program, tmp_path / "cluster", **options) as cluster:
        [node] = cluster.list_nodes()
        # This search practically never ends, so its graph fills the work memory throughout the export.
        cluster.client.submit_job("second", tmp_path / "graph", max_length=16, count_only=True)
        wait_until(
            lambda: any(
                entry["serving_nodes"] for entry in cluster.client.get_status("second")["partitions"]
            ),
            "the node has loaded the graph",
        )
        cluster.client.run(*arguments)
        peak_bytes = read_peak_rss_bytes(node.pid)
        cluster.client.run("cancel", "second")
    check_no_symptom(peak_bytes > NODE_MEMORY_MIB << 20, peak_bytes)


@mark_known_symptom("a reader's share of the memory does not depend on the size of the stored blocks")
def test_export_of_a_larger_nodes_results_beside_a_job_fits_the_node_memory(program, tmp_path):
    store_results(program, tmp_path, account_count=96_000, node_memory_mib=2048, has_self_loops=True)
    check_command_beside_full_memory(program, tmp_path, "export", "stored", tmp_path / "export")


@mark_known_symptom("the copies of a query's list of accounts count against no budget")
def test_query_with_the_longest_list_of_accounts_beside_a_job_fits_the_node_memory(program, tmp_path):
    accounts = store_results(
        program, tmp_path, account_count=100_000, node_memory_mib=NODE_MEMORY_MIB, id_bytes=34
    )
    list_path = tmp_path / "accounts.txt"
    list_path.write_text("\n".join(accounts))
    check_command_beside_full_memory(
        program, tmp_path, "cycles", "stored", "--accounts-file", list_path, "--limit", 1
    )
