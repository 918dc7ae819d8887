"""A text row that resembles a transfer is read exactly, or refused with a remedy for the right graph."""

import functools
import gzip

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.oracle import check_fields


def make_ring(id_format="{}"):
    ids = [id_format.format(100_000 + index) for index in range(300)]
    return list(zip(ids, ids[1:] + ids[:1], strict=True))


def format_rows(edges, row_format="{},{}\n"):
    return "".join(row_format.format(*edge) for edge in edges)


def insert_row(header, row_format, row):
    return header + format_rows(RING[:150], row_format) + row + format_rows(RING[150:], row_format)


RING = make_ring()
IBAN_RING = make_ring("DE{:020}")
NAMED_EDGE = ("CASH", "SUSPENSE")
TYPED_EDGES = [("4100", "6017"), ("6017", "950"), ("950", "4100")]
SHORT_IBAN_EDGE = (IBAN_RING[0][0], "NO9386011117947")
CONTROL_ROW = ("--skip-check", "control-row")
SKIP_LINE = ("--skip-lines", "1")
SKIP_ROW = ("--max-rejected-rows", "1")

# The content, the options and the edges.
VALID_FILES = {
    "named_accounts_in_last_row": (
        "src,dst,amount\n" + format_rows([*RING, NAMED_EDGE], "{},{},12.50\n"),
        (),
        [*RING, NAMED_EDGE],
    ),
    "companies_below_a_refund": (
        insert_row("src,dst,amount\n", "{},{},-3.00\n", "TotalEnergies,Summers,5.00\n"),
        (),
        [*RING, ("TotalEnergies", "Summers")],
    ),
    "reference_placeholder_beside_row_count": (
        insert_row("reference,src,dst\n", "{0}99,{0},{1}\n", "NONREF,150,100000\n"),
        (),
        [*RING, ("150", "100000")],
    ),
    "short_last_iban_without_line_end": (
        "src,dst\n" + format_rows([*IBAN_RING, SHORT_IBAN_EDGE]).rstrip(),
        (),
        [*IBAN_RING, SHORT_IBAN_EDGE],
    ),
    "skipped_header_record_above_references": (
        "H,20260105,00000300\n" + format_rows(make_ring("10{}"), "{0}99,{0},{1}\n"),
        (*SKIP_LINE, "--source-column", "2", "--target-column", "3"),
        make_ring("10{}"),
    ),
    "skipped_header_record": (
        "H,20260105,20260106\n" + format_rows(make_ring("10{}"), "D,{},{}\n"),
        (*SKIP_LINE, "--source-column", "2", "--target-column", "3"),
        make_ring("10{}"),
    ),
    "skipped_header_of_numbered_names": (
        "node1,node2\n" + format_rows([("user1", "user2"), ("user2", "user3"), ("user3", "user1")]),
        SKIP_LINE,
        [("user1", "user2"), ("user2", "user3"), ("user3", "user1")],
    ),
    # A transfer between two names that no other row has looks the same.
    "skipped_header_of_words": (
        "von,an\ncy,dan\ndan,eve\neve,cy\n",
        SKIP_LINE,
        [("cy", "dan"), ("dan", "eve"), ("eve", "cy")],
    ),
}

