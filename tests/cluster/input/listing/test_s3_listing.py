"""S3 input on a server that is slow, fails, pages unusually, or changes its objects."""

import dataclasses
import gzip
import io
import itertools
import os
import signal
import threading
import time

import pyarrow
import pyarrow.parquet
import pytest

from tests.cluster.input.delivery.test_checksum_files import (
    LAST_ROW,
    LONG_HEADER,
    MISMATCH,
    encode_checksums,
    format_part,
)
from tests.cluster.jobs import JobRunner
from tests.harness.cluster import LocalCluster
from tests.harness.s3_mock import CUT_RESPONSE, LIST_OPERATION, start_s3_mock
from tests.harness.waiting import wait_until

PREFIX = "s3://transfers/in"
PATH_ROWS, CYCLE_ROWS = b"source,target\n1,2\n2,3\n", b"source,target\n1,2\n2,1\n"
# Longer than a call to the coordinator, or a short command of it, may take.
LONG_DELAY_SECONDS = 12


@pytest.fixture
def server():
    with start_s3_mock() as server:
        yield server


@pytest.fixture
def cluster(program, server, tmp_path):
    program = dataclasses.replace(program, extra_environment=server.environment)
    with LocalCluster(program, tmp_path / "cluster", nodes=3, threads=1) as cluster:
        yield cluster


@pytest.fixture
def jobs(cluster, tmp_path):
    return JobRunner(cluster.client, tmp_path)


def count_log_events(cluster, text):
    return sum(path.read_text().count(text) for path in cluster.data_directory.glob("*/node.log"))


def has_committed_ingest(cluster):
    return count_log_events(cluster, "job_checkpoint job=night phase=scc") > 0


def format_large_object(account):
    """It has one self-transfer, and fills a read task."""
    rows = f"source,target,memo\n{account},{account},m\n" + f"7,8,{'m' * 1000}\n" * 3000
    return gzip.compress(rows.encode(), compresslevel=0, mtime=0)


def test_truncated_part_beside_its_checksum_file_is_refused(jobs, server):
    """The checksum file has two chunks of 512 bytes."""
    server.objects = {"in/.a.csv.crc": encode_checksums(CYCLE_ROWS + b"2,1\n" * 150), "in/_SUCCESS": b""}
    for path in (PREFIX, f"{PREFIX}/a.csv", f"{PREFIX}/*.csv"):
        server.objects["in/a.csv"] = CYCLE_ROWS
        assert "does not match its checksum file" in jobs.expect_rejection(path)
        server.objects["in/a.csv"] += b"2,1\n" * 150
        assert jobs.run_job(path)["cycle_count"] == 1


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "renamed.csv", "renamed.csv.gz"])
def test_part_truncated_in_its_last_chunk_is_refused(jobs, server, name):
    encode = gzip.compress if name.endswith(".gz") else bytes
    server.objects = {"in/.a.csv.crc": encode_checksums(format_part())}
    for path in (PREFIX, f"{PREFIX}/{name}", f"{PREFIX}/*{name[-5:]}"):
        server.objects[f"in/{name}"] = encode(format_part())
        assert jobs.run_job(path)["cycle_count"] == 1
        server.objects[f"in/{name}"] = encode(format_part().removesuffix(LAST_ROW))
        assert "checksum file .a.csv.crc" in jobs.expect_rejection(path)


def test_last_chunk_of_a_split_part_is_compared_once(jobs, server):
    content, requested_keys = format_part(b"m" * 100, row_count=100_000), []
    server.objects = {"in/.a.csv.crc": encode_checksums(content), "in/a.csv": content}
    server.on_request = lambda operation, key: requested_keys.append(key)
    assert jobs.run_job(PREFIX)["cycle_count"] == 1
    # A comparison takes four requests. A task may run twice, but the three nodes make six listings.
    assert requested_keys.count("in/.a.csv.crc") < 18
    server.objects["in/a.csv"] = content.removesuffix(LAST_ROW)
    assert MISMATCH in jobs.expect_rejection(PREFIX)


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_checksum_file_may_be_unreadable(jobs, server, name):
    content = gzip.compress(format_part()) if name.endswith(".gz") else format_part()
    server.objects = {"in/.a.csv.crc": encode_checksums(format_part()), f"in/{name}": content}
    server.on_request = lambda operation, key: 403 if key.endswith(".a.csv.crc") else None
    for path in (PREFIX, f"{PREFIX}/{name}"):
        assert jobs.run_job(path)["cycle_count"] == 1


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_checksum_file_may_be_archived(jobs, server, name):
    content = gzip.compress(format_part()) if name.endswith(".gz") else format_part()
    server.objects = {"in/.a.csv.crc": encode_checksums(format_part()), f"in/{name}": content}
    server.on_request = lambda operation, key: 403 if operation == "GET" and key.endswith(".crc") else None
    assert jobs.run_job(PREFIX)["cycle_count"] == 1


