"""A `members` cursor belongs to one component table, which a resharding replaces."""

import gzip
import itertools

import psutil

from tests.harness import processes
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import Program
from tests.harness.waiting import wait_until

MEMBERS = [f"r{index}" for index in range(5000)]
# These rows only take memory.
LONG_ID_ROW_COUNT = 50_000


def commit_components_in_few_shards(program, directory, path):
    pausing_program = Program(program.path, {"ROUNDTRIP_PAUSE_POINT": "cluster.after_phase_commit:3"})
    with LocalCluster(pausing_program, directory, nodes=2, threads=1, node_memory="1GiB") as cluster:
        pids = [node.pid for node in cluster.list_nodes()]
        with cluster.client.start("submit", path, "--job", "night", "--max-length", 3):
            wait_until(
                lambda: any(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in pids),
                "the SCC phase has committed",
            )
        processes.kill_cluster_processes(directory)


def read_members(client, page):
    """Return all members from `page` on, or None if a cursor is refused."""
    members = list(page["members"])
    while page["next_cursor"]:
        result = client.run(
            "members", "night", "r0", "--cursor", page["next_cursor"], expected_exit_code=None
        )
        if result.exit_code != 0:
            assert result.exit_code == 2 and "start again at the first page" in result.stderr
            return None
        page = result.parse_json()
        members += page["members"]
    return sorted(members)


def test_cursor_from_before_a_resharding_is_refused(program, tmp_path):
    edges = [(f"s{index:0999}", f"t{index:0999}") for index in range(LONG_ID_ROW_COUNT)]
    path = write_edges(tmp_path / "input/transfers.csv", [*edges, *itertools.pairwise([*MEMBERS, "r0"])])
    # A small file gets few shards.
    path.write_bytes(gzip.compress(path.read_bytes()))
    path = path.rename(path.with_suffix(".csv.gz"))
    commit_components_in_few_shards(program, tmp_path / "cluster", path)
    # The resharding cannot begin without the input.
    path.parent.rename(tmp_path / "hidden")
    with LocalCluster(program, tmp_path / "cluster", nodes=10, node_memory="128MiB") as cluster:
        client = cluster.client
        early_page = client.run_json("members", "night", "r0")
        client.run("cancel", "night")
        (tmp_path / "hidden").rename(path.parent)
        client.run("resume", "night", "--wait")
        assert any(
            "job_checkpoint_replaced" in log.read_text() for log in tmp_path.glob("cluster/*/node.log")
        )
        assert read_members(client, client.run_json("members", "night", "r0")) == sorted(MEMBERS)
        assert read_members(client, early_page) is None
