"""Pauses and kills an export at each crash point, replaces it, and checks that it changes nothing later.

The two exports run on separate clusters, so that the successor does not wait for a timeout.
"""

import contextlib
import dataclasses
import itertools
import json
import random
import re
import signal
import subprocess
import uuid
from functools import partial

import psutil
import pyarrow.fs
import pytest

from tests.harness.api import Response
from tests.harness.client import parse_csv
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom
from tests.harness.processes import is_running
from tests.harness.program import REPOSITORY_ROOT
from tests.harness.recording_proxy import forward_request, run_recording_proxy, start_request
from tests.harness.s3_server import BUCKET, start_s3_server
from tests.harness.waiting import wait_until

# Hit by the command for a path, and by the node for S3.
CLAIM_POINTS = ["before_claim", "after_claim"]
# Hit by the process that writes the files.
WRITER_POINTS = [
    *("before_takeover", "before_revocation", "before_removal", "before_removal:2", "before_removal:3"),
    *("before_part_open", "before_part_finish", "after_parts", "before_publication", "before_publication:2"),
    *("before_manifest", "before_success", "before_release", "during_revocation"),
]
POINTS_AFTER_COMMIT = ("before_release", "during_revocation")
NODE_POINTS = {
    "path": ["before_adoption", *WRITER_POINTS],
    "s3": [*CLAIM_POINTS, "before_adoption", *WRITER_POINTS, "before_commit_record"],
}
COMMAND_POINTS = [*CLAIM_POINTS, "before_token", *WRITER_POINTS]
VARIABLES_BY_FAULT = {"pause": "ROUNDTRIP_PAUSE_POINT", "kill": "ROUNDTRIP_CRASH_POINT"}


@dataclasses.dataclass(frozen=True)
class Destination:
    location: str
    file_system: pyarrow.fs.FileSystem

    def read_files(self, is_visible_only=False):
        root = self.location.removeprefix("s3://")
        entries = self.file_system.get_file_info(pyarrow.fs.FileSelector(root, True, recursive=True))
        return {
            entry.path.removeprefix(f"{root}/"): self.file_system.open_input_stream(entry.path).read()
            for entry in entries
            if entry.is_file and not (is_visible_only and "_IN_PROGRESS-" in entry.path)
        }


def check_whole_export(files, expected_jobs):
    """The job with the name N has the one cycle (N)."""
    manifest = json.loads(files["manifest.json"])
    assert manifest["job"] in expected_jobs
    assert files.keys() == {"_SUCCESS", "manifest.json", *(file["path"] for file in manifest["files"])}
    assert len(manifest["files"]) == 2
    for file in manifest["files"]:
        _, row = parse_csv(files[file["path"]].decode())
        assert row[1] == manifest["job"]


def list_export_arguments(job, destination):
    return "export", job, destination.location, "--format", "csv", "--overwrite"


def arm_client(client, fault, point):
    environment = {**client.program.extra_environment, VARIABLES_BY_FAULT[fault]: f"export.{point}"}
    program = dataclasses.replace(client.program, extra_environment=environment)
    return dataclasses.replace(client, program=program)


def wait_for_fault(process, fault):
    wait_until(
        lambda: process.status() == psutil.STATUS_STOPPED if fault == "pause" else not is_running(process),
        f"process {process.pid} hits its {fault} point",
    )


@contextlib.contextmanager
def start_cluster_with_job(program, directory, job, nodes=1):
    with LocalCluster(program, directory / "cluster", nodes=nodes, threads=1) as cluster:
        cluster.client.submit_job(job, write_edges(directory / "edges.csv", [(job, job)]), wait=True)
        yield cluster


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with start_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def clusters(program, s3_server, tmp_path_factory):
    """Two clusters of one node, by the name of their job."""
    program = dataclasses.replace(program, extra_environment=s3_server.environment)
    with contextlib.ExitStack() as stack:
        yield {
            job: stack.enter_context(start_cluster_with_job(program, tmp_path_factory.mktemp(job), job))
            for job in ("stale", "fresh")
        }


