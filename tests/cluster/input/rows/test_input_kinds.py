"""Every kind of input in inputs/ gives the right answer, or a refusal whose remedy gives it."""

import bz2
import json
import re
import shlex
import subprocess
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from tests.cluster.jobs import check_complete, create_job_name
from tests.harness.oracle import check_fields

pytestmark = pytest.mark.sanitized

DIRECTORY = Path(__file__).parent / "inputs"
KINDS = json.loads((DIRECTORY / "expected.json").read_text())

# The options that a user takes from each refusal. A pattern finds them in the message, complete with values.
OPTION_REMEDIES = {
    "amount_format_a.csv": re.compile(r"--decimal-separator [.,]"),
    "backslash_escape_a.csv": re.compile(r"--escape \S+"),
    "column_order_a": "--source-column debit --target-column credit",
    "header_in_one_part_a": "--source-column 2 --target-column 3",
    "hex_case_a.csv": "--ids normalized",
    "invisible_character_a.csv": "--ids normalized",
    "leading_row_number_a.csv": "--source-column 2 --target-column 3",
    "mixed_delimiter_a.edgelist": re.compile(r"--delimiter space"),
    "rule_row_a.csv": "--max-rejected-rows 1",
    "bad_row_count_a.csv": "--max-rejected-rows 14",
    "short_header_a.txt": re.compile(r"--skip-lines .*?(?= if )"),
    "stray_quote_a.tsv": re.compile(r"--escape \S+"),
    "thousands_point_a.csv": re.compile(r"--decimal-separator [.,]"),
    "trailer_row_a.csv": "--max-rejected-rows 1",
    "wrong_column_a.csv": "--source-column sender_acct_no --target-column receiver_acct_no",
    "zero_fraction_id_a.csv": "--ids normalized",
    "year_last_date_a.csv": "--time-format '%b %d, %Y'",
    "placeholder_a.csv": "--max-rejected-rows 2",
    "target_first_a.parquet": "--source-column 2 --target-column 1",
}
# For the kinds that must be refused at first.
EXPECTED_AFTER_REMEDY = {
    "leading_row_number_a.csv": KINDS["rule_row_a.csv"]["expected"],
    "bad_row_count_a.csv": {"edge_count": 686},
    "placeholder_a.csv": {"edge_count": 1, "cycle_count": 0},
    "missing_day_a": {"edge_count": 4},
    "mixed_currency_a.csv": {"cycle_count": 0},
}


def split_at_reported_line(path, message):
    line_index = int(re.findall(r"line (\d+): .* split the file before this line", message)[0]) - 1
    lines = path.read_bytes().splitlines(keepends=True)
    return [b"".join(lines[:line_index]), b"".join(lines[line_index:])]


def decompress_bzip2(path, message):
    assert "bzip2 -d" in message
    return [bz2.decompress(path.read_bytes())]


def decompress_zstd(path, message):
    command = re.findall(r"zstd -d --long=\d+", message)[0].split()
    return [subprocess.check_output([*command, "--stdout", path])]


# Each function returns the contents of the files that replace the input.
FILE_REMEDIES = {
    "second_header_a.csv": split_at_reported_line,
    "other_compression_a.csv.bz2": decompress_bzip2,
    "zstd_long_a.csv.zst": decompress_zstd,
    "underscore_part_a": lambda path, _: [part.read_bytes() for part in path.iterdir()],
    "zero_padding_a.csv": lambda path, _: [re.sub(rb"\b0+", b"", path.read_bytes())],
}
# The option that takes a file, and that file's text.
LIST_REMEDIES = {
    "stale_table_files_a": ("--files-from", DIRECTORY / "stale_table_files_a/part-00000-new.snappy.parquet"),
    "mixed_currency_a.csv": ("--exchange-rates", "currency,rate\nEUR,1\nSEK,0.09"),
    "missing_day_a": ("--closed-dates", "2026-12-03"),
}


def apply_remedy(name, message, output_directory):
    """Return the input path and the additional options of the second attempt."""
    if name in FILE_REMEDIES:
        for index, content in enumerate(FILE_REMEDIES[name](DIRECTORY / name, message)):
            (output_directory / f"part-{index}").write_bytes(content)
        return [output_directory]
    if name in LIST_REMEDIES:
        option, line = LIST_REMEDIES[name]
        assert option in message
        (list_path := output_directory / "list.txt").write_text(f"{line}\n")
        return [*([] if option == "--files-from" else [DIRECTORY / name]), option, list_path]
    remedy = OPTION_REMEDIES[name]
    options = shlex.split(remedy.findall(message)[0] if isinstance(remedy, re.Pattern) else str(remedy))
    assert all(option in message for option in options if option.startswith("--")), message
    return [DIRECTORY / name, *options]


@pytest.mark.parametrize("name", KINDS)
def test_input_kind(jobs, tmp_path, name):
    kind = KINDS[name]

    def submit_job(*arguments):
        options = [*kind["options"], "--job", create_job_name(), "--wait", "--json"]
        return jobs.client.run("submit", *arguments, *options, expected_exit_code=None)

    expected = kind["expected"]
    result = submit_job(DIRECTORY / name)
    if result.exit_code != 0 or expected is None:
        assert result.exit_code == 2, result
        message = result.stderr.replace(str(DIRECTORY / name), "")
        assert any(text in message for text in kind["or_refusal_mentions"]), message
        expected = expected or EXPECTED_AFTER_REMEDY[name]
        result = submit_job(*apply_remedy(name, message, tmp_path))
    assert result.exit_code == 0, result
    check_complete(result.parse_json())
    check_fields(result.parse_json(), expected)


def test_decimal_separator_applies_to_parquet_strings_but_not_to_numbers(jobs, tmp_path):
    for name, amount in {"number": 1.125, "string": "1.125"}.items():
        table = pyarrow.table({"src": [name], "dst": ["a"], "amount": [amount]})
        pyarrow.parquet.write_table(table, tmp_path / f"{name}.parquet")
    assert re.search(r"string\.parquet.*--decimal-separator", jobs.expect_rejection(tmp_path, min_amount=500))
    jobs.check_result(jobs.run_job(tmp_path, min_amount=500, decimal_separator=","), [("string", "a")])
