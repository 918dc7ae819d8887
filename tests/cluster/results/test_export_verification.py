"""The hashes in an export's manifest, and `verify --export`."""

import hashlib
import json
import shutil

import pytest

from tests.cluster.jobs import draw_sample_edges


@pytest.fixture(params=["parquet", "csv"])
def export_directory(request, jobs, tmp_path):
    job = jobs.check_graph(draw_sample_edges("integer"))["job"]
    jobs.client.run("export", job, tmp_path / "export", "--format", request.param)
    return tmp_path / "export"


def test_manifest_has_the_version_and_the_hash_of_each_file(program, export_directory):
    manifest = json.loads((export_directory / "manifest.json").read_text())
    assert program.run("--version").stdout == f"roundtrip {manifest['program_version']}\n"
    assert {file["path"]: file["sha256"] for file in manifest["files"]} == {
        str(path.relative_to(export_directory)): hashlib.sha256(path.read_bytes()).hexdigest()
        for path in export_directory.glob("*/part-*")
    }
    for name in ("notes.txt", "cycles/.DS_Store"):
        (export_directory / name).write_text("no reader takes this for a part")
    report = program.run("verify", "--export", export_directory, "--json").parse_json()
    assert (report["verified"], report["file_count"], report["partial"]) == (True, 2, False)


def test_every_change_is_found(program, export_directory, tmp_path):
    [part_name] = (path.relative_to(export_directory) for path in export_directory.glob("cycles/*"))

    def edit_manifest(edit):
        def change_file(path):
            manifest = json.loads(path.read_text())
            edit(manifest)
            path.write_text(json.dumps(manifest))

        return change_file

    for index, (name, change_file, exit_code, message) in enumerate(
        [
            (
                part_name,
                lambda path: path.write_bytes(b"?" + path.read_bytes()[1:]),
                1,
                f"{part_name} has the SHA-256",
            ),
            (
                part_name,
                lambda path: path.write_bytes(path.read_bytes()[:-1]),
                1,
                "bytes; the manifest records",
            ),
            (part_name, lambda path: path.unlink(), 1, f"{part_name} is missing"),
            ("cycles/copy", lambda path: path.write_text("x"), 1, "cycles/copy is not in the manifest"),
            ("_SUCCESS", lambda path: path.unlink(), 1, "_SUCCESS is missing"),
            ("manifest.json", lambda path: path.write_bytes(path.read_bytes()[:-9]), 1, "is malformed"),
            ("manifest.json", lambda path: path.unlink(), 2, "has no manifest.json"),
            (
                "manifest.json",
                edit_manifest(lambda manifest: manifest.pop("program_version")),
                2,
                "has no hashes",
            ),
            (
                "manifest.json",
                edit_manifest(lambda manifest: manifest.update(partial=True)),
                1,
                "_SUCCESS exists",
            ),
        ]
    ):
        directory = shutil.copytree(export_directory, tmp_path / f"copy-{index}")
        change_file(directory / name)
        assert message in program.run("verify", "--export", directory, expected_exit_code=exit_code).stderr
    (directory / "_SUCCESS").unlink()
    assert "partial result" in program.run("verify", "--export", directory, expected_exit_code=3).stderr
    program.run("verify", "--export", tmp_path / "absent", expected_exit_code=2)
    assert not (tmp_path / "absent").exists()
