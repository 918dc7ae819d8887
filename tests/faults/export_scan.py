"""Reads an export directory as a consumer would, and records it as an `export_scan` event."""

import contextlib
import json
from pathlib import Path
from typing import Any

from tests.faults.history import HistoryWriter
from tests.harness.client import parse_cycles
from tests.harness.digest import compute_cycle_digest


def get_success_version(directory: Path) -> list[int] | None:
    with contextlib.suppress(FileNotFoundError):
        status = (directory / "_SUCCESS").stat()
        return [status.st_ino, status.st_mtime_ns]
    return None


def read_export(directory: Path) -> dict[str, Any]:
    texts = {}
    for pattern in ("manifest.json", "cycles/[!._]*", "components/[!._]*"):
        for path in directory.glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                texts[str(path.relative_to(directory))] = path.read_text()
    manifest = json.loads(texts.pop("manifest.json", "null"))
    cycles = [
        cycle for name, text in texts.items() if name.startswith("cycles/") for cycle in parse_cycles(text)
    ]
    return {
        "manifest": manifest,
        "file_sizes": {name: len(text) for name, text in texts.items()},
        "cycle_digest": compute_cycle_digest(cycles),
    }


def scan_export(directory: Path, history: HistoryWriter) -> None:
    """The scan is not atomic, so it counts `_SUCCESS` only if the same file exists before and after it."""
    invoked, success_version = history.get_time(), get_success_version(directory)
    content = read_export(directory)
    content["has_success"] = success_version is not None and success_version == get_success_version(directory)
    history.record_event("export_scan", invoked, content=content)
