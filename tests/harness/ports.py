"""Loopback ports for the servers that a test starts."""

import contextlib
import fcntl
import socket
from pathlib import Path

# A node's API and etcd ports follow its peer port.
PORTS_PER_BLOCK = 10
# Below the ephemeral ports, and outside the range of `roundtrip cluster start`.
FIRST_PORTS = range(5000, 7000, PORTS_PER_BLOCK)


def get_lock_path(port: int) -> Path:
    """It ignores TMPDIR, because test runs with different values still share the ports."""
    return Path(f"/tmp/roundtrip-test-{port}.lock")


def reserve_port_block(resources: contextlib.ExitStack) -> int:
    """Return the first of PORTS_PER_BLOCK free ports. A lock file reserves them until `resources` closes."""
    for port in FIRST_PORTS:
        with contextlib.suppress(OSError), contextlib.ExitStack() as attempt:
            lock = attempt.enter_context(get_lock_path(port).open("w"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for offset in range(PORTS_PER_BLOCK):
                socket.create_server(("127.0.0.1", port + offset)).close()
            resources.push(attempt.pop_all())
            return port
    raise RuntimeError(f"no free ports in {FIRST_PORTS}")
