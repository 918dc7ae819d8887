"""The listing of a cluster's processes tolerates other processes that exit meanwhile."""

import os
import shutil
import subprocess

import psutil

from tests.harness.processes import find_cluster_processes


def test_process_whose_id_is_reused_during_the_listing_is_skipped(tmp_path, monkeypatch):
    original_class = psutil.Process

    def open_process(pid):
        if pid == os.getpid():
            raise FileNotFoundError(f"/proc/{pid}/stat")
        return original_class(pid)

    program_path = tmp_path / "etcd"
    program_path.symlink_to(shutil.which("bash"))
    # The process ends when its input is closed.
    command = [program_path, "-c", "echo; read"]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as member,
        monkeypatch.context() as patch,
    ):
        member.stdout.readline()
        patch.setattr(psutil, "Process", open_process)
        assert [process.pid for process in find_cluster_processes(tmp_path)] == [member.pid]
