"""Exports to unusual mounts, to the directories of a node, and to faulty S3 servers."""

import base64
import contextlib
import copy
import dataclasses
import hmac
import itertools
import json
import os
import re
import subprocess
import threading
import uuid
from email.utils import formatdate
from http.client import HTTPConnection
from urllib.parse import parse_qsl, urlsplit

import psutil
import pyarrow.fs
import pytest

from tests.cluster.results.test_export_faults import (
    Destination,
    arm_client,
    check_whole_export,
    list_export_arguments,
    remount_for_node,
    start_cluster_with_job,
    wait_for_fault,
)
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.s3_proxy import start_s3_proxy
from tests.harness.s3_server import BUCKET, start_s3_server
from tests.harness.waiting import wait_until

OVERLAY_MOUNT = (
    "mount -t tmpfs none {1} && mkdir {1}/upper {1}/work && "
    "mount -t overlay -o lowerdir={0},upperdir={1}/upper,workdir={1}/work overlay {0}"
)
MOUNT_TIMEOUT_SECONDS = 20  # kMountTimeout


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def shared_proxy(s3_server, tmp_path_factory):
    with start_s3_proxy(s3_server, tmp_path_factory.mktemp("proxy")) as proxy:
        yield proxy


@pytest.fixture
def proxy(shared_proxy):
    yield shared_proxy
    shared_proxy.intercept_request = None


@pytest.fixture(scope="module")
def cluster(program, shared_proxy, tmp_path_factory):
    environment = shared_proxy.environment | {"AWS_CA_BUNDLE": str(shared_proxy.certificate_path)}
    program = dataclasses.replace(program, extra_environment=environment)
    with start_cluster_with_job(program, tmp_path_factory.mktemp("cluster"), "job") as local_cluster:
        yield local_cluster


@pytest.fixture
def prefix(s3_server):
    return Destination(f"s3://{BUCKET}/{uuid.uuid4()}", s3_server.file_system)


def list_token_options(cluster):
    """With the second, the command writes the files."""
    credentials = cluster.data_directory / "credentials"
    return [("--token-file", credentials / f"{role}-token") for role in ("operator", "read-only")]


def test_manifest_has_the_excluded_accounts_whoever_writes_it(cluster, tmp_path):
    accounts = [str(1_000_000 + index) for index in range(200)]
    (list_path := tmp_path / "excluded.txt").write_text("\n".join(accounts))
    path = write_edges(tmp_path / "edges.csv", [("1", "1"), (accounts[0], accounts[0])])
    cluster.client.submit_job("filtered", path, exclude_accounts=list_path, wait=True)
    for options in list_token_options(cluster):
        cluster.client.run("export", "filtered", tmp_path / "out", "--overwrite", *options)
        manifest = json.loads((tmp_path / "out/manifest.json").read_text())
        assert manifest["specification"]["excluded_accounts"] == accounts


@pytest.mark.parametrize("name", ["blobs/out.tmp", "spill/out", "out", "../credentials/out"])
def test_export_writes_nothing_into_the_directories_of_a_node(cluster, tmp_path, name):
    node = cluster.list_nodes()[0]
    (tmp_path / "link").symlink_to(node.data_directory)
    (tmp_path / "dangling").symlink_to(node.data_directory / name)
    for path in (node.data_directory / name, tmp_path / "link" / name, tmp_path / "dangling"):
        for options in list_token_options(cluster):
            cluster.client.run("export", "job", path, *options, expected_exit_code=2)
        with cluster.connect_api(node) as api:
            for target in ("/v1/export-claims", "/v1/jobs/job/export"):
                assert api.send_request("POST", target, {"directory": str(path)}).status == 400
        assert not path.exists()


