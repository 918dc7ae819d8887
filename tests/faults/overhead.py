"""Measures what one fault adds to a job. Each run has a new cluster of simulated machines.

The first run is without a fault. Every later one must give the same counts and digests.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from tests.faults.overhead_faults import FAULTS, MeasuredCluster
from tests.faults.sandbox import SEARCH_PATH, UNSHARE_COMMAND, compile_shim, prepare_sandbox
from tests.harness.program import JsonObject, Program, get_default_program_path

ANSWER_FIELDS = ("state", "cycle_count", "cycle_digest", "component_digest")
COUNTED_EVENTS = (
    *("node_down", "node_excluded", "link_relayed", "blob_holder_replaced"),
    *("task_speculated", "task_failed", "chunks_discarded", "bottleneck_relieved", "coordinator_started"),
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m tests.faults.overhead", description=__doc__)
    add = parser.add_argument
    add("input", type=Path, help="a directory of input files")
    add("faults", nargs="*", choices=FAULTS, metavar="FAULT", help=", ".join(FAULTS))
    add("--nodes", type=int, default=8)
    add("--threads", type=int, default=1)
    add("--node-memory", default="1GiB")
    add("--link-megabits", type=float, help="limits the send rate of every machine")
    add("--node-local", action="store_true", help="divides the files among the machines")
    add("--max-length", type=int, default=6)
    add("--partitions", type=int)
    add("--program", type=Path, default=get_default_program_path())
    add("--output", type=Path, help="for the logs; a new directory in /dev/shm by default")
    add("--run-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def measure_job(arguments: argparse.Namespace, directory: Path) -> JsonObject:
    """`directory` is named INDEX-FAULT."""
    program = Program(arguments.program, extra_environment={"LD_PRELOAD": str(compile_shim(directory))})
    cluster = MeasuredCluster(directory, program, arguments.input)
    cluster.start_machines(arguments.nodes, threads=arguments.threads, node_memory=arguments.node_memory)
    if arguments.node_local:
        cluster.divide_input()
    if arguments.link_megabits:
        cluster.limit_links(arguments.link_megabits)
    with FAULTS[directory.name.partition("-")[2]](cluster):
        start_time = time.monotonic()
        status = cluster.run_job(max_length=arguments.max_length, partitions=arguments.partitions)
        return status | {"seconds": time.monotonic() - start_time, "causes": cluster.list_causes()}


def format_run(directory: Path, status: JsonObject) -> str:
    logs = "".join(path.read_text(errors="replace") for path in directory.glob("node-*.log"))
    event_counts = Counter(re.findall(rf"\b({'|'.join(COUNTED_EVENTS)}) ", logs))
    return " ".join(
        [
            f"{directory.name} seconds={status['seconds']:.1f}",
            *(f"{phase}={seconds:.1f}" for phase, seconds in status["phase_seconds"].items()),
            f"network_megabytes={status['network_bytes'] / 1e6:.0f}",
            *(f"{event}={count}" for event, count in sorted(event_counts.items())),
            *(f"\n  {node}: {cause}" for node, cause in status["causes"].items()),
        ]
    )


def main() -> None:
    arguments = parse_arguments()
    if directory := arguments.run_directory:
        assert os.getpid() == 1, "a run changes mounts and the firewall, so it needs namespaces of its own"
        (directory / "status.json").write_text(json.dumps(measure_job(arguments, directory)))
        return
    if reason := prepare_sandbox():
        sys.exit(reason)
    output_directory = arguments.output or Path(
        tempfile.mkdtemp(prefix="roundtrip-overhead-", dir="/dev/shm")
    )
    expected_answer = None
    for index, fault in enumerate(["none", *arguments.faults]):
        directory = output_directory.resolve() / f"{index}-{fault}"
        directory.mkdir(parents=True)
        subprocess.run(
            [
                *UNSHARE_COMMAND,
                sys.executable,
                "-m",
                __spec__.name,
                *sys.argv[1:],
                "--run-directory",
                directory,
            ],
            env={**os.environ, "PATH": SEARCH_PATH},
            check=True,
        )
        status = json.loads((directory / "status.json").read_text())
        print(format_run(directory, status), flush=True)
        answer = {field: status[field] for field in ANSWER_FIELDS}
        expected_answer = expected_answer or answer | {"state": "complete"}
        assert answer == expected_answer, f"got {answer}, expected {expected_answer}; {status['reason']}"
    if not arguments.output:
        shutil.rmtree(output_directory)


if __name__ == "__main__":
    main()
