"""The Python client returns what the commands print, and refuses a partial or broken stream."""

import contextlib
import http.server
import json
import threading

import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import pytest
import roundtrip

from tests.cluster.jobs import create_job_name, draw_sample_edges
from tests.harness.client import parse_csv
from tests.harness.graphs import write_edges

# Their CSV takes several record batches, and has line feeds and byte order marks at the starts of rows.
LARGE_EDGES = [(f'\ufeff"{index}\n,', "hub")[:: 1 - 2 * side] for index in range(20_000) for side in (0, 1)]


@pytest.fixture
def client(cluster):
    return roundtrip.Client(data_directory=cluster.data_directory)


def run_job(client, path, **options):
    job = client.submit_job(create_job_name(), path, **options)["job"]
    return client.wait_for_job(job, progress=False)["job"]


def check_table(table, command_result):
    header, *rows = parse_csv(command_result.stdout)
    assert table.column_names == header
    assert rows
    actual = [["" if value is None else str(value) for value in row.values()] for row in table.to_pylist()]
    assert sorted(actual) == sorted(rows)


def test_tables_have_the_rows_of_the_commands(cluster, client, tmp_path):
    job = run_job(client, write_edges(tmp_path / "edges.csv", draw_sample_edges()))
    cycles = client.read_cycles(job)
    check_table(cycles, cluster.client.run("cycles", job))
    assert cycles.schema.types[:2] == [pyarrow.int64(), pyarrow.string()]
    assert cycles["account_6"].null_count == sum(length < 6 for length in cycles["length"].to_pylist())
    check_table(client.read_components(job), cluster.client.run("components", job))
    check_table(client.read_accounts(job), cluster.client.run("accounts", job))
    account = client.read_accounts(job, top=1)["account"][0].as_py()
    check_table(
        client.read_cycles(job, accounts=[account]), cluster.client.run("cycles", job, f"--account={account}")
    )
    page = client.read_cycles(job, account=account, limit=1)
    assert client.read_cycles(job, account=account, limit=1, cursor=None).equals(page, check_metadata=True)
    with pytest.raises(roundtrip.ApiError, match="cursor requires"):
        client.read_cycles(job, limit=1, cursor=None)
    rest = client.read_cycles(job, account=account, cursor=page.schema.metadata[b"next_cursor"].decode())
    assert page.to_pylist() + rest.to_pylist() == client.read_cycles(job, account=account).to_pylist()
    assert client.find_components(job, [account, "absent"])["component"].is_null().to_pylist() == [
        False,
        True,
    ]
    with pytest.raises(roundtrip.ApiError) as failure:
        client.read_cycles(job, account="absent")
    assert failure.value.code == "unknown_account"


def test_large_table_keeps_unusual_ids(client, tmp_path):
    sources, targets = zip(*LARGE_EDGES, strict=True)
    pyarrow.parquet.write_table(pyarrow.table({"source": sources, "target": targets}), tmp_path / "a.parquet")
    job = run_job(client, tmp_path / "a.parquet", ids="exact", max_length=2)
    components = client.read_components(job)
    assert components["account"].num_chunks > 2
    assert sorted(components["account"].to_pylist()) == sorted(set(sources))
    assert sum(batch.num_rows for batch in client.stream_cycles(job)) == len(LARGE_EDGES) // 2


def test_files_from_reads_only_the_listed_files_of_a_delta_table(client, tmp_path):
    current_path = write_edges(tmp_path / "current.csv", [("a", "b"), ("b", "a")])
    write_edges(tmp_path / "removed.csv", [("a", "c"), ("c", "a")])
    (tmp_path / "_delta_log").mkdir()
    job = run_job(client, [current_path], files_from=True)
    assert client.read_cycles(job)["account_2"].to_pylist() == ["b"]