def test_s3_overwrite_removes_only_what_an_export_wrote(cluster, prefix):
    arguments = list_export_arguments("job", prefix)
    root = prefix.location.removeprefix("s3://")
    part_name = cluster.client.run_json(*arguments)["files"][0]["path"]
    with prefix.file_system.open_output_stream(f"{root}/{part_name}.sha256") as stream:
        stream.write(b"0123")
    files = prefix.read_files()
    assert ".sha256" in cluster.client.run(*arguments, expected_exit_code=2).stderr
    assert prefix.read_files() == files
    for name in (f"{part_name}.sha256", "_SUCCESS", "manifest.json"):
        prefix.file_system.delete_file(f"{root}/{name}")
    cluster.client.run(*arguments)
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_server_that_flags_an_incomplete_page_as_the_last(cluster, proxy, prefix):
    def keep_first_key(handler, forward):
        status, body, headers = forward()
        if "list-type=2" not in handler.path:
            return status, body, headers
        return status, re.sub(rb"</Contents>.*</Contents>", b"</Contents>", body, flags=re.DOTALL), {}

    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    proxy.intercept_request = keep_first_key
    cluster.client.run(*arguments)
    check_whole_export(prefix.read_files(), ["job"])


def send_s3_request(s3_server, method, target, bucket=BUCKET):
    """Signs with AWS Signature Version 2."""
    environment, path, date = s3_server.environment, f"/{bucket}{target}", formatdate(usegmt=True)
    secret_key = environment["AWS_SECRET_ACCESS_KEY"].encode()
    signature = base64.b64encode(hmac.digest(secret_key, f"{method}\n\n\n{date}\n{path}".encode(), "sha1"))
    headers = {"Date": date, "Authorization": f"AWS {environment['AWS_ACCESS_KEY_ID']}:{signature.decode()}"}
    with contextlib.closing(HTTPConnection(urlsplit(environment["AWS_ENDPOINT_URL"]).netloc)) as connection:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        body = response.read().decode()
    assert response.status == 200, body
    return body


def list_upload_keys(s3_server, key_prefix):
    return sorted(re.findall(f"<Key>({key_prefix}[^<]*)", send_s3_request(s3_server, "GET", "/?uploads")))


def hide_uploads_by_directory(handler, forward):
    """As MinIO does, list uploads only for a whole key or without a prefix."""
    status, body, headers = forward()
    query = dict(parse_qsl(handler.path.partition("?")[2], keep_blank_values=True))
    if "uploads" not in query or not query.get("prefix", "").endswith("/"):
        return status, body, headers
    return status, re.sub(rb"<Upload>.*</Upload>", b"", body, flags=re.DOTALL), {}


def test_failed_export_aborts_its_uploads_without_a_listing_by_prefix(cluster, proxy, prefix, s3_server):
    key_prefix = prefix.location.rpartition("/")[2]
    staged_keys = []

    def deny_manifest_upload(handler, forward):
        if handler.command != "POST" or "manifest.json" not in handler.path:
            return hide_uploads_by_directory(handler, forward)
        staged_keys.extend(list_upload_keys(s3_server, f"{key_prefix}/cycles/"))
        return 403, b"<Error><Code>AccessDenied</Code></Error>", {}

    proxy.intercept_request = deny_manifest_upload
    assert cluster.client.run(*list_export_arguments("job", prefix), expected_exit_code=None).exit_code != 0
    assert staged_keys
    assert list_upload_keys(s3_server, key_prefix) == []


def test_overwrite_aborts_earlier_uploads_without_a_listing_by_prefix(cluster, proxy, prefix, s3_server):
    key_prefix = prefix.location.rpartition("/")[2]
    part_name = "cycles/part-00000.0123456789abcdef.csv"
    keys = [f"{key_prefix}/{directory}/{part_name}" for directory in ("a", "a/nested", "ab", "b")]
    for key in keys:
        send_s3_request(s3_server, "POST", f"/{key}?uploads")
    proxy.intercept_request = hide_uploads_by_directory
    cluster.client.run("export", "job", f"{prefix.location}/a", "--overwrite")
    assert list_upload_keys(s3_server, key_prefix) == keys[1:]


@pytest.mark.parametrize("lists_by_prefix", [True, False])
def test_export_keeps_uploads_without_an_export_id(cluster, proxy, prefix, s3_server, lists_by_prefix):
    key_prefix = prefix.location.rpartition("/")[2]
    keys = [f"{key_prefix}/{name}" for name in ("_IN_PROGRESS-notes.txt", "cycles/part-00000.parquet")]
    for key in keys:
        send_s3_request(s3_server, "POST", f"/{key}?uploads")
    if not lists_by_prefix:
        proxy.intercept_request = hide_uploads_by_directory
    cluster.client.run(*list_export_arguments("job", prefix))
    assert list_upload_keys(s3_server, key_prefix) == keys