@pytest.fixture
def destination(store, s3_server, clusters, tmp_path):
    """Holds an export with the successor's rows, so that no ETag of a part tells the two apart."""
    if store == "s3":
        destination = Destination(f"s3://{BUCKET}/{uuid.uuid4()}", s3_server.file_system)
    else:
        destination = Destination(str(tmp_path / "out"), pyarrow.fs.LocalFileSystem())
    clusters["fresh"].client.run(*list_export_arguments("fresh", destination))
    return destination


@pytest.mark.parametrize(("store", "role"), [("s3", "operator"), ("path", "operator"), ("path", "read-only")])
def test_partial_result_replaces_no_complete_export(clusters, destination, tmp_path, role):
    """With the read-only token, the command writes the files."""
    cluster, job = clusters["fresh"], f"failed-{uuid.uuid4().hex}"
    cluster.client.run("submit", tmp_path / "absent", "--job", job, "--wait", expected_exit_code=2)
    token_path = cluster.data_directory / "credentials" / f"{role}-token"
    command = [*list_export_arguments(job, destination), "--token-file", token_path]
    files = destination.read_files()
    assert "holds a complete export" in cluster.client.run(*command, expected_exit_code=2).stderr
    with cluster.connect_api(cluster.list_nodes()[0]) as api:
        body = {"directory": destination.location, "overwrite": True}
        body |= api.send_request("POST", "/v1/export-claims", body).parse_json()
        assert api.send_request("POST", f"/v1/jobs/{job}/export", body).status == 409
    assert destination.read_files() == files

    destination.file_system.delete_file(f"{destination.location.removeprefix('s3://')}/_SUCCESS")
    cluster.client.run(*command, expected_exit_code=3)
    assert json.loads(destination.read_files()["manifest.json"])["job"] == job


def check_supersession(command, process, fault, point, successor_client, destination):
    """`process` hits `point` in the export that `command` runs."""
    try:
        wait_for_fault(process, fault)
        if "_SUCCESS" in (files := destination.read_files(is_visible_only=True)):
            check_whole_export(files, ["stale", "fresh"])
        successor_client.run(*list_export_arguments("fresh", destination))
        successor_files = destination.read_files()
        check_whole_export(successor_files, ["fresh"])
    finally:
        if fault == "pause":
            process.resume()
    _, stderr = command.communicate(timeout=successor_client.program.timeout_seconds)
    if fault == "pause" and point == "before_claim":
        # It claims the destination after the other export has ended, and so is the later of the two.
        assert command.returncode == 0, stderr
        check_whole_export(destination.read_files(), ["stale"])
        return
    assert destination.read_files() == successor_files
    assert (command.returncode == 0) == (fault == "pause" and point in POINTS_AFTER_COMMIT), stderr


def restart_node(cluster, fault, point):
    cluster.stop()
    arm_client(cluster.client, fault, point).run("cluster", "start")
    return psutil.Process(cluster.list_nodes()[0].pid)


def test_every_crash_point_is_covered():
    sources = "".join(path.read_text() for path in (REPOSITORY_ROOT / "src").rglob("*.cc"))
    covered_points = {point.partition(":")[0] for point in COMMAND_POINTS + NODE_POINTS["s3"]}
    assert set(re.findall(r'hit_crash_point\("export\.(\w+)"', sources)) == covered_points


def list_node_cases():
    """A case restarts a node, so those that test_superseded_command or a pause covers too are `extended`."""
    for fault, (store, points) in itertools.product(VARIABLES_BY_FAULT, NODE_POINTS.items()):
        for point in points:
            is_default = point == "before_manifest" or (
                fault == "pause"
                and (store == "s3" or point in ("before_adoption", "before_part_open", "before_success"))
            )
            yield pytest.param(store, point, fault, marks=[] if is_default else [pytest.mark.extended])


@pytest.mark.parametrize(("store", "point", "fault"), list(list_node_cases()))
def test_superseded_node(clusters, destination, fault, point):
    node_process = restart_node(clusters["stale"], fault, point)
    with clusters["stale"].client.start(*list_export_arguments("stale", destination)) as command:
        check_supersession(command, node_process, fault, point, clusters["fresh"].client, destination)


