"""A pytest plugin that adds each failure's evidence to the JUnit report, for scripts/failure_summary.py."""

import contextlib
import os
import re
import shutil
import time
from collections.abc import Generator, Iterator
from pathlib import Path

import psutil
import pytest

MESSAGE_LINES_MAX = 4
WARNING_COUNT_MAX = 4
WARNING_LINE = re.compile(r"^\d{4}-\S+Z (?:warning|error|critical) .*", re.MULTILINE)
START_TIME_KEY = pytest.StashKey[float]()
BASE_DIRECTORY_KEY = pytest.StashKey[Path]()


def list_log_paths(directory: Path) -> Iterator[Path]:
    """Skips mount points, because a test may have made their file systems hang."""
    mount_points = {Path(partition.mountpoint) for partition in psutil.disk_partitions(all=True)}
    for parent, directory_names, file_names in directory.walk():
        directory_names[:] = [name for name in directory_names if parent / name not in mount_points]
        yield from (parent / name for name in file_names if name.endswith(".log"))


def list_last_warnings(directory: Path, start_time: float) -> list[str]:
    """The last warnings since `start_time` in the logs below `directory`, merged by time."""
    start_text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start_time))
    warnings: list[tuple[str, str]] = []
    for path in list_log_paths(directory):
        with contextlib.suppress(OSError):
            if path.is_file() and path.stat().st_mtime >= start_time - 1:
                origin = path.parent.name if path.name == "node.log" else path.stem
                lines = WARNING_LINE.findall(path.read_text(errors="replace"))
                warnings += [(line, origin) for line in lines[-WARNING_COUNT_MAX:] if line >= start_text]
    return [f"{origin}: {line}" for line, origin in sorted(warnings)[-WARNING_COUNT_MAX:]]


def describe_machine(directory: Path) -> str:
    return (
        f"load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores, "
        f"{psutil.virtual_memory().available >> 30} GiB of memory and "
        f"{shutil.disk_usage(directory).free >> 30} GiB of disk free"
    )


def describe_failure(item: pytest.Item, call: pytest.CallInfo[None], report: pytest.TestReport) -> list[str]:
    location, message = report.location[0], report.longreprtext
    if call.excinfo:
        frames = [entry for entry in call.excinfo.traceback if entry.path == item.path]
        location += f":{frames[-1].lineno + 1}" if frames else ""
        message = call.excinfo.exconly()
    directory = item.config.stash.get(BASE_DIRECTORY_KEY, None)
    return [
        f"at {location}, in the {call.when} phase; {describe_machine(directory or item.config.rootpath)}",
        *[line for line in message.splitlines() if line.strip()][:MESSAGE_LINES_MAX],
        *(list_last_warnings(directory, item.stash[START_TIME_KEY]) if directory else ()),
    ]


@pytest.fixture(scope="session", autouse=True)
def record_base_directory(pytestconfig: pytest.Config, tmp_path_factory: pytest.TempPathFactory) -> None:
    """A cluster that several tests share logs outside the `tmp_path` of the failed one."""
    pytestconfig.stash[BASE_DIRECTORY_KEY] = tmp_path_factory.getbasetemp()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    item.stash[START_TIME_KEY] = time.time()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        properties = [("detail", line) for line in describe_failure(item, call, report)]
        # The JUnit report takes the properties from the teardown's report, which copies those of the item.
        for user_properties in (item.user_properties, report.user_properties):
            user_properties += [("test_id", item.nodeid), *properties]
    return report