def test_transfers_of_a_series_from_a_relative_path(client, tmp_path, monkeypatch, capsys):
    (tmp_path / "[a]").mkdir()
    monkeypatch.chdir(tmp_path / "[a]")
    (tmp_path / "[a]/day.csv").write_text("id,source,target,time,amount\n007,a,b,1,1.50\n8,b,a,2,1.40\n")
    job = create_job_name()
    client.submit_job(job, "*.csv", time_ordered=True, id_column="id", series=job)
    client.wait_for_job(job)
    assert "#] 100% complete" in capsys.readouterr().err
    table = client.read_cycles(f"latest:{job}", transfers=True)
    assert table.select(["hop", "transfer_id", "amount"]).to_pydict() == {
        "hop": [1, 2],
        "transfer_id": ["007", "8"],
        "amount": ["1.50", "1.40"],
    }
    assert table.schema.metadata[b"job"] == job.encode()
    assert client.read_cycles(job, closed_since=3).column_names[0] == "length"


def test_unfinished_job_is_partial_and_its_end_is_an_error(private_cluster, tmp_path):
    client = roundtrip.Client(data_directory=private_cluster.data_directory)
    client.submit_job("waiting", "absent.csv", node_local=True, expect_files=1)
    with pytest.raises(TimeoutError):
        client.wait_for_job("waiting", timeout_seconds=0, progress=False)
    for read in (client.read_cycles, client.stream_cycles, client.read_accounts):
        with pytest.raises(roundtrip.PartialResultError):
            read("waiting")
    assert client.read_cycles("waiting", allow_partial=True).schema.metadata[b"partial"] == b"true"
    client.cancel_job("waiting")
    with pytest.raises(roundtrip.JobError, match="job waiting is cancelled"):
        client.wait_for_job("waiting", progress=False)
    client.delete_job("waiting")
    assert client.list_jobs() == []


def test_client_fails_over_to_a_node_that_it_has_discovered(private_cluster, tmp_path):
    node = private_cluster.find_coordinator()
    client = roundtrip.Client(node.endpoint, token=private_cluster.read_token())
    client.submit_job("job", write_edges(tmp_path / "edges.csv", [(1, 2), (2, 1)]), max_length=2)
    node.kill()
    client.wait_for_job("job", progress=False)
    assert client.read_cycles("job").to_pylist() == [{"length": 2, "account_1": "1", "account_2": "2"}]


