"""The README's known issues of delimited text. Each case is expected to fail until it is read correctly."""

import pytest

from tests.cluster.test_known_issues import mark_known_issue
from tests.cluster.test_text_rows import AMBIGUOUS_FILES, check_graph, insert_row, submit_file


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


@mark_known_issue("a transfer of a rare type has the row count as an ID by chance")
def test_subtotal_among_types_is_refused(jobs, tmp_path):
    content = insert_row("type,src,dst\n", "wire,{},{}\n", "Z,150,6017\n")
    result = submit_file(jobs, tmp_path, content, (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue("only the exact row count at every row would show these subtotals")
def test_late_subtotals_among_integers_of_varying_size_are_refused(jobs, tmp_path):
    batch = "".join(f"wire,{10 + 37 * index},{47 + 37 * index}\n" for index in range(300))
    rows = "".join(f"{batch}Z,300,{6017 + index}\n" for index in range(3))
    result = submit_file(jobs, tmp_path, f"type,src,dst\n{rows}{batch}", (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue("a complete VAT number has the same form")
def test_iban_cut_to_the_size_of_a_vat_number_beside_a_bic_is_refused(jobs, tmp_path):
    iban = "DE89370400440532013000"
    rows = "".join(f"{44100000 + index},{44100001 + index}\n" for index in range(300))
    content = f"src,dst\n{rows}{iban},44100000\n44100000,DEUTDEFF500\n44100001,{iban[:11]}"
    result = submit_file(jobs, tmp_path, content, (), expected_exit_code=None)
    assert result.exit_code == 2, result


@mark_known_issue(
    "the suffix is no usual escape, and the sources have its punctuation at the same index from the end"
)
def test_arbitrary_suffix_after_punctuated_ids_is_refused(jobs, tmp_path):
    rows = "".join(f"corp\\u{10 + index},corp\\u{10 + (index ^ 1)}\\eol\n" for index in range(80))
    result = submit_file(jobs, tmp_path, "src,dst\n" + rows, (), expected_exit_code=None)
    assert result.exit_code == 2, result
