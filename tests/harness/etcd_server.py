"""An etcd process on loopback that no node supervises, for `roundtrip node --etcd-endpoints`."""

import contextlib
import subprocess
from pathlib import Path
from typing import Self

from tests.harness.ports import reserve_port_block


class EtcdServer:
    """A one-member cluster. With `credentials`, it serves TLS and requires a client certificate."""

    def __init__(self, directory: Path, credentials: Path | None = None) -> None:
        self._directory, self._credentials = directory, credentials
        self._resources = contextlib.ExitStack()

    def __enter__(self) -> Self:
        self._port = reserve_port_block(self._resources)
        self.url = f"{'https' if self._credentials else 'http'}://127.0.0.1:{self._port}"
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill()
        self._resources.close()

    def start(self) -> None:
        """Does not wait until etcd accepts requests."""
        peer_url = f"http://127.0.0.1:{self._port + 1}"
        command = ["etcd", f"--data-dir={self._directory / 'data'}", f"--initial-cluster=default={peer_url}"]
        command += [f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        if credentials := self._credentials:
            command += ["--client-cert-auth", f"--trusted-ca-file={credentials}/ca.pem"]
            command += [f"--cert-file={credentials}/node.pem", f"--key-file={credentials}/node-key.pem"]
        self._directory.mkdir(exist_ok=True)
        with (self._directory / "etcd.log").open("a") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
