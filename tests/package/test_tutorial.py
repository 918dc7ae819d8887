"""The commands of docs/tutorial.md succeed, and print the outputs that it shows."""

import os
import re
import shlex
from pathlib import Path

from tests.harness.program import REPOSITORY_ROOT, Program


def list_code_blocks(language):
    text = (REPOSITORY_ROOT / "docs/tutorial.md").read_text()
    return re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)


def test_tutorial_runs_as_written(tmp_path):
    program = Program()
    shell = Program(Path("/bin/bash"), {"PATH": f"{program.path.parent}{os.pathsep}{os.environ['PATH']}"})
    script = "".join([f"cd {shlex.quote(str(tmp_path))}\n", *list_code_blocks("sh")])
    try:
        output = shell.run("-e", "-c", script).stdout
    finally:
        program.run("cluster", "stop", "--data-dir", tmp_path / "cluster", expected_exit_code=None)
    expected_outputs = list_code_blocks("csv")
    assert expected_outputs
    for expected_output in expected_outputs:
        assert expected_output in output
    assert (tmp_path / "result/_SUCCESS").exists()