@pytest.mark.parametrize("fault", VARIABLES_BY_FAULT)
@pytest.mark.parametrize("point", COMMAND_POINTS)
@pytest.mark.parametrize("store", ["path"])
def test_superseded_command(clusters, destination, fault, point):
    clusters["stale"].start()
    # With the read-only token, the command writes the files itself.
    token_path = clusters["stale"].data_directory / "credentials/read-only-token"
    client = arm_client(clusters["stale"].client, fault, point)
    with client.start(*list_export_arguments("stale", destination), "--token-file", token_path) as command:
        process = psutil.Process(command.pid)
        check_supersession(command, process, fault, point, clusters["fresh"].client, destination)


@pytest.mark.parametrize("store", ["path"])
def test_node_cannot_commit_after_the_command_has_timed_out(clusters, destination):
    earlier_files = destination.read_files()
    node_process = restart_node(clusters["stale"], "pause", "before_manifest,export.before_release")
    clusters["stale"].client.run(*list_export_arguments("stale", destination), expected_exit_code=5)
    files = destination.read_files()
    node_process.resume()
    wait_for_fault(node_process, "pause")
    node_process.resume()
    assert destination.read_files() == files == earlier_files


def remount_for_node(cluster, node, mount_command):
    """Restart `node` in a mount namespace of its own, after the shell command `mount_command`."""
    node.kill()
    start_command = cluster.client.get_command("cluster", "start")
    subprocess.run(
        ["unshare", "--mount", "sh", "-c", f'{mount_command} && exec "$@"', "sh", *start_command],
        env=cluster.program.get_environment(),
        check=True,
    )


@pytest.mark.parametrize("mount", ["--bind -o ro {0} {0}", "-t tmpfs none {0}"], ids=["read_only", "missing"])
def test_node_without_a_writable_result_mount(program, tmp_path, mount):
    (result_directory := tmp_path / "results").mkdir()
    mount_command = "mount " + mount.format(result_directory)
    if subprocess.run(["unshare", "--mount", "sh", "-c", mount_command], check=False).returncode != 0:
        pytest.skip("this user cannot mount in a new namespace")
    with start_cluster_with_job(program, tmp_path, "job", nodes=4) as cluster:
        remount_for_node(cluster, cluster.list_workers()[0], mount_command)
        for node in cluster.list_nodes():
            destination = Destination(str(result_directory / str(node.pid)), pyarrow.fs.LocalFileSystem())
            manifest = cluster.get_node_client(node).run_json(*list_export_arguments("job", destination))
            expected_names = {"_SUCCESS", "manifest.json", *(file["path"] for file in manifest["files"])}
            assert destination.read_files().keys() == expected_names


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
@pytest.mark.parametrize("point", ["after_parts", "before_success"])
@pytest.mark.parametrize("store", ["path", "s3"])
def test_export_ends_with_its_command(clusters, destination, store, point, signal_number):
    node_process = restart_node(clusters["stale"], "pause", f"{point},export.before_release")
    with clusters["stale"].client.start(*list_export_arguments("stale", destination)) as command:
        wait_for_fault(node_process, "pause")
        command.send_signal(signal_number)
        command.wait(timeout=clusters["stale"].program.timeout_seconds)
    files = destination.read_files(is_visible_only=True)
    node_process.resume()
    wait_for_fault(node_process, "pause")
    later_files = destination.read_files(is_visible_only=True)
    node_process.resume()
    assert command.returncode == -signal_number and later_files == files
    if point == "after_parts" or (store == "path" and signal_number == signal.SIGTERM):
        check_whole_export(files, ["fresh"])


