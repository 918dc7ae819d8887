"""Records and checks histories of a cluster that runs elsewhere, while something else injects the faults."""

import argparse
import itertools
import json
import sys
import time
from pathlib import Path

from tests.faults.checker import check_history
from tests.faults.clients import Clients
from tests.faults.history import HistoryWriter, read_history
from tests.faults.oracle import MAX_LENGTH, Oracle, generate_edges, solve_graph, write_input
from tests.faults.recorder import Recorder
from tests.faults.summary import summarize_history
from tests.faults.violation import format_violations
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS, Workload

STRATEGIES = ("join", "dfs")
JOB_COUNT_MAX = 10_000


def record_history(arguments: argparse.Namespace) -> None:
    history = HistoryWriter(arguments.history)
    recorder = Recorder(history, arguments.credentials)
    if arguments.accounts:
        accounts = arguments.accounts.read_text().split()
    else:
        accounts = list(dict.fromkeys(str(source) for source, _ in generate_edges(arguments.seed)))
    deadline = time.monotonic() + arguments.seconds
    clients = Clients(recorder, arguments.endpoints, accounts, arguments.seed, not arguments.accounts)
    clients.start_threads()
    workload = Workload(recorder, clients, arguments.endpoints, arguments.seed)
    workload.timeout_seconds = arguments.job_timeout
    try:
        for index, strategy in zip(range(JOB_COUNT_MAX), itertools.cycle(STRATEGIES)):
            job = f"{arguments.job_prefix}-{index}"
            specification = {"inputs": [arguments.input], "strategy": strategy, "max_length": MAX_LENGTH}
            workload.submit_job(job, specification | arguments.specification)
            workload.wait_for_progress(job)
            if time.monotonic() > deadline:
                break
        for job in clients.jobs:
            workload.read_results(job)
    except TimeoutError as error:
        history.record_event("failure", message=str(error))
    clients.stop_threads()


def check_history_file(arguments: argparse.Namespace) -> bool:
    if arguments.figures:
        oracle = Oracle(json.loads(arguments.figures.read_text()))
    else:
        oracle = solve_graph(generate_edges(arguments.seed))
    events = read_history(arguments.history)
    violations = check_history(events, oracle)
    summary = summarize_history(events)
    print(json.dumps(summary), format_violations(violations) or "no violation", sep="\n")
    return not violations and summary["complete_job_count"] > 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m tests.faults.remote", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    graph = commands.add_parser("graph", help="write the seeded input graph; run it on every machine")
    graph.add_argument("directory", type=Path)
    record = commands.add_parser("record", help="run jobs one after another under client load, then check")
    record.add_argument("--endpoints", type=lambda text: text.split(","), required=True, metavar="URL,...")
    record.add_argument("--credentials", type=Path, required=True, metavar="DIR")
    record.add_argument("--input", required=True, help="the absolute path of the input on the nodes")
    record.add_argument("--seconds", type=float, default=60, help="no job is submitted after this time")
    record.add_argument("--job-timeout", type=float, default=RECOVERY_TIMEOUT_SECONDS, metavar="SECONDS")
    record.add_argument("--job-prefix", default=f"history-{int(time.time())}")
    record.add_argument(
        "--specification",
        type=json.loads,
        default={"partitions": 4},
        metavar="JSON",
        help="further keys of each job",
    )
    record.add_argument(
        "--accounts",
        type=Path,
        metavar="FILE",
        help="for another input than the seeded graph: account IDs to look up",
    )
    check = commands.add_parser("check", help="check a recorded history")
    for command in (record, check):
        command.add_argument("history", type=Path)
        command.add_argument(
            "--figures",
            type=Path,
            metavar="FILE",
            help="for another input: a JSON object with keys of the final status",
        )
    for command in (graph, record, check):
        command.add_argument("--seed", type=int, default=0, help="of the graph")
    arguments = parser.parse_args()
    if arguments.command == "record" and bool(arguments.accounts) != bool(arguments.figures):
        parser.error("--accounts and --figures require each other")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "graph":
        write_input(arguments.directory, generate_edges(arguments.seed))
        return
    if arguments.command == "record":
        record_history(arguments)
    sys.exit(0 if check_history_file(arguments) else 1)


if __name__ == "__main__":
    main()