def test_renamed_parts_with_one_first_chunk_share_a_search(jobs, server):
    """The parts exceed the 64 MiB that a listing decompresses, and their names have the reverse order."""
    part_count, requests = 80, []
    server.objects = {}
    for index in range(part_count):
        content = format_part(b"m" * 1017 + b"%02d" % index, LONG_HEADER, row_count=2048)
        server.objects[f"in/.part-{index:02}.csv.crc"] = encode_checksums(content)
        server.objects[f"in/tx-{part_count - index:02}.csv.gz"] = gzip.compress(content, compresslevel=1)
    server.on_request = lambda operation, key: requests.append((operation, key))
    assert jobs.run_job(PREFIX)["cycle_count"] == 1
    assert 0 < requests.count((LIST_OPERATION, "in/")) < part_count


def test_file_in_transit_below_an_empty_name_is_refused(jobs, server):
    server.objects = {"in//a.csv.part": CYCLE_ROWS}
    assert "still being written" in jobs.expect_rejection(f"{PREFIX}/*/*.part")


def test_empty_page_hides_no_directory(jobs, server):
    server.objects = {
        "in/day=1/x/a.csv": b"source,target\n1,2\n",
        "in/day=2/x/a.csv": b"source,target\n2,1\n",
    }
    server.empty_page_prefixes = {"in/", "in/day=2/", "in/day=2/x/"}
    for pattern in ("", "/", "/day=*/x", "/day=*/*/*.csv", "/**/a.csv"):
        assert jobs.run_job(PREFIX + pattern)["cycle_count"] == 1, pattern


@pytest.mark.parametrize("marker", ["_delta_log", "_temporary"])
def test_empty_page_hides_no_marker(jobs, server, marker):
    server.objects = {f"in/{marker}/0.json": b"{}", "in/day=1/a.csv": CYCLE_ROWS}
    server.empty_page_prefixes = {f"in/{marker}/"}
    for pattern in ("/day=1", "/*/*.csv", "/day=1/a.csv"):
        assert marker in jobs.expect_rejection(PREFIX + pattern), pattern


def test_key_with_an_empty_component_is_read(jobs, server):
    server.objects = {"in/a.csv": b"source,target\n1,2\n", "in//a.csv": b"source,target\n2,1\n"}
    for patterns in ([""], ["/*"], ["/**/*.csv"], ["/a.csv", "//a.csv"]):
        assert jobs.run_job(*(PREFIX + pattern for pattern in patterns))["cycle_count"] == 1, patterns


def test_bucket_name_cannot_select_another_server(jobs, server):
    server.objects = {"in/a.csv": CYCLE_ROWS}
    job = jobs.run_job(PREFIX)["job"]
    with start_s3_mock() as other_server:
        location = f"s3://transfers?scheme=http&endpoint_override=127.0.0.1:{other_server.server_port}/in"
        message = jobs.expect_rejection(location)
        assert other_server.request_count == 0 and "bucket name" in message
        assert "bucket name" in jobs.client.run("export", job, location, expected_exit_code=2).stderr
        assert other_server.request_count == 0


@pytest.mark.parametrize("cut_operation", [LIST_OPERATION, "HEAD", "GET"])
def test_response_that_ends_in_its_header_is_repeated(jobs, server, cut_operation):
    """Two of three responses for a key are cut."""
    counters = {}

    def cut_response(operation, key):
        if operation != cut_operation or not key.startswith("in/x/"):
            return None
        return CUT_RESPONSE if next(counters.setdefault(key, itertools.count())) % 3 < 2 else None

    server.objects = {
        "in/a.csv": b"source,target\n1,2\n",
        "in/x/b.csv": b"source,target\n" + b"7,8\n" * 10_000 + b"2,1\n",
    }
    server.on_request = cut_response
    assert jobs.run_job(PREFIX)["cycle_count"] == 1


def test_nodes_stop_while_the_server_hangs(cluster, server):
    is_hanging, is_released = threading.Event(), threading.Event()

    def hang(operation, key):
        is_hanging.set()
        is_released.wait()

    server.on_request, nodes = hang, cluster.list_nodes()
    try:
        cluster.client.submit_job("night", PREFIX)
        wait_until(is_hanging.is_set, "a request arrives")
        for node in nodes:
            os.kill(node.pid, signal.SIGTERM)
        wait_until(lambda: not any(node.is_running() for node in nodes), "the nodes exit")
    finally:
        is_released.set()


def test_slow_read_completes(jobs, server):
    server.objects = {"in/a.csv": CYCLE_ROWS}
    server.on_request = lambda operation, key: time.sleep(6 if operation == "GET" else 0)
    assert jobs.run_job(PREFIX)["cycle_count"] == 1


