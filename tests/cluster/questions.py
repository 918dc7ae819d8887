"""Checks the answers to an investigator's questions against a job's full listing."""

import collections
import dataclasses
import re

from tests.harness.client import parse_csv, parse_cycles
from tests.harness.oracle import check_same_items, get_shortlex_key
from tests.harness.waiting import wait_until


def enable_indexes(program, **environment):
    """The program whose clusters index every job that has a cycle."""
    return dataclasses.replace(program, extra_environment={"ROUNDTRIP_INDEXED_BYTES_MIN": "0", **environment})


def get_index_bytes(cluster, job):
    node = next(node for node in cluster.list_nodes() if node.state == "up")
    with cluster.connect_api(node) as api:
        return api.get_json(f"/v1/jobs/{job}/segments")["account_index_bytes"]


def wait_for_index(cluster, job):
    return wait_until(lambda: get_index_bytes(cluster, job), f"job {job} has an index")


def get_cycle_key(cycle):
    return len(cycle), [get_shortlex_key(account) for account in cycle]


def count_by_account(cycles, max_length):
    """The rows of `roundtrip accounts --top`."""
    counts = collections.defaultdict(lambda: [0] * max_length)
    for cycle in cycles:
        for account in cycle:
            counts[account][len(cycle) - 1] += 1
    accounts = sorted(counts, key=lambda account: (-sum(counts[account]), get_shortlex_key(account)))
    return [[account, *map(str, [sum(counts[account]), *counts[account]])] for account in accounts]


def read_pages(client, job, *options, limit, exit_code=0):
    """Return the standard output of each page, and the total."""
    pages, totals, cursor = [], set(), []
    while True:
        result = client.run("cycles", job, *options, "--limit", limit, *cursor, expected_exit_code=exit_code)
        pages.append(result.stdout)
        totals.update(re.findall(r"^total: (\d+)$", result.stderr, re.MULTILINE))
        if not (match := re.search(r"^next cursor: (\S+)\n\Z", result.stderr, re.MULTILINE)):
            [total] = totals
            return pages, int(total)
        cursor = ["--cursor", match[1]]


def check_questions(client, job, directory, *options, exit_code=0):
    """Every kind of question equals a filter of `roundtrip cycles JOB OPTIONS`, which has a cycle."""

    def run_command(command, *arguments):
        return client.run(command, job, *options, *arguments, expected_exit_code=exit_code).stdout

    listing = run_command("cycles")
    cycles = sorted(parse_cycles(listing), key=get_cycle_key)
    max_length = listing.partition("\n")[0].count(",")
    expected_rows = count_by_account(cycles, max_length)
    header, *rows = parse_csv(run_command("accounts"))
    assert header == ["account", "cycle_count", *(f"length_{index + 1}" for index in range(max_length))]
    check_same_items("accounts", map(tuple, rows), map(tuple, expected_rows))
    for top_count in (3, 2000):
        assert parse_csv(run_command("accounts", "--top", top_count))[1:] == expected_rows[:top_count]

    accounts = [row[0] for row in expected_rows]
    for account in (accounts[0], accounts[len(accounts) // 2]):
        expected = [cycle for cycle in cycles if account in cycle]
        assert parse_cycles(run_command("cycles", f"--account={account}")) == expected
        limit = len(expected) // 3 + 1
        pages, total = read_pages(
            client, job, *options, f"--account={account}", limit=limit, exit_code=exit_code
        )
        assert [parse_cycles(page) for page in pages] == [
            expected[first : first + limit] for first in range(0, len(expected), limit)
        ]
        assert total == len(expected)

    path = directory / "accounts.txt"
    for listed, match in [(accounts[::2], any), (accounts[1:4], any), (cycles[-1][:2], all)]:
        path.write_text("".join(f"{account}\n" for account in listed))
        expected = [cycle for cycle in cycles if match(account in cycle for account in listed)]
        arguments = ("--accounts-file", path, "--match", match.__name__)
        check_same_items("listed cycles", parse_cycles(run_command("cycles", *arguments)), expected)
        assert parse_cycles(run_command("cycles", *arguments, "--limit", 5)) == expected[:5]
