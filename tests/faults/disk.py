"""One machine's disk: a tmpfs mount of its own. Use it only in the sandbox."""

import contextlib
import hashlib
import random
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from tests.harness.waiting import wait_until

DISK_BYTES = 1 << 30


def get_blob_id(path: Path) -> str:
    return path.stem.replace("+", "/")


def flip_bit(path: Path, generator: random.Random) -> None:
    """Flip one bit before the file's trailing zeros, which in etcd's files are only preallocated space."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if content := file.read().rstrip(b"\0"):
            offset = generator.randrange(len(content))
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))


class Disk:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._hashes: dict[tuple[int, int], str] = {}
        directory.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", directory], check=True)

    def list_blob_files(self, pattern: str = "*.blob") -> list[Path]:
        return sorted((self.directory / "blobs").glob(pattern))

    def hash_blobs(self) -> dict[str, str]:
        """SIZE:HASH of each blob's file, by blob ID."""
        hashes = {}
        for path in self.list_blob_files():
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                version = status.st_ino, status.st_ctime_ns
                if version not in self._hashes:
                    content = path.read_bytes()
                    self._hashes[version] = f"{len(content)}:{hashlib.sha256(content).hexdigest()[:16]}"
                hashes[get_blob_id(path)] = self._hashes[version]
        return hashes

    def set_free_bytes(self, free_bytes: int | None) -> None:
        """Shrink the file system, so that writes beyond `free_bytes` fail with ENOSPC. None restores it."""

        def try_remount() -> bool:
            size = DISK_BYTES if free_bytes is None else shutil.disk_usage(self.directory).used + free_bytes
            # The mount fails if a write has exceeded `size` meanwhile, as while etcd preallocates its log.
            command = ["mount", "-o", f"remount,size={size}", str(self.directory)]
            return subprocess.run(command, check=False).returncode == 0

        wait_until(try_remount, f"{self.directory} has {free_bytes} free bytes", interval_seconds=0)

    def fill_last_blocks(self, pattern: str) -> None:
        """Pad the matching text files, so that on a full disk not one more byte can be appended to them."""
        for path in self.directory.glob(pattern):
            status = path.stat()
            with contextlib.suppress(OSError), path.open("ab") as file:
                file.write(b"\n" * (-status.st_size % status.st_blksize))

    def save_snapshot(self, snapshot: Path) -> None:
        subprocess.run(["cp", "--archive", "--sparse=always", self.directory, snapshot], check=True)

    def replace_content(self, snapshot: Path | None) -> None:
        for path in self.directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        if snapshot:
            self.set_free_bytes(None)
            subprocess.run(["cp", "--archive", f"{snapshot}/.", self.directory], check=True)
            shutil.rmtree(snapshot)


@contextlib.contextmanager
def keep_node_logs(disks: Sequence[Disk], directory: Path) -> Iterator[None]:
    """At the end, copy each disk's node.log to `directory`, which outlasts the sandbox's mounts."""
    try:
        yield
    finally:
        for disk in disks:
            for path in disk.directory.glob("node.log"):
                shutil.copy(path, directory / f"{disk.directory.name}.log")