# The content, the options, the line of the error, the options of the remedy, and the edges with those.
AMBIGUOUS_FILES = {
    "named_accounts_without_amount": (
        insert_row("src,dst\n", "{},{}\n", "CASH,SUSPENSE\n"),
        *(SKIP_ROW, 152, CONTROL_ROW),
        [*RING, NAMED_EDGE],
    ),
    "last_transfer_with_trailer_code": (
        "kind,src,dst\n" + format_rows(RING, "D,{},{}\n") + "T,41,6017\n",
        *(SKIP_ROW, 302, CONTROL_ROW),
        [*RING, ("41", "6017")],
    ),
    "types_that_are_record_codes": (
        insert_row("type,src,dst\n", "D,{},{}\n", format_rows(TYPED_EDGES, "T,{},{}\n") + "D,7000,800\n" * 3),
        *(SKIP_ROW, 152, CONTROL_ROW),
        [*RING, *TYPED_EDGES, ("7000", "800")],
    ),
    "short_last_id_without_line_end": (
        gzip.compress(("src,dst\n" + format_rows(RING) + "100000,77").encode()),
        *((), 302, ("--skip-check", "cut-row")),
        [*RING, ("100000", "77")],
    ),
    "memo_with_comment_marker": (
        insert_row("memo,src,dst\n", "rent,{},{}\n", "# 12 rent,100000,100002\n"),
        *(SKIP_ROW, 152, CONTROL_ROW),
        [*RING, ("100000", "100002")],
    ),
    "trailer_with_count_in_its_code": (
        "src,dst\n" + format_rows(IBAN_RING) + "TRL000300,20260105\n",
        *((), 302, SKIP_ROW),
        IBAN_RING,
    ),
    "escaped_line_end_after_every_target": (
        "src,dst\n" + format_rows(RING, "{},{}_x000D_\n"),
        *((), None, ("--ids", "normalized")),
        RING,
    ),
}

# The content, the options and the line of the error. The remedy is to change the file.
INVALID_FILES = {
    "subtotal_of_unknown_words": (
        insert_row("src,dst,amount\n", "{},{},1.50\n", "Delsumma,Maj,225.00\n"),
        *((), 152),
    ),
    "later_header_of_numbered_names": (insert_row("src,dst\n", "{},{}\n", "node1,node2\n"), (), 152),
    "commented_out_row_with_row_number": (
        insert_row("id,src,dst\n", "{0},{0},{1}\n", "#100000,100000,100002\n"),
        *((), 152),
    ),
    "skipped_transfer_between_names": (
        "ann,bob\n" + format_rows(make_ring("user{}")) + "user100000,ann\n",
        *(SKIP_LINE, 302),
    ),
}


def submit_file(jobs, directory, content, options, expected_exit_code):
    is_compressed = isinstance(content, bytes)
    path = directory / ("transfers.csv.gz" if is_compressed else "transfers.csv")
    path.write_bytes(content if is_compressed else content.encode())
    arguments = [path, *options, "--job", create_job_name(), "--wait", "--json"]
    return jobs.client.run("submit", *arguments, expected_exit_code=expected_exit_code)


@pytest.fixture
def submit_content(jobs, tmp_path):
    return functools.partial(submit_file, jobs, tmp_path)


def check_graph(result, edges):
    accounts = {account for edge in edges for account in edge}
    check_fields(result.parse_json(), {"account_count": len(accounts), "edge_count": len(edges)})


@pytest.mark.parametrize("name", VALID_FILES)
def test_valid_file_gives_its_graph(submit_content, name):
    content, options, edges = VALID_FILES[name]
    check_graph(submit_content(content, options, expected_exit_code=0), edges)


@pytest.mark.parametrize("name", AMBIGUOUS_FILES)
def test_remedy_of_ambiguous_file_gives_its_graph(submit_content, name):
    content, options, line_number, remedy, edges = AMBIGUOUS_FILES[name]
    message = submit_content(content, options, expected_exit_code=2).stderr
    assert line_number is None or f"line {line_number}:" in message, message
    assert (remedy[0] if remedy == SKIP_ROW else " ".join(remedy)) in message, message
    check_graph(submit_content(content, (*options, *remedy), expected_exit_code=0), edges)


@pytest.mark.parametrize("name", INVALID_FILES)
def test_invalid_file_is_refused(submit_content, name):
    content, options, line_number = INVALID_FILES[name]
    message = submit_content(content, options, expected_exit_code=2).stderr
    assert f"line {line_number}:" in message, message