@pytest.mark.parametrize("cause", ["timeout", "SIGINT"])
@pytest.mark.parametrize("store", ["path", "s3"])
def test_paused_node_keeps_the_earlier_export_after_the_command_has_ended(clusters, destination, cause):
    # A shell's background job ignores SIGINT, and the command would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    expected_files = destination.read_files()
    node_process = restart_node(clusters["stale"], "pause", "before_takeover,export.before_release")
    with clusters["stale"].client.start(*list_export_arguments("stale", destination)) as command:
        wait_for_fault(node_process, "pause")
        if cause == "SIGINT":
            command.send_signal(signal.SIGINT)
        command.wait(timeout=clusters["stale"].program.timeout_seconds)
    node_process.resume()
    wait_for_fault(node_process, "pause")
    files = destination.read_files(is_visible_only=True)
    node_process.resume()
    assert files == expected_files
    assert command.returncode == (-signal.SIGINT if cause == "SIGINT" else 5)


@pytest.mark.parametrize("point", ["after_parts", "before_removal", "before_manifest", "before_success"])
@pytest.mark.parametrize("store", ["path", "s3"])
def test_killed_export_behind_a_proxy_changes_nothing(clusters, destination, point):
    """The proxy keeps the node's connection open, and delivers the killed command's last requests late."""
    cluster = clusters["stale"]
    node_process = restart_node(cluster, "pause", point)
    [node] = cluster.list_nodes()
    with run_recording_proxy(partial(forward_request, cluster, node), requests := []) as endpoint:
        with cluster.client.start(
            *list_export_arguments("stale", destination), "--endpoint", endpoint
        ) as command:
            wait_for_fault(node_process, "pause")
            command.kill()
        files = destination.read_files(is_visible_only=True)
        node_process.resume()
        # Two exports take longer than the rest of the killed one would.
        for _ in range(2):
            cluster.client.run("export", "stale", f"{destination.location}-other-{uuid.uuid4()}")
        assert destination.read_files(is_visible_only=True) == files
        with cluster.connect_api(node) as api:
            claim = json.loads(requests[-1].body)["claim"]
            assert api.send_request("GET", "/v1/export-claims", claim=claim).parse_json()["sequence"] > 0
        # This closes the proxy's connection, and shows that a node that waits for a confirmation can stop.
        node.send_signal(signal.SIGTERM)
        wait_for_fault(node_process, "kill")
    assert destination.read_files(is_visible_only=True) == files


@pytest.mark.parametrize("is_decommissioned", [False, True])
def test_export_behind_a_load_balancer_is_confirmed_through_other_nodes(program, tmp_path, is_decommissioned):
    with start_cluster_with_job(program, tmp_path, "job", nodes=4) as cluster:
        *other_nodes, exporting_node = cluster.list_nodes()
        if is_decommissioned:
            cluster.client.run("cluster", "decommission", exporting_node.id)
            wait_until(
                lambda: (
                    cluster.client.run_json("cluster", "status")["nodes"][-1]["state"] == "decommissioned"
                ),
                "the node is decommissioned",
            )

        def balance_request(request):
            return forward_request(
                cluster, random.choice(other_nodes) if request.method == "GET" else exporting_node, request
            )

        with run_recording_proxy(balance_request, []) as endpoint:
            result = cluster.client.run("export", "job", tmp_path / "out", "--endpoint", endpoint)
    assert "this process writes" not in result.stderr and (tmp_path / "out/_SUCCESS").exists()


def test_confirmations_return_from_a_node_that_refuses_the_token(program, tmp_path):
    with start_cluster_with_job(program, tmp_path, "job") as cluster:
        [node] = cluster.list_nodes()
        refused_targets = []

        def fail_until_refusal(request):
            if "export-claims" in request.target and not refused_targets:
                raise ConnectionError
            return forward_request(cluster, node, request)

        def refuse_token(request):
            if request.target == "/health":
                return forward_request(cluster, node, request)
            refused_targets.append(request.target)
            return Response(401, {}, b'{"error": {"code": "unauthorized", "message": "another token"}}')

        with (
            run_recording_proxy(fail_until_refusal, []) as first,
            run_recording_proxy(refuse_token, []) as second,
        ):
            cluster.client.run("export", "job", tmp_path / "out", "--endpoint", f"{first},{second}")
    assert refused_targets and (tmp_path / "out/_SUCCESS").exists()


