"""A cluster that listens beyond loopback uses TLS, and every cluster refuses callers without credentials."""

import http.client
import ssl
from urllib.parse import urlsplit

import psutil
import pytest
import roundtrip

from tests.cluster.jobs import JobRunner, draw_sample_edges
from tests.harness import processes
from tests.harness.api import ApiClient
from tests.harness.graphs import write_edges
from tests.harness.node_cluster import NodeCluster
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.sanitized

NODE_COUNT = 4
CONNECTION_ERRORS = (ssl.SSLError, ConnectionError, http.client.HTTPException)


@pytest.fixture(scope="module")
def tls_cluster(program, tmp_path_factory):
    with NodeCluster(program, tmp_path_factory.mktemp("tls-cluster"), NODE_COUNT) as cluster:
        yield cluster


@pytest.fixture
def foreign_credentials(program, tmp_path):
    program.run("credentials", "create", tmp_path / "foreign")
    return tmp_path / "foreign"


def list_listeners(directory):
    return [
        connection.laddr
        for process in processes.find_cluster_processes(directory)
        for connection in process.net_connections("tcp")
        if connection.status == psutil.CONN_LISTEN
    ]


def test_job_with_tls_and_node_local_input(tls_cluster, tmp_path):
    edges = draw_sample_edges()
    for index in range(NODE_COUNT):
        write_edges(tls_cluster.get_data_directory(index) / "transfers.csv", edges[index::NODE_COUNT])
    jobs = JobRunner(tls_cluster.get_client(0), tmp_path)
    status = jobs.run_job("transfers.csv", node_local=True, expect_files=NODE_COUNT, partitions=2)
    JobRunner(tls_cluster.get_client(NODE_COUNT - 1), tmp_path).check_result(status, edges)


def test_api_needs_tls_and_a_token(tls_cluster, foreign_credentials):
    for token in (None, "wrong", (foreign_credentials / "operator-token").read_text().strip()):
        with tls_cluster.connect_api(0, token) as api:
            assert api.send_request("GET", "/v1/jobs").status == 401
    token = (tls_cluster.credentials / "read-only-token").read_text().strip()
    with tls_cluster.connect_api(0, token) as api:
        assert api.send_request("GET", "/v1/jobs").status == 200
        assert api.send_request("PUT", "/v1/jobs/refused", {"inputs": ["/missing"]}).status == 403
    plain_endpoint = tls_cluster.get_endpoint(0).replace("https:", "http:")
    with ApiClient(plain_endpoint, token) as api, pytest.raises(CONNECTION_ERRORS):
        api.send_request("GET", "/v1/jobs")


def test_client_refuses_a_server_of_another_cluster(tls_cluster, program, foreign_credentials):
    options = ["--endpoint", tls_cluster.get_endpoint(0), "--credentials", foreign_credentials]
    assert "certificate" in program.run("jobs", *options, expected_exit_code=1).stderr


def test_python_client_checks_the_certificate(tls_cluster, foreign_credentials):
    endpoint = tls_cluster.get_endpoint(0)
    assert isinstance(
        roundtrip.Client(endpoint, credentials_directory=tls_cluster.credentials).list_jobs(), list
    )
    with pytest.raises(ssl.SSLCertVerificationError):
        roundtrip.Client(endpoint, credentials_directory=foreign_credentials).list_jobs()


def test_peer_and_etcd_ports_need_a_cluster_certificate(tls_cluster, foreign_credentials):
    api_ports = {
        urlsplit(tls_cluster.get_endpoint(index)).port for index in range(len(tls_cluster.peer_ports))
    }
    ports = {address.port for address in list_listeners(tls_cluster.directory)} - api_ports
    ports -= set(tls_cluster.peer_ports[NODE_COUNT:])
    assert len(ports) == NODE_COUNT + 3 * 2  # each etcd member has a client port and a peer port
    foreign_context = tls_cluster.create_tls_context()
    foreign_context.load_cert_chain(foreign_credentials / "node.pem", foreign_credentials / "node-key.pem")
    for port in ports:
        for context in (tls_cluster.create_tls_context(), foreign_context):
            api = ApiClient(f"https://127.0.0.1:{port}", None, context)
            with api, pytest.raises((ssl.SSLError, ConnectionError)):
                api.send_request("GET", "/version")


def test_node_with_other_credentials_cannot_join(tls_cluster, foreign_credentials):
    log_path = tls_cluster.get_data_directory(tls_cluster.add_node(foreign_credentials)) / "node.log"
    wait_until(lambda: "certificate" in log_path.read_text(), "the node reports a refused certificate")
    nodes = tls_cluster.get_client(0).run_json("cluster", "status")["nodes"]
    assert {node["id"] for node in nodes} == set(map(tls_cluster.get_address, range(NODE_COUNT)))


def test_public_address_needs_credentials(tls_cluster, program, tmp_path):
    port = tls_cluster.peer_ports[0]  # in use, so that a node that wrongly starts cannot serve
    options = ["--data-dir", tmp_path / "node", "--seeds", f"127.0.0.1:{port}", "--listen", f"0.0.0.0:{port}"]
    assert "--credentials" in program.run("node", *options, expected_exit_code=2).stderr


def test_local_cluster_listens_on_loopback_and_needs_a_token(cluster):
    listeners = list_listeners(cluster.data_directory)
    assert listeners and all(address.ip.startswith("127.") for address in listeners)
    for node in cluster.list_nodes():
        with ApiClient(node.endpoint, None) as api:
            assert api.send_request("GET", "/v1/jobs").status == 401
