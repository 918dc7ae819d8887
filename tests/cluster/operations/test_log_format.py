"""The log has one event per line, whatever a job's input is called or contains."""

import re

from tests.cluster.jobs import JobRunner

FORGED_EVENT = "2027-01-08T00:00:00.000Z warning job_deleted job=nightly"


def test_input_cannot_add_a_line_or_a_field_to_the_log(private_cluster, tmp_path):
    jobs = JobRunner(private_cluster.client, tmp_path)
    files = {"day.parquet": b"PAR1" + b"\x1f" * 300 + (100).to_bytes(4, "little") + b"PAR1"}
    for separator in ("\n", "\r", "\x85", "\u2028", '" forged="'):
        files[f"day{separator}{FORGED_EVENT}.csv"] = b"source,target\na,b\nc\n"
    for index, (name, contents) in enumerate(files.items()):
        directory = tmp_path / f"input-{index}"
        directory.mkdir()
        (directory / name).write_bytes(contents)
        jobs.expect_rejection(directory)
    private_cluster.stop()
    text = "".join(
        path.read_bytes().decode() for path in private_cluster.data_directory.glob("node-*/node.log")
    )
    assert FORGED_EVENT in text and '" forged="' not in text
    event_pattern = re.compile(r"\d{4}-\S+Z [a-z]+ (?!job_deleted )[a-z_.]+( |$)")
    assert [line for line in text.splitlines() if not event_pattern.match(line)] == []
