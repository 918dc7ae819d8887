import dataclasses
import struct

from tests.faults.disk_faults import DiskFault
from tests.faults.machine import ShimSettings
from tests.faults.sandbox import compile_shim
from tests.harness.cluster import LocalCluster
from tests.harness.program import Program
from tests.harness.waiting import wait_until


def test_second_hang_of_a_disk_is_reported_as_soon_as_the_first(program, tmp_path):
    settings_path = tmp_path / "shim-settings"
    settings_path.touch()

    def get_disk_fault():
        return cluster.client.run_json("cluster", "status")["nodes"][-1].get("disk_fault")

    def set_disk_fault(fault):
        with settings_path.open("r+b") as file:
            file.write(struct.pack("6q", *dataclasses.astuple(ShimSettings(disk_fault=fault))))

    with LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1) as cluster:
        worker = cluster.list_nodes()[-1]
        worker.kill()
        set_disk_fault(DiskFault.NONE)
        environment = {"LD_PRELOAD": str(compile_shim(tmp_path)), "FAULT_SHIM_FILE": str(settings_path)}
        environment["FAULT_DISK_DIRECTORY"] = str(worker.data_directory / "blobs")
        LocalCluster(Program(program.path, environment), cluster.data_directory).start()
        messages = []
        for _ in range(2):
            set_disk_fault(DiskFault.HUNG)
            messages.append(wait_until(get_disk_fault, "the hang is reported", interval_seconds=0.5))
            set_disk_fault(DiskFault.NONE)
            wait_until(lambda: not get_disk_fault(), "the hang has ended")
    assert messages[0] == messages[1]