@contextlib.contextmanager
def serve_bodies(get_body):
    """Yield the URL of a server that answers each request but /health with `get_body()`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = b"" if self.path == "/health" else get_body()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_stream_that_is_cut_anywhere_is_an_error_or_is_repeated(cluster, client, tmp_path):
    job = run_job(client, write_edges(tmp_path / "edges.csv", [(1, 2), (2, 1)]), max_length=2)
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        body = api.send_request("GET", f"/v1/jobs/{job}/cycles", format="arrow").body
    assert pyarrow.ipc.open_stream(body).read_all().num_rows == 1
    # Messages end at multiples of 8 bytes. The last 8 follow the end batch.
    prefixes = [body[:size] for size in range(0, len(body) - 8, 8)]
    source = pyarrow.BufferReader(body)
    message_ends = [source.tell() for _ in pyarrow.ipc.MessageReader.open_stream(source)]
    bodies = prefixes + [body[:end] + b'{"error":{"code":"corrupt"}}\n' for end in message_ends[:-1]]
    with serve_bodies(lambda: bodies.pop(0)) as url:
        proxied = roundtrip.Client([url, url], token="token")
        while bodies:
            with pytest.raises(roundtrip.UnavailableError):
                list(proxied.stream_cycles(job))
        bodies += [prefixes[-1], body]
        assert proxied.read_cycles(job).num_rows == 1


@pytest.mark.parametrize("batch_count", [0, 2])
def test_error_line_of_a_stream_is_raised_and_repeated_only_if_unavailable(batch_count):
    batch = pyarrow.record_batch({"length": [2]})
    messages = [batch.schema.serialize(), *[batch.serialize()] * batch_count]
    codes = ["unavailable", "invalid_input"]

    def format_failed_stream():
        error = {"code": codes.pop(0) if codes else "internal", "message": "the reason"}
        return b"".join(messages) + json.dumps({"error": error}).encode() + b"\n"

    with serve_bodies(format_failed_stream) as url:
        proxied = roundtrip.Client([url, url], token="token", timeout_seconds=10)
        with pytest.raises(roundtrip.ApiError, match="the reason") as failure:
            proxied.read_cycles("job")
    assert failure.value.code == "invalid_input"


def test_wait_leaves_a_node_that_falls_silent_during_a_long_poll(monkeypatch):
    monkeypatch.setattr(roundtrip.client, "LONG_POLL_TIMEOUT_SECONDS", 0.5)
    is_test_finished = threading.Event()
    states = ["running"]

    def format_status(state):
        return json.dumps({"job": "job", "job_id": "1", "state": state}).encode()

    def answer_once():
        if not states:
            is_test_finished.wait()
        return format_status(states.pop() if states else "running")

    with serve_bodies(answer_once) as silent_url, serve_bodies(lambda: format_status("complete")) as url:
        client = roundtrip.Client([silent_url, url], token="token", timeout_seconds=86400)
        try:
            assert client.wait_for_job("job", progress=False)["state"] == "complete"
        finally:
            is_test_finished.set()


def test_accounts_may_be_integers_in_any_collection(client, tmp_path):
    edges = [(1, 2), (2, 1), (2, 3), (3, 2), (3, 4), (4, 3), (1, 5), (5, 1)]
    path = write_edges(tmp_path / "edges.csv", edges)
    job = run_job(client, path, max_length=2, through_accounts={1, "4"}, excluded_accounts=range(5, 6))
    table = client.read_cycles(job)
    assert table.num_rows == 2
    assert client.read_cycles(job, accounts=table["account_2"]).num_rows == 2
    assert client.read_cycles(job, accounts=pyarrow.array([4])).num_rows == 1
    assert client.find_components(job, [1])["component_size"].to_pylist() == [4]
    for selection in ({"account": 1.0}, {"account": None}, {"accounts": [1.0]}, {"accounts": "12"}):
        with pytest.raises(TypeError):
            client.read_cycles(job, **selection)


def test_token_is_not_sent_in_clear_to_another_machine():
    with pytest.raises(ValueError, match="must use https"):
        roundtrip.Client("http://node.invalid:7001", token="token")


@pytest.mark.parametrize("is_token_in_environment", [False, True])
def test_given_token_replaces_that_of_the_data_directory(cluster, monkeypatch, is_token_in_environment):
    token = cluster.read_token("read-only")
    if is_token_in_environment:
        monkeypatch.setenv("ROUNDTRIP_DATA_DIR", str(cluster.data_directory))
        monkeypatch.setenv("ROUNDTRIP_TOKEN", token)
        client = roundtrip.Client()
    else:
        client = roundtrip.Client(data_directory=cluster.data_directory, token=token)
    client.list_jobs()
    with pytest.raises(roundtrip.ApiError) as failure:
        client.submit_job(create_job_name(), "absent.csv")
    assert failure.value.code == "forbidden"


def test_token_variable_replaces_the_token_of_the_credentials_directory(cluster, monkeypatch):
    monkeypatch.setenv("ROUNDTRIP_TOKEN", cluster.read_token("read-only"))
    client = roundtrip.Client(
        cluster.list_nodes()[-1].endpoint, credentials_directory=cluster.data_directory / "credentials"
    )
    with pytest.raises(roundtrip.ApiError) as failure:
        client.submit_job(create_job_name(), "absent.csv")
    assert failure.value.code == "forbidden"


def test_token_variable_replaces_the_token_of_the_data_directory(cluster, monkeypatch):
    monkeypatch.setenv("ROUNDTRIP_TOKEN", cluster.read_token("read-only"))
    with pytest.raises(roundtrip.ApiError) as failure:
        roundtrip.Client(data_directory=cluster.data_directory).submit_job(create_job_name(), "absent.csv")
    assert failure.value.code == "forbidden"


def test_given_endpoint_replaces_those_of_the_data_directory(cluster, monkeypatch):
    with serve_bodies(lambda: b'{"nodes": [], "jobs": [{"job": "served"}]}') as url:
        assert roundtrip.Client(url, data_directory=cluster.data_directory).list_jobs() == [{"job": "served"}]
        monkeypatch.setenv("ROUNDTRIP_DATA_DIR", str(cluster.data_directory))
        assert roundtrip.Client(url).list_jobs() == [{"job": "served"}]
