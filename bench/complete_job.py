"""The complete job on which the read measurements run."""

import contextlib
import itertools
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO

from bench.job import JOB
from bench.scenarios import Scenario
from bench.workloads import Workload
from tests.harness.client import parse_csv
from tests.harness.cluster import LocalCluster
from tests.harness.program import JsonObject


@dataclass(frozen=True)
class CompleteJob:
    cluster: LocalCluster
    scenario: Scenario
    workload: Workload

    @contextlib.contextmanager
    def open_output(self, command: str, *options: str) -> Iterator[IO[str]]:
        """The standard output of `roundtrip COMMAND JOB OPTIONS`, which the caller must read to its end."""
        arguments = self.cluster.client.get_command(command, JOB, *options)
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout
            yield reader.stdout
        assert reader.returncode == 0, f"`roundtrip {command}` exited with {reader.returncode}"

    def sample_components(self, count: int) -> list[JsonObject]:
        """About `count` evenly spaced rows of `roundtrip components`, as the API returns them."""
        stride = max(self.workload.expected["account_count"] // count, 1)
        with self.open_output("components") as output:
            rows = parse_csv("".join(itertools.islice(output, 1, None, stride)))
        return [{"account": row[0], "component": row[1], "component_size": int(row[2])} for row in rows]