@pytest.mark.parametrize(
    "content",
    [
        pytest.param("ann,bob\ncy,dan\ndan,eve\neve,cy\n", id="unique_names"),
        pytest.param("950,100001\n100001,100002\n100002,100003\n100003,100001\n", id="rare_id_size"),
        pytest.param("4,3\n1,2\n2,3\n3,1\n", id="size_line_form"),
    ],
)
def test_skip_lines_skips_a_line_that_could_be_a_title(submit_content, content):
    result = submit_content(content, SKIP_LINE, expected_exit_code=0)
    check_graph(result, [line.split(",") for line in content.splitlines()[1:]])


def test_repeated_subtotals_among_types_are_refused(submit_content):
    batch = format_rows(RING[:150], "wire,{},{}\n")
    content = "type,src,dst\n" + f"{batch}Z,150,6017\n" * 6 + batch
    assert "line 152:" in submit_content(content, (), expected_exit_code=2).stderr


def test_rare_type_whose_id_equals_the_row_count_is_a_transfer(submit_content):
    content = insert_row("type,src,dst\n", "wire,{},{}\n", "sweep,150,200\n")
    check_graph(submit_content(content, (), expected_exit_code=0), [*RING, ("150", "200")])


def test_second_trailer_with_ordinary_ids_is_refused(submit_content):
    content = insert_row("reference,src,dst\n", "R{0},{0},{1}\n", "TRL,150,6017\nTRL,385050,412007\n")
    assert "line 153:" in submit_content(content, ("--max-rejected-rows", "9"), expected_exit_code=2).stderr


@pytest.mark.parametrize("suffix", [r"\x0d", r"\015", r"\t"])
def test_unknown_escape_after_every_target_is_refused(submit_content, suffix):
    rows = "".join(f"AC{1000 + index},AC{1000 + (index ^ 1)}{suffix}\n" for index in range(100))
    assert "in different forms" in submit_content("src,dst\n" + rows, (), expected_exit_code=2).stderr


def test_truncated_iban_among_other_ids_is_refused(submit_content):
    targets = [f"44{index:08}" if index % 4 else f"DE{index:020}" for index in range(100)]
    rows = "".join(f"44{index + 1:08},{target}\n" for index, target in enumerate(targets))
    result = submit_content(f"src,dst\n{rows}4400000001,DE{0:015}", (), expected_exit_code=2)
    assert "cut off" in result.stderr


@pytest.mark.parametrize("options", [(), ("--ids", "normalized")])
def test_ids_that_differ_in_the_case_of_a_final_backslash_n_are_refused(submit_content, options):
    result = submit_content("src,dst\nCORP\\N,ann\nann,corp\\n\n", options, expected_exit_code=2)
    assert "letter case" in result.stderr


@pytest.mark.parametrize(
    ("id_format", "suffix"),
    [
        ("corp\\u{}", "\\x0d"),
        ("corp\\x{}", "\\x0D"),
        ("corp\\u{}", "\\015"),
        ("AC{}|EUR", "\\x0d"),
        ("uid={}", "=0D"),
        ("corp\\u{}", "\\eol"),
    ],
)
def test_suffix_after_punctuated_ids_is_refused(jobs, tmp_path, id_format, suffix):
    edges = [(id_format.format(10 + index), id_format.format(10 + (index ^ 1))) for index in range(80)]
    content = "src,dst\n" + "".join(f"{source},{target}{suffix}\n" for source, target in edges)
    assert "in different forms" in submit_file(jobs, tmp_path, content, (), expected_exit_code=2).stderr
    check_graph(submit_file(jobs, tmp_path, content.replace(suffix, ""), (), expected_exit_code=0), edges)


