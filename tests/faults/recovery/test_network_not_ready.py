"""A node that starts before its network ends with an exit code on which the systemd unit restarts it."""

import re
import subprocess

import pytest

from tests.harness.program import REPOSITORY_ROOT, Program, format_options

# A new network namespace has only a loopback interface, so no packet leaves it.
ISOLATION_COMMAND = ["unshare", "--map-root-user", "--net", "sh", "-ec", 'ip link set lo up; exec "$@"', "-"]


@pytest.mark.parametrize("seed", ["seed.invalid", "192.0.2.1"])
def test_node_without_dns_or_a_route_is_restarted(seed, tmp_path):
    if subprocess.run([*ISOLATION_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("network namespaces are not available")
    program = Program()
    program.run("credentials", "create", tmp_path / "credentials")
    options = format_options(
        data_dir=tmp_path / "data", credentials=tmp_path / "credentials", listen="0.0.0.0", seeds=seed
    )
    command = [*ISOLATION_COMMAND, *program.get_command("node", *options)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert "no seed can be resolved" in result.stderr
    unit = (REPOSITORY_ROOT / "deploy/roundtrip.service").read_text()
    [final_exit_codes] = re.findall(r"^RestartPreventExitStatus=(.*)", unit, re.MULTILINE)
    assert str(result.returncode) not in final_exit_codes.split()