def test_directory_bucket_lists_uploads_only_by_a_prefix_that_ends_with_a_slash(program, tmp_path):
    bucket, listed_prefixes = "transfers--use1-az4--x-s3", []
    session = (
        b"<CreateSessionResult><Credentials><AccessKeyId>test</AccessKeyId>"
        b"<SecretAccessKey>test</SecretAccessKey><SessionToken>test</SessionToken>"
        b"<Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></CreateSessionResult>"
    )

    def answer_as_directory_bucket(handler, forward):
        query = dict(parse_qsl(handler.path.partition("?")[2], keep_blank_values=True))
        if "session" in query:
            return 200, session, {}
        if "uploads" in query and "prefix" in query:
            listed_prefixes.append(query["prefix"])
            if not query["prefix"].endswith("/"):
                return 400, b"<Error><Code>InvalidRequest</Code></Error>", {}
        return forward()

    # A second bucket would take volumes from the shared server's.
    with start_s3_server(tmp_path) as s3_server, start_s3_proxy(s3_server, tmp_path) as proxy:
        send_s3_request(s3_server, "PUT", "/", bucket)
        proxy.intercept_request = answer_as_directory_bucket
        environment = proxy.environment | {"AWS_CA_BUNDLE": str(proxy.certificate_path)}
        program = dataclasses.replace(program, extra_environment=environment)
        with start_cluster_with_job(program, tmp_path, "job") as cluster:
            cluster.client.run("export", "job", f"s3://{bucket}/out")
        assert listed_prefixes
        assert "<Key>out/_SUCCESS</Key>" in send_s3_request(s3_server, "GET", "/", bucket)


def test_export_needs_no_permission_to_list_the_uploads_of_the_bucket(cluster, proxy, prefix):
    denied_paths = []

    def deny_bucket_listing(handler, forward):
        if handler.command == "GET" and "uploads" in handler.path and "prefix=" not in handler.path:
            denied_paths.append(handler.path)
            return 403, b"<Error><Code>AccessDenied</Code></Error>", {}
        return hide_uploads_by_directory(handler, forward)

    proxy.intercept_request = deny_bucket_listing
    cluster.client.run(*list_export_arguments("job", prefix))
    assert denied_paths
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_prefix_that_is_not_utf8_is_refused(cluster, prefix):
    location = prefix.location + os.fsdecode(b"/m\xe4rz")
    result = cluster.client.run("export", "job", location, expected_exit_code=None)
    assert (result.exit_code, "not UTF-8" in result.stderr) == (2, True)


@mark_known_symptom("the listing of uploads does not ask for URL encoding")
def test_s3_prefix_with_a_control_character_is_accepted(cluster, prefix):
    result = cluster.client.run("export", "job", f"{prefix.location}/a\x01b", expected_exit_code=None)
    check_no_symptom(result.exit_code == 2 and "claimed by another export" in result.stderr, result)
    assert result.exit_code == 0, result


def test_export_to_a_bucket_with_a_retention_period(cluster, proxy, prefix):
    checksum_headers = ("content-md5", "x-amz-checksum-", "x-amz-trailer")

    def require_checksum(handler, forward):
        if handler.command != "PUT" or any(
            name.lower().startswith(checksum_headers) for name in handler.headers
        ):
            return forward()
        return 400, b"<Error><Code>InvalidRequest</Code><Message>Object Lock</Message></Error>", {}

    proxy.intercept_request = require_checksum
    cluster.client.run(*list_export_arguments("job", prefix))
    check_whole_export(prefix.read_files(), ["job"])


def test_populated_prefix_is_refused_after_its_first_page(cluster, proxy, prefix):
    key_prefix, page_indexes = prefix.location.rpartition("/")[2], set()

    def list_foreign_objects(handler, forward):
        query = dict(parse_qsl(urlsplit(handler.path).query))
        if "list-type" not in query:
            return forward()
        page_indexes.add(index := int(query.get("continuation-token", 0)))
        page = f"<IsTruncated>{str(index < 3).lower()}</IsTruncated>"
        page += f"<NextContinuationToken>{index + 1}</NextContinuationToken>"
        page += f"<Contents><Key>{key_prefix}/data-{index}</Key></Contents>"
        return 200, f"<ListBucketResult>{page}</ListBucketResult>".encode(), {}

    proxy.intercept_request = list_foreign_objects
    assert "data-0" in cluster.client.run(*list_export_arguments("job", prefix), expected_exit_code=2).stderr
    assert page_indexes == {0}