@pytest.mark.parametrize("store", ["path", "s3"])
def test_failed_overwrite_leaves_the_earlier_export(clusters, destination):
    files = destination.read_files()
    restart_node(clusters["stale"], "kill", "after_parts")
    clusters["stale"].client.run(*list_export_arguments("stale", destination), expected_exit_code=5)
    assert destination.read_files() == files


def check_export_is_visible(destination):
    files = destination.read_files(is_visible_only=True)
    check_no_symptom("_SUCCESS" not in files, sorted(files))
    check_whole_export(files, ["stale", "fresh"])


@mark_known_symptom("S3 changes one key at a time, and the earlier `_SUCCESS` is deleted first")
@pytest.mark.parametrize("store", ["s3"])
def test_node_that_is_killed_in_an_overwrite_leaves_a_whole_export(clusters, destination):
    restart_node(clusters["stale"], "kill", "before_manifest")
    clusters["stale"].client.run(*list_export_arguments("stale", destination), expected_exit_code=5)
    check_export_is_visible(destination)


@mark_known_symptom("only the next export undoes the commit of a killed command")
@pytest.mark.parametrize("store", ["path"])
def test_command_that_is_killed_in_an_overwrite_leaves_a_whole_export(clusters, destination):
    clusters["stale"].start()
    # With the read-only token, the command writes the files itself.
    token_path = clusters["stale"].data_directory / "credentials/read-only-token"
    arguments = (*list_export_arguments("stale", destination), "--token-file", token_path)
    client = arm_client(clusters["stale"].client, "kill", "before_manifest")
    client.run(*arguments, expected_exit_code=-signal.SIGKILL)
    check_export_is_visible(destination)


def test_terminated_command_revokes_its_s3_claim_through_another_node(program, s3_server, tmp_path):
    program = dataclasses.replace(program, extra_environment=s3_server.environment)
    arguments = ("export", "job", f"s3://{BUCKET}/{uuid.uuid4()}")
    with start_cluster_with_job(program, tmp_path, "job", nodes=4) as cluster:
        cluster.list_workers()[0].kill()
        arm_client(cluster.client, "pause", "after_parts").run("cluster", "start")
        worker = wait_until(cluster.list_workers, "the worker is up")[0]
        with cluster.get_node_client(worker).start(*arguments) as command:
            wait_for_fault(psutil.Process(worker.pid), "pause")
            command.terminate()
            command.wait(timeout=program.timeout_seconds)
        # A remaining claim would be an unfinished export, which needs --overwrite.
        try:
            cluster.get_node_client(cluster.find_coordinator()).run(*arguments)
        finally:
            worker.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("second_request", ["export", "revocation"])
@pytest.mark.parametrize("store", ["path", "s3"])
def test_second_request_with_the_claim_of_a_paused_export(clusters, destination, store, second_request):
    stale, fresh = clusters["stale"], clusters["fresh"]
    earlier_files = destination.read_files()
    node_process = restart_node(stale, "pause", "before_manifest")
    body = {"directory": destination.location, "overwrite": True}
    with fresh.connect_api(fresh.list_nodes()[0]) as api:
        body |= api.send_request("POST", "/v1/export-claims", body).parse_json() | {"format": "csv"}
        target = "/v1/jobs/stale/export"
        with start_request(stale, stale.list_nodes()[0], "POST", target, json.dumps(body)) as connection:
            wait_for_fault(node_process, "pause")
            files = destination.read_files(is_visible_only=True)
            if second_request == "export":
                response = api.send_request("POST", "/v1/jobs/fresh/export", body)
            else:
                query = {"directory": body["directory"], "claim": body["claim"]}
                response = api.send_request("DELETE", "/v1/export-claims", **query)
            node_process.resume()
            statuses = (connection.getresponse().status, response.status)
    if second_request == "export":
        assert statuses == (200, 409)
        check_whole_export(destination.read_files(), ["stale"])
    else:
        assert statuses == (409, 200)
        assert destination.read_files() == (earlier_files if store == "path" else files)
