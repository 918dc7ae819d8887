"""The README's known issues of delimited text. Each case is expected to fail until it is read correctly."""

import pytest

from tests.cluster.test_known_issues import mark_known_issue
from tests.cluster.test_text_rows import AMBIGUOUS_FILES, SKIP_LINE, check_graph, insert_row, submit_file


@mark_known_issue("the transfer has the form of a later header, a trailer or a cut row")
@pytest.mark.parametrize(
    "name",
    [
        "named_accounts_without_amount",
        "last_transfer_with_trailer_code",
        "short_last_id_without_line_end",
        "types_that_are_record_codes",
    ],
)
def test_ambiguous_transfer_is_read_by_default(jobs, tmp_path, name):
    content, *_, edges = AMBIGUOUS_FILES[name]
    result = submit_file(jobs, tmp_path, content, (), expected_exit_code=None)
    assert result.exit_code == 0, result
    check_graph(result, edges)


@mark_known_issue("the first transfer looks like a header, a header record or a size line")
@pytest.mark.parametrize(
    "content",
    [
        pytest.param("ann,bob\ncy,dan\ndan,eve\neve,cy\n", id="unique_names"),
        pytest.param("950,100001\n100001,100002\n100002,100003\n100003,100001\n", id="rare_id_size"),
        pytest.param("4,3\n1,2\n2,3\n3,1\n", id="size_line_form"),
    ],
)
def test_skip_lines_drops_no_transfer(jobs, tmp_path, content):
    result = submit_file(jobs, tmp_path, content, SKIP_LINE, expected_exit_code=None)
    if result.exit_code == 2:
        return
    assert result.exit_code == 0, result
    check_graph(result, [line.split(",") for line in content.splitlines()])


@mark_known_issue("in a column of words, an unknown label looks like another type of transfer")
def test_subtotal_among_types_is_refused(jobs, tmp_path):
    content = insert_row("type,src,dst\n", "wire,{},{}\n", "Z,150,6017\n")
    result = submit_file(jobs, tmp_path, content, (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue("the suffix is not among the known escapes")
@pytest.mark.parametrize("suffix", [r"\x0d", r"\015", r"\t"])
def test_unknown_escape_after_every_target_is_refused(jobs, tmp_path, suffix):
    rows = "".join(f"AC{1000 + index},AC{1000 + (index ^ 1)}{suffix}\n" for index in range(100))
    result = submit_file(jobs, tmp_path, "src,dst\n" + rows, (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue("the size of an IBAN's country applies only if most IDs are IBANs")
def test_truncated_iban_among_other_ids_is_refused(jobs, tmp_path):
    targets = [f"44{index:08}" if index % 4 else f"DE{index:020}" for index in range(100)]
    rows = "".join(f"44{index + 1:08},{target}\n" for index, target in enumerate(targets))
    result = submit_file(jobs, tmp_path, f"src,dst\n{rows}4400000001,DE{0:015}", (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue("only the lower-case suffix is an escaped line feed")
def test_ids_that_differ_in_the_case_of_a_final_backslash_n_are_refused(jobs, tmp_path):
    result = submit_file(jobs, tmp_path, "src,dst\nCORP\\N,ann\nann,corp\\n\n", (), expected_exit_code=None)
    assert result.exit_code == 2, result