@pytest.mark.parametrize("marker", [b"", b"<NextKeyMarker>key</NextKeyMarker>"], ids=["absent", "constant"])
def test_listing_of_uploads_whose_marker_does_not_advance_fails(cluster, proxy, prefix, marker):
    page = b"<Bucket>bucket</Bucket><IsTruncated>true</IsTruncated>" + marker
    response = b"<ListMultipartUploadsResult>%s</ListMultipartUploadsResult>" % page
    proxy.intercept_request = lambda handler, forward: (
        (200, response, {}) if handler.command == "GET" and "uploads" in handler.path else forward()
    )
    result = cluster.client.run(*list_export_arguments("job", prefix), expected_exit_code=5)
    assert "no new marker" in result.stderr


def test_interrupted_export_to_a_hung_server_frees_its_thread(cluster, proxy, prefix):
    """The node has one thread for the parts of exports and of `verify`."""
    has_arrived, is_released = threading.Event(), threading.Event()

    def hang_upload(handler, forward):
        if handler.command != "PUT" or "/part-" not in handler.path:
            return forward()
        has_arrived.set()
        is_released.wait()
        return None

    proxy.intercept_request = hang_upload
    try:
        with cluster.client.start(*list_export_arguments("job", prefix)) as command:
            wait_until(has_arrived.is_set, "the node uploads a part")
            command.terminate()
            command.wait(cluster.program.timeout_seconds)
        cluster.client.run("verify", "job")
    finally:
        is_released.set()


def test_s3_server_that_ignores_if_match_gets_no_delete_of_success(cluster, proxy, prefix):
    def delete_unconditionally(handler, forward):
        if handler.command != "DELETE" or "If-Match" not in handler.headers:
            return forward()
        with contextlib.suppress(FileNotFoundError):
            prefix.file_system.delete_file(handler.path.removeprefix("/"))
        return 204, b"", {}

    proxy.intercept_request = delete_unconditionally
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    files = prefix.read_files()
    assert "If-Match" in cluster.client.run(*arguments, expected_exit_code=2).stderr
    assert prefix.read_files() == files
    prefix.file_system.delete_file(prefix.location.removeprefix("s3://") + "/_SUCCESS")
    cluster.client.run(*arguments)
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_server_is_not_blamed_if_another_export_deletes_the_probe(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)

    def delete_first_probe(handler, forward):
        if handler.command == "DELETE" and "If-Match" in handler.headers and "_IN_PROGRESS" in handler.path:
            proxy.intercept_request = None
            prefix.file_system.delete_file(handler.path.removeprefix("/"))
        return forward()

    proxy.intercept_request = delete_first_probe
    cluster.client.run(*arguments)
    assert proxy.intercept_request is None
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_server_that_lets_a_delete_win_over_an_older_upload(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)

    def discard_first_success(handler, forward):
        response = forward()
        if handler.command == "POST" and "/_SUCCESS?uploadId" in handler.path:
            proxy.intercept_request = None
            prefix.file_system.delete_file(handler.path.removeprefix("/").partition("?")[0])
        return response

    proxy.intercept_request = discard_first_success
    cluster.client.run(*arguments)
    assert proxy.intercept_request is None
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_server_that_refuses_one_conditional_delete_of_a_part(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)

    def refuse_first_delete(handler, forward):
        if handler.command != "DELETE" or "If-Match" not in handler.headers or "/part-" not in handler.path:
            return forward()
        proxy.intercept_request = None
        return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}

    proxy.intercept_request = refuse_first_delete
    cluster.client.run(*arguments)
    assert proxy.intercept_request is None
    check_whole_export(prefix.read_files(), ["job"])


