"""A job reads nothing from a node's credentials or stored state."""

import os

import pytest

from tests.cluster.jobs import create_job_name, draw_sample_edges
from tests.harness.graphs import write_edges
from tests.harness.known_issues import check_no_symptom, mark_known_symptom

REFUSAL = "a node's credentials or stored state"


@pytest.mark.parametrize("name", ["cluster-secret", "ca-key.pem", "operator-token"])
@pytest.mark.parametrize("create_link", [None, os.symlink, os.link])
def test_credentials_are_refused(jobs, cluster, tmp_path, name, create_link):
    path = cluster.data_directory / "credentials" / name
    if create_link:
        create_link(path, tmp_path / "transfers.csv")
        path = tmp_path / "transfers.csv"
    message = jobs.expect_rejection(path)
    assert not any(line[:16] in message for line in path.read_text().splitlines() if len(line) >= 16)
    assert REFUSAL in message


def test_no_line_of_the_ca_key_is_quoted_as_a_bad_row(jobs, cluster):
    path = cluster.data_directory / "credentials/ca-key.pem"
    message = jobs.expect_rejection(
        path, skip_lines=1, no_header=True, delimiter=",", source_column=1, target_column=2
    )
    assert path.read_text().splitlines()[1][:16] not in message
    assert REFUSAL in message


def test_every_file_that_a_node_stores_is_refused(private_cluster, tmp_path):
    client = private_cluster.client
    path = write_edges(tmp_path / "input.csv", draw_sample_edges())
    for job in ("kept", "deleted"):
        client.submit_job(job, path, wait=True)
    client.run("delete", "deleted")
    entries = list(private_cluster.find_coordinator().data_directory.iterdir())
    assert {"blobs", "metadata", "term"} <= {entry.name for entry in entries}
    for entry in entries:
        if entry.is_file() or any(path.is_file() for path in entry.rglob("*")):
            result = client.run("submit", entry, "--job", create_job_name(), "--wait", expected_exit_code=2)
            assert REFUSAL in result.stderr


def test_node_local_input_beside_the_stored_state(jobs, cluster):
    edges, directory = draw_sample_edges(), cluster.list_nodes()[0].data_directory
    assert REFUSAL in jobs.expect_rejection("host.pem", node_local=True, expect_files=1)
    write_edges(directory / "term.csv", edges)
    jobs.check_result(jobs.run_job("term.csv", node_local=True, expect_files=1), edges)
    (directory / "term.csv").unlink()


def test_environment_of_the_node_is_refused(jobs):
    assert REFUSAL in jobs.expect_rejection("/proc/self/environ")


def test_hard_link_to_the_state_of_one_node_is_refused(jobs, cluster, tmp_path):
    os.link(cluster.list_nodes()[-1].data_directory / "host.pem", tmp_path / "transfers.csv")
    assert REFUSAL in jobs.expect_rejection(tmp_path / "transfers.csv")


def test_environment_file_beside_the_credentials_is_refused(jobs, cluster):
    path = cluster.data_directory / "node.env"
    path.write_text("AWS_SECRET_ACCESS_KEY=dummy-secret\n")
    try:
        message = jobs.expect_rejection(
            path, no_header=True, delimiter="=", source_column=1, target_column=2, ids="exact"
        )
    finally:
        path.unlink()
    assert REFUSAL in message and "dummy-secret" not in message


@mark_known_symptom("the node protects a list of files, and has no list of permitted input directories")
def test_read_only_token_sees_nothing_of_another_private_file(cluster, tmp_path):
    path, job = tmp_path / "service.conf", create_job_name()
    path.write_text("PASSWORD=dummy-secret\n")
    path.chmod(0o600)
    options = [
        "--no-header",
        "--delimiter",
        "=",
        "--source-column",
        1,
        "--target-column",
        2,
        "--ids",
        "exact",
    ]
    submission = cluster.client.run("submit", path, "--job", job, "--wait", *options, expected_exit_code=None)
    token_path = cluster.data_directory / "credentials/read-only-token"
    result = cluster.client.run("components", job, "--token-file", token_path, expected_exit_code=None)
    check_no_symptom("dummy-secret" in result.stdout, result)
    assert submission.exit_code == 2, submission
