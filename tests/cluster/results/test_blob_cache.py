"""A node's cache of the blobs that clients may download."""

from tests.cluster.jobs import JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

RANGE_COUNT = 500
READ_COUNT = 200
SNAPSHOT_BYTES_MIN = RANGE_COUNT * 100


def read_empty_range(api, job, blob_id):
    return api.send_request("GET", f"/v1/jobs/{job}/blob", id=blob_id, size=0).status


def get_first_segment_id(api, job):
    return api.get_json(f"/v1/jobs/{job}/segments")["segments"][0]["id"]


def measure_coordinator_sent_bytes(api):
    def get_load():
        return next(node["load"] for node in api.get_json("/v1/cluster")["nodes"] if node["coordinator"])

    # The first new heartbeat may have been under way.
    for _ in range(2):
        previous = get_load()["sent_bytes"]
        wait_until(lambda previous=previous: get_load()["sent_bytes"] != previous, "a heartbeat arrives")
    return get_load()["sent_bytes"]


def test_alternating_downloads_do_not_fetch_a_snapshot_for_each_blob(program, tmp_path):
    path = write_edges(tmp_path / "loops.csv", [(index, index) for index in range(4 * RANGE_COUNT)])
    with (
        LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1) as cluster,
        cluster.connect_api(cluster.list_workers()[0]) as api,
    ):
        ids = {}
        for job in ("first", "second"):
            api.send_request("PUT", f"/v1/jobs/{job}", {"inputs": [str(path)], "ranges": RANGE_COUNT})
            cluster.client.wait_for_job(job)
            ids[job] = get_first_segment_id(api, job)
        sent_bytes = measure_coordinator_sent_bytes(api)
        for job in [*ids] * (READ_COUNT // 2):
            assert read_empty_range(api, job, ids[job]) == 200
        assert measure_coordinator_sent_bytes(api) - sent_bytes < READ_COUNT * SNAPSHOT_BYTES_MIN / 2


def test_snapshot_states_its_size(cluster, jobs):
    job = jobs.check_graph([("a", "a")])["job"]
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        response = api.send_request("GET", f"/v1/jobs/{job}/segments", format="protobuf")
    assert response.headers["Roundtrip-Byte-Count"] == str(len(response.body))


def test_node_without_a_coordinator_stops_serving_blobs(program, tmp_path):
    """Meanwhile the job may have been deleted."""
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1) as cluster:
        job = JobRunner(cluster.client, tmp_path).check_graph([("a", "a")])["job"]
        nodes = cluster.list_nodes()
        with cluster.connect_api(nodes[0]) as api:
            blob_id = get_first_segment_id(api, job)
            assert read_empty_range(api, job, blob_id) == 200
            for node in nodes[1:]:
                node.kill()
            wait_until(
                lambda: read_empty_range(api, job, blob_id) == 503, "the lease ends", timeout_seconds=60
            )