@pytest.mark.parametrize(("status", "code"), [(412, "PreconditionFailed"), (403, "AccessDenied")])
def test_s3_server_that_refuses_conditional_deletes_keeps_the_earlier_export(
    cluster, proxy, prefix, status, code
):
    def refuse_delete(handler, forward):
        if handler.command != "DELETE" or "uploadId" in handler.path:
            return forward()
        if status == 412 and "If-Match" not in handler.headers:
            return forward()
        return status, f"<Error><Code>{code}</Code></Error>".encode(), {}

    proxy.intercept_request = refuse_delete
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    files = prefix.read_files()
    cluster.client.run(*arguments, expected_exit_code=2)
    assert prefix.read_files() == files


def test_s3_overwrite_that_cannot_publish_keeps_the_earlier_parts(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    parts = {name: content for name, content in prefix.read_files().items() if "/part-" in name}

    def refuse_completion(handler, forward):
        if handler.command != "POST" or not re.search(r"/part-.*\?uploadId=", handler.path):
            return forward()
        return 403, b"<Error><Code>AccessDenied</Code></Error>", {}

    proxy.intercept_request = refuse_completion
    cluster.client.run(*arguments, expected_exit_code=2)
    assert parts and parts.items() <= prefix.read_files().items()
    proxy.intercept_request = None
    cluster.client.run(*arguments)
    check_whole_export(prefix.read_files(), ["job"])


def test_s3_server_that_refuses_one_conditional_delete_of_success(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)

    def refuse_first_delete(handler, forward):
        if handler.command != "DELETE" or not handler.path.endswith("/_SUCCESS"):
            return forward()
        proxy.intercept_request = None
        return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}

    proxy.intercept_request = refuse_first_delete
    cluster.client.run(*arguments)
    assert proxy.intercept_request is None
    check_whole_export(prefix.read_files(), ["job"])


def test_conditional_delete_is_repeated_after_a_conflict(cluster, proxy, prefix):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    conflicting_paths = set()

    def refuse_first_delete(handler, forward):
        if (
            handler.command != "DELETE"
            or "If-Match" not in handler.headers
            or handler.path in conflicting_paths
        ):
            return forward()
        conflicting_paths.add(handler.path)
        return 409, b"<Error><Code>ConditionalRequestConflict</Code></Error>", {}

    proxy.intercept_request = refuse_first_delete
    cluster.client.run(*arguments)
    assert conflicting_paths
    check_whole_export(prefix.read_files(), ["job"])


def test_delete_that_s3_executes_after_the_end_of_the_command_removes_only_success(cluster, proxy, prefix):
    """A stated limit: a delete that was sent to S3 cannot be revoked."""
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    has_arrived, is_released, is_executed = (threading.Event() for _ in range(3))

    def delay_delete(handler, forward):
        if handler.command != "DELETE" or not handler.path.endswith("/_SUCCESS"):
            return forward()
        has_arrived.set()
        is_released.wait()
        response = forward()
        is_executed.set()
        return response

    proxy.intercept_request = delay_delete
    try:
        with cluster.client.start(*arguments) as command:
            wait_until(has_arrived.is_set, "the node deletes _SUCCESS")
            command.terminate()
            command.wait(cluster.program.timeout_seconds)
        files = prefix.read_files()
    finally:
        is_released.set()
    wait_until(is_executed.is_set, "the delete is executed")
    del files["_SUCCESS"]
    assert prefix.read_files() == files
    cluster.client.run(*arguments)
    check_whole_export(prefix.read_files(), ["job"])


@pytest.mark.parametrize("name", ["_SUCCESS", "_IN_PROGRESS-", "part-", "manifest.json"])
def test_lost_response_to_the_creation_of_an_s3_upload(cluster, proxy, prefix, name):
    def drop_first_response(handler, forward):
        response = forward()
        if handler.command != "POST" or not handler.path.endswith("?uploads") or name not in handler.path:
            return response
        proxy.intercept_request = None
        return None

    proxy.intercept_request = drop_first_response
    arguments = ("export", "job", prefix.location, "--format", "csv")
    if name == "_IN_PROGRESS-":
        # The lost upload cannot be told from that of a second request with the claim.
        cluster.client.run(*arguments, expected_exit_code=5)
    cluster.client.run(*arguments)
    assert proxy.intercept_request is None
    check_whole_export(prefix.read_files(), ["job"])


