"""Requests without `if_version` after a clock that was ahead has been corrected."""

import signal
import time

from tests.cluster.recovery.release_fixture import write_shim_settings
from tests.faults.machine import ShimSettings
from tests.faults.recovery.test_stale_state import pause_node
from tests.faults.sandbox import compile_shim
from tests.harness.cluster import LocalCluster
from tests.harness.graphs import write_edges
from tests.harness.program import Program
from tests.harness.recording_proxy import start_request
from tests.harness.waiting import wait_until


def test_delayed_resume_is_not_ignored_silently(program, tmp_path):
    settings_path = tmp_path / "shim-settings"
    write_shim_settings(settings_path, ShimSettings(clock_offset_seconds=400 * 86400))
    environment = {"LD_PRELOAD": str(compile_shim(tmp_path)), "FAULT_SHIM_FILE": str(settings_path)}
    with LocalCluster(program, tmp_path / "cluster", nodes=4, threads=1) as cluster:
        cluster.stop()
        LocalCluster(Program(program.path, environment), cluster.data_directory).start()
        cluster.client.submit_job("job", write_edges(tmp_path / "a.csv", [("1", "2")]), expect_files=2)
        cluster.client.run("cancel", "job")
        write_shim_settings(settings_path, ShimSettings())
        node = cluster.list_workers()[-1]
        pause_node(node)
        with start_request(cluster, node, "POST", "/v1/jobs/job/resume") as connection:
            time.sleep(0.5)
            node.send_signal(signal.SIGCONT)
            response = connection.getresponse()
            assert response.status == 503 and b"if_version" in response.read()
        with cluster.connect_api(node) as api:
            wait_until(
                lambda: api.send_request("POST", "/v1/jobs/job/resume").status == 200, "a repeat succeeds"
            )
        assert cluster.client.get_status("job")["state"] != "cancelled"