@pytest.mark.parametrize("bic", ["DEUTDEFF500", "COBADEFF370", "GENODEF1"])
def test_bic_does_not_hide_a_short_truncated_iban(jobs, tmp_path, bic):
    iban = "DE89370400440532013000"
    rows = "".join(f"{44100000 + index},{44100001 + index}\n" for index in range(300))
    # 11 is the size of a VAT number.
    for size in (8, 10, 11, 12):
        content = f"src,dst\n{rows}{iban},44100000\n44100000,{bic}\n44100001,{iban[:size]}"
        assert "cut off" in submit_file(jobs, tmp_path, content, (), expected_exit_code=2).stderr


@pytest.mark.parametrize("codes", [["NOSTRO01"], ["SUSPENSE001"], ["NOSTRO01", "SUSPENSE001"]])
def test_last_ledger_code_beside_codes_of_the_size_of_a_bic_is_read(jobs, tmp_path, codes):
    edges = [(str(44100000 + index), str(44100001 + index)) for index in range(300)]
    edges += [("44100000", code) for code in ("DE89370400440532013000", *codes, "GL200200100")]
    content = "src,dst\n" + "\n".join(map(",".join, edges))
    check_graph(submit_file(jobs, tmp_path, content, (), expected_exit_code=0), edges)


@pytest.mark.parametrize("suffix", ["&#13;", "&#xD;", "&#013;", "&#x000D;", ";"])
def test_suffix_after_xml_escaped_names_is_refused(jobs, tmp_path, suffix):
    names = [f"&#{1040 + index};&#1086;&#1074;{ending}" for index in range(8) for ending in ("", "&#1072;")]
    edges = [(name, names[index ^ 1]) for index, name in enumerate(names)]
    content = "src,dst\n" + "".join(f"{source},{target}{suffix}\n" for source, target in edges)
    assert "in different forms" in submit_file(jobs, tmp_path, content, (), expected_exit_code=2).stderr
    content = content.replace(f"{suffix}\n", "\n")
    check_graph(submit_file(jobs, tmp_path, content, (), expected_exit_code=0), edges)


@pytest.mark.parametrize(
    "literal", ["b'NULL'", "b''", "b'   '", r"b'\n'", r"b'\t'", r"b'\\N'", r"b'NULL\t'", r"b'\xc2\xa0'"]
)
def test_missing_value_in_a_bytes_literal_is_no_account(jobs, tmp_path, literal):
    content = f"src,dst\nb'ACC1',b'ACC2'\nb'ACC2',{literal}\n{literal},b'ACC1'\nb'ACC3',b'ACC1'\n"
    assert "is empty" in submit_file(jobs, tmp_path, content, (), expected_exit_code=2).stderr
    result = submit_file(jobs, tmp_path, content, ("--max-rejected-rows", "2"), expected_exit_code=0)
    check_graph(result, [("b'ACC1'", "b'ACC2'"), ("b'ACC3'", "b'ACC1'")])


def test_subtotal_with_the_form_of_a_transfer_is_a_transfer(submit_content):
    """A stated limit: the file has the same bytes as one with a transfer of the type Z."""
    content = insert_row("type,src,dst\n", "wire,{},{}\n", "Z,150,6017\n")
    check_graph(submit_content(content, (), expected_exit_code=0), [*RING, ("150", "6017")])


def test_unknown_placeholder_is_an_account(submit_content):
    """A stated limit: the file has the same bytes as one with an account of that name."""
    edges = [("AC1", "TBD"), ("TBD", "AC1")]
    check_graph(submit_content("src,dst\n" + format_rows(edges), (), expected_exit_code=0), edges)


@pytest.mark.parametrize("marker", ["NOTPROVIDED", "NotProvided", "NOT PROVIDED", "NONREF", "NOTAVAILABLE"])
def test_marker_of_a_payment_format_is_no_account(submit_content, marker):
    content = f"src,dst\nAC1,AC2\nAC2,{marker}\n{marker},AC1\n"
    assert marker in submit_content(content, (), expected_exit_code=2).stderr
    check_graph(submit_content(content, ("--max-rejected-rows", "2"), expected_exit_code=0), [("AC1", "AC2")])