@pytest.mark.parametrize(
    ("method", "pattern"),
    [
        ("GET", "list-type=2"),
        ("GET", r"manifest\.json$"),
        ("PUT", "uploadId="),
        ("POST", r"manifest\.json\?uploadId="),
        ("POST", r"_SUCCESS\?uploadId="),
    ],
)
def test_s3_response_without_a_result_confirms_nothing(cluster, proxy, prefix, method, pattern):
    arguments = list_export_arguments("job", prefix)
    cluster.client.run(*arguments)
    is_dropped = itertools.cycle((True, False))
    dropped_paths = []

    def drop_every_second_result(handler, forward):
        if handler.command != method or not re.search(pattern, handler.path) or not next(is_dropped):
            return forward()
        dropped_paths.append(handler.path)
        return 200, b"", {}

    proxy.intercept_request = drop_every_second_result
    manifest = cluster.client.run_json(*arguments)
    check_whole_export(files := prefix.read_files(), ["job"])
    assert dropped_paths and json.loads(files["manifest.json"]) == manifest


def test_gateway_page_confirms_no_abort_of_an_upload(cluster, proxy, prefix, s3_server):
    key_prefix, answered_paths = prefix.location.rpartition("/")[2], set()
    send_s3_request(s3_server, "POST", f"/{key_prefix}/_SUCCESS?uploads")

    def replace_first_abort(handler, forward):
        if handler.command != "DELETE" or "uploadId" not in handler.path or handler.path in answered_paths:
            return forward()
        answered_paths.add(handler.path)
        return 200, b"<html><body>Maintenance</body></html>", {}

    proxy.intercept_request = replace_first_abort
    cluster.client.run(*list_export_arguments("job", prefix))
    assert list_upload_keys(s3_server, key_prefix) == []


def test_s3_error_without_an_xml_element_is_retried(cluster, proxy, prefix):
    """The first request of each method and set of query parameters fails."""
    failed_operations, nodes = set(), cluster.list_nodes()

    def fail_first_request(handler, forward):
        parameters = dict(parse_qsl(urlsplit(handler.path).query, keep_blank_values=True))
        if (operation := (handler.command, *sorted(parameters))) in failed_operations:
            return forward()
        failed_operations.add(operation)
        return 503, b'<?xml version="1.0"?>', {}

    proxy.intercept_request = fail_first_request
    cluster.client.run(*list_export_arguments("job", prefix))
    check_whole_export(prefix.read_files(), ["job"])
    assert {operation[0] for operation in failed_operations} >= {"GET", "PUT", "POST"}
    assert all(node.is_running() for node in nodes)


def test_s3_prefix_with_empty_or_relative_segments(cluster, prefix):
    cluster.client.run("export", "job", f"{prefix.location}/../other", expected_exit_code=2)
    cluster.client.run("export", "job", f"{prefix.location}//nightly", "--format", "csv")
    check_whole_export(Destination(f"{prefix.location}/nightly", prefix.file_system).read_files(), ["job"])


def require_mount(mount_command):
    if subprocess.run(["unshare", "--mount", "sh", "-c", mount_command], check=False).returncode != 0:
        pytest.skip("this user cannot mount in a new namespace")


def test_node_that_writes_to_a_private_overlay(program, tmp_path):
    directories = [tmp_path / "results", tmp_path / "layer"]
    for directory in directories:
        directory.mkdir()
    require_mount(mount_command := OVERLAY_MOUNT.format(*directories))
    with start_cluster_with_job(program, tmp_path, "job", nodes=4) as cluster:
        remount_for_node(cluster, cluster.list_workers()[0], mount_command)
        for node in cluster.list_nodes():
            destination = Destination(str(directories[0] / str(node.pid)), pyarrow.fs.LocalFileSystem())
            for _ in range(2):
                manifest = cluster.get_node_client(node).run_json(*list_export_arguments("job", destination))
                files = destination.read_files()
                assert files.keys() == {
                    "_SUCCESS",
                    "manifest.json",
                    *(file["path"] for file in manifest["files"]),
                }
                assert json.loads(files["manifest.json"]) == manifest