@pytest.mark.parametrize("path", [PREFIX, f"{PREFIX}/a.csv"])
@pytest.mark.parametrize("listed_etag_suffix", ["", "-1"])
def test_resubmission_detects_a_replacement_within_one_second(jobs, server, path, listed_etag_suffix):
    server.objects, server.listed_etag_suffix = {"in/a.csv": PATH_ROWS}, listed_etag_suffix
    status = jobs.run_job(path)
    assert jobs.client.submit_job(status["job"], path)["job_id"] == status["job_id"]
    server.objects["in/a.csv"] = CYCLE_ROWS
    assert "in/a.csv" in jobs.client.run("submit", path, "--job", status["job"], expected_exit_code=2).stderr


def test_resubmission_waits_for_a_long_listing(jobs, server):
    server.objects = {"in/a.csv": CYCLE_ROWS}
    status = jobs.run_job(f"{PREFIX}/a.csv")
    server.on_request = lambda operation, key: time.sleep(
        2 * LONG_DELAY_SECONDS if operation == "HEAD" else 0
    )
    assert jobs.client.submit_job(status["job"], f"{PREFIX}/a.csv")["job_id"] == status["job_id"]


def test_last_check_waits_for_a_slow_server(cluster, server):
    def replace_after_ingest(operation, key):
        if has_committed_ingest(cluster):
            time.sleep(LONG_DELAY_SECONDS)
            server.objects[key] = CYCLE_ROWS

    server.objects, server.on_request = {"in/a.csv": PATH_ROWS}, replace_after_ingest
    result = cluster.client.run("submit", PREFIX, "--job", "night", "--wait", expected_exit_code=2)
    assert "in/a.csv" in result.stderr


def test_last_check_stalls_while_the_server_fails(cluster, server):
    server.objects = {"in/a.csv": CYCLE_ROWS}
    server.on_request = lambda operation, key: 503 if has_committed_ingest(cluster) else None
    cluster.client.submit_job("night", PREFIX)

    def is_check_stalled():
        status = cluster.client.get_status("night")
        assert status["state"] not in ("complete", "failed"), status
        return "check that the input has not changed" in (status["reason"] or "")

    wait_until(is_check_stalled, "the last check stalls")
    server.objects, server.on_request = {}, lambda operation, key: None
    assert cluster.client.wait_for_job("night")["cycle_count"] == 1


def test_objects_that_move_during_the_listing_are_read_once(jobs, server):
    def move_object(operation, key):
        if (operation, key) == (LIST_OPERATION, "in/y/") and "in/y/b.csv" in server.objects:
            server.objects["in/x/b.csv"] = server.objects.pop("in/y/b.csv")

    server.objects = {"in/x/a.csv": b"source,target\n1,2\n", "in/y/b.csv": b"source,target\n2,1\n"}
    server.on_request = move_object
    assert jobs.run_job(PREFIX)["cycle_count"] == 1


def test_verification_on_another_node_hides_no_replacement(cluster, server):
    """Both objects are replaced between their reads, and the first reader hangs in its verification."""
    first_key, second_key = "in/a.csv.gz", "in/b.csv.gz"
    server.objects = {first_key: format_large_object(11), second_key: format_large_object(21)}
    first_request_times, is_replaced = [], threading.Event()
    first_verification, second_verification = threading.Lock(), threading.Event()

    def handle_request(operation, key):
        if key == first_key:
            first_request_times.append(time.monotonic())
            if is_replaced.is_set() and first_verification.acquire(blocking=False):
                second_verification.wait(LONG_DELAY_SECONDS)
            elif is_replaced.is_set():
                second_verification.set()
        elif (operation, key) == ("GET", second_key) and not is_replaced.is_set():
            wait_until(
                lambda: first_request_times and time.monotonic() > first_request_times[-1] + 1,
                "the first object is read",
            )
            server.objects = {first_key: format_large_object(12), second_key: format_large_object(22)}
            is_replaced.set()

    server.on_request = handle_request
    cluster.client.submit_job("night", PREFIX, wait=True)
    assert cluster.client.read_answer("night").cycles == [("12",), ("22",)]


def test_input_that_keeps_changing_is_bad_input(cluster, server):
    def replace_before_each_verification(operation, key):
        account = 10 + count_log_events(cluster, "stage=ingest.verify")
        server.objects = dict.fromkeys(["in/a.csv.gz", "in/b.csv.gz"], format_large_object(account))

    server.on_request = replace_before_each_verification
    result = cluster.client.run("submit", PREFIX, "--job", "night", "--wait", expected_exit_code=2)
    assert "csv.gz" in result.stderr


