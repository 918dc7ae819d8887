"""A SeaweedFS process that serves the S3 API on loopback."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pyarrow.fs

from tests.harness.ports import reserve_port_block
from tests.harness.waiting import wait_until

SERVICES = ("master", "volume", "filer", "s3")
BUCKET = "transfers"


@dataclass(frozen=True)
class S3Server:
    environment: dict[str, str]  # directs a client to the server
    file_system: pyarrow.fs.S3FileSystem


def try_create_bucket(file_system: pyarrow.fs.S3FileSystem) -> bool:
    with contextlib.suppress(OSError):
        file_system.create_dir(BUCKET)
        return True
    return False


@contextlib.contextmanager
def start_s3_server(directory: Path) -> Iterator[S3Server]:
    """The server has one empty bucket, BUCKET."""
    # The AWS SDK in this process would otherwise query the instance metadata service.
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with contextlib.ExitStack() as resources:
        first_port = reserve_port_block(resources)
        ports = {service: first_port + 2 * index for index, service in enumerate(SERVICES)}
        environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports['s3']}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_DEFAULT_REGION": "us-east-1",
        }
        command = ["weed", "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", f"-dir={directory}"]
        command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=0"]
        command += ["-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        for service, port in ports.items():
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        log = resources.enter_context((directory / "weed.log").open("w"))
        process = resources.enter_context(
            subprocess.Popen(
                command,
                cwd=directory,
                env={**os.environ, **environment},
                stdout=log,
                stderr=subprocess.STDOUT,
            )
        )
        resources.callback(process.kill)
        file_system = pyarrow.fs.S3FileSystem(
            endpoint_override=environment["AWS_ENDPOINT_URL"],
            access_key=environment["AWS_ACCESS_KEY_ID"],
            secret_key=environment["AWS_SECRET_ACCESS_KEY"],
            region=environment["AWS_DEFAULT_REGION"],
            allow_bucket_creation=True,
        )
        wait_until(lambda: try_create_bucket(file_system), "SeaweedFS accepts requests")
        yield S3Server(environment, file_system)