@contextlib.contextmanager
def hang_mount(pid, directory):
    """Cover `directory`, in the mount namespace of the process `pid`, with a FUSE mount without a server."""
    script = 'exec 9<>/dev/fuse && mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung "$0"'
    command = [
        "nsenter",
        "--mount",
        f"--target={pid}",
        "sh",
        "-c",
        f"{script} && echo && exec cat",
        directory,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if not process.stdout.readline():
            pytest.skip("this user cannot mount a FUSE file system")
        yield


@pytest.mark.parametrize("point", ["before_the_export", "before_part_open"])
def test_node_with_a_hung_mount_is_left_out_and_still_serves_readers(program, tmp_path, point):
    require_mount("true")
    (result_directory := tmp_path / "results").mkdir()
    destination = Destination(str(result_directory / "out"), pyarrow.fs.LocalFileSystem())
    with (
        start_cluster_with_job(program, tmp_path, "job", nodes=4) as cluster,
        contextlib.ExitStack() as stack,
    ):
        # Enough cycles for a part on every node.
        edges = [(str(source), str(target)) for source in range(40) for target in range(40)]
        inputs = [str(write_edges(tmp_path / "dense.csv", edges))]
        with cluster.connect_api(cluster.find_coordinator()) as api:
            api.send_request("PUT", "/v1/jobs/dense", {"inputs": inputs, "max_length": 5, "ranges": 40})
        cluster.client.wait_for_job("dense")
        armed_cluster = copy.copy(cluster)
        armed_cluster.program = arm_client(cluster.client, "pause", point).program
        remount_for_node(armed_cluster, cluster.list_workers()[0], "true")
        worker = wait_until(cluster.list_workers, "the worker is up")[0]
        client = cluster.get_node_client(cluster.find_coordinator())
        if point == "before_the_export":
            stack.enter_context(hang_mount(worker.pid, result_directory))
        with client.start("export", "dense", destination.location) as command:
            if point == "before_part_open":
                wait_for_fault(psutil.Process(worker.pid), "pause")
                stack.enter_context(hang_mount(worker.pid, result_directory))
                psutil.Process(worker.pid).resume()
            _, stderr = command.communicate(timeout=program.timeout_seconds)
        assert command.returncode == 0 and (result_directory / "out/_SUCCESS").exists(), stderr
        for arguments in (("cycles", "job", "--account", "job", "--reachable-only"), ("verify", "dense")):
            cluster.get_node_client(worker).run(*arguments)


def test_export_ends_if_the_mount_hangs_in_its_commit(program, tmp_path):
    require_mount("true")
    (result_directory := tmp_path / "results").mkdir()
    with start_cluster_with_job(program, tmp_path, "job") as cluster:
        armed_cluster = copy.copy(cluster)
        armed_cluster.program = arm_client(cluster.client, "pause", "before_manifest").program
        remount_for_node(armed_cluster, cluster.list_nodes()[0], "true")
        [node] = cluster.list_nodes()
        with cluster.client.start("export", "job", result_directory / "out") as command:
            wait_for_fault(psutil.Process(node.pid), "pause")
            with hang_mount(node.pid, result_directory):
                psutil.Process(node.pid).resume()
                _, stderr = command.communicate(timeout=program.timeout_seconds)
        assert command.returncode == 5 and "hangs on the node" in stderr, stderr
        assert not (result_directory / "out/_SUCCESS").exists()


@mark_known_symptom("the command's revocation of the claim hangs too")
def test_export_ends_if_the_mount_of_the_command_hangs_too(program, tmp_path):
    require_mount("true")
    (result_directory := tmp_path / "results").mkdir()
    with start_cluster_with_job(program, tmp_path, "job") as cluster:
        armed_cluster = copy.copy(cluster)
        armed_cluster.program = arm_client(cluster.client, "pause", "before_manifest").program
        remount_for_node(armed_cluster, cluster.list_nodes()[0], "true")
        [node] = cluster.list_nodes()
        arguments = cluster.client.get_command("export", "job", result_directory / "out")
        with subprocess.Popen(
            ["nsenter", "--mount", f"--target={node.pid}", *arguments], env=program.get_environment()
        ) as command:
            try:
                wait_for_fault(psutil.Process(node.pid), "pause")
                with hang_mount(node.pid, result_directory):
                    psutil.Process(node.pid).resume()
                    # One timeout for the node, and one for the command.
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        command.wait(timeout=2 * MOUNT_TIMEOUT_SECONDS + 5)
                    exit_code = command.poll()
            finally:
                command.kill()
    check_no_symptom(exit_code is None, "the command still runs")
    assert exit_code == 5