def test_version_that_exists_only_during_one_read_is_not_mixed_in(jobs, server):
    """The head of the first version forms a cycle with the tail of the second, which one read gets."""
    filler = b"7,8\n" * 2_500_000
    first, second = (
        b"source,target\n%s\n%s%s\n" % (head, filler, tail)
        for head, tail in ((b"1,2", b"2,3"), (b"1,4", b"2,1"))
    )
    replaced_ranges = []

    def replace_content(key, first_byte, last_byte):
        if last_byte + 1 < len(first) or last_byte - first_byte < 100_000 or replaced_ranges:
            return None
        replaced_ranges.append((first_byte, last_byte))
        return second

    server.objects, server.replace_content = {"in/a.csv": first}, replace_content
    assert jobs.run_job(PREFIX)["cycle_count"] == 0 and replaced_ranges


@pytest.mark.parametrize("could_list", [False, True])
def test_refusal_after_ingest_is_a_deletion_only_without_the_permission_to_list(cluster, server, could_list):
    def refuse_request(operation, key):
        return (
            403 if has_committed_ingest(cluster) or (operation == LIST_OPERATION and not could_list) else None
        )

    server.objects, server.on_request = {"in/a.csv": CYCLE_ROWS}, refuse_request
    cluster.client.submit_job("night", f"{PREFIX}/a.csv")

    def get_settled_state():
        state = cluster.client.get_status("night")["state"]
        return state if state in ("complete", "failed", "stalled") else None

    assert wait_until(get_settled_state, "the job ends or stalls") == (
        "stalled" if could_list else "complete"
    )


def test_missing_bucket_on_a_later_page_does_not_shorten_the_listing(jobs, server):
    server.objects = {"in/a.csv": PATH_ROWS, "in/day/b.csv": CYCLE_ROWS}
    server.empty_page_prefixes, server.error_code = {"in/day/"}, "NoSuchBucket"
    server.later_page_status = 404
    assert "NoSuchBucket" in jobs.expect_rejection(PREFIX)


def test_missing_bucket_in_a_subdirectory_does_not_shorten_the_listing(jobs, server):
    server.objects = {"in/a.csv": PATH_ROWS, "in/day/b.csv": CYCLE_ROWS}
    server.error_code = "NoSuchBucket"
    server.on_request = lambda operation, key: (
        404 if (operation, key) == (LIST_OPERATION, "in/day/") else None
    )
    assert "NoSuchBucket" in jobs.expect_rejection(PREFIX)


def test_wide_footer_is_not_fetched_once_per_column(jobs, server):
    sources = list(range(40))
    columns = {"src": sources, "dst": [source ^ 1 for source in sources]}
    columns |= {f"attribute_{index}": ["EUR"] * len(sources) for index in range(150)}
    pyarrow.parquet.write_table(pyarrow.table(columns), output := io.BytesIO(), row_group_size=1)
    server.objects["in/dt=2026-01-05/part.parquet"] = output.getvalue()
    assert jobs.run_job(PREFIX, "--time-column", "dt", since="2026-01-05")["edge_count"] == 40
    control_request_count, server.request_count = server.request_count, 0
    assert jobs.run_job(PREFIX, since="2026-01-05")["edge_count"] == 40
    assert server.request_count < 2 * control_request_count


def test_parquet_summary_is_checked_in_few_requests(jobs, server):
    sources = list(range(400))
    columns = {"src": sources, "dst": [source ^ 1 for source in sources]}
    table, footers = pyarrow.table(columns | {f"attribute_{index}": sources for index in range(150)}), []
    pyarrow.parquet.write_table(table, part := io.BytesIO(), row_group_size=1, metadata_collector=footers)
    footers[0].set_file_path("missing.parquet")
    pyarrow.parquet.write_metadata(table.schema, summary := io.BytesIO(), footers)
    server.objects["in/_metadata"] = summary.getvalue()
    server.objects["in/stale.parquet"] = part.getvalue()
    assert "_metadata does not list the file" in jobs.expect_rejection(PREFIX)
    # Reading the two footers in parts of 128 KiB would take about 100 requests on each of the three nodes.
    assert server.request_count < 100


@pytest.mark.parametrize("options", [{}, {"time_column": "dt"}], ids=["default", "named_key"])
def test_object_of_an_excluded_day_may_change_throughout_the_job(jobs, server, options):
    growing_key = "in/dt=2026-01-07/a.csv"
    server.objects = {"in/dt=2026-01-06/a.csv": CYCLE_ROWS, growing_key: PATH_ROWS}

    def append_row(operation, key):
        # An object that changes during a read would only repeat that read.
        if operation == LIST_OPERATION or key == "in/dt=2026-01-06/a.csv":
            server.objects[growing_key] += b"3,4\n"

    server.on_request = append_row
    assert jobs.run_job(PREFIX, since="2026-01-06", until="2026-01-07", **options)["edge_count"] == 2
