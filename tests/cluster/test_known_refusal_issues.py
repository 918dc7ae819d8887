"""Valid input that is refused because it has the form of damaged input. journal/bugs has a file for each."""

from tests.cluster.test_known_issues import mark_known_issue
from tests.cluster.test_table_directories import write_partitioned_table
from tests.harness.graphs import write_edges


@mark_known_issue("a final character reference is taken for a suffix")
def test_xml_escaped_names_that_extend_one_another_are_read(jobs, tmp_path):
    names = [f"&#{1040 + index};&#1086;&#1074;{ending}" for index in range(8) for ending in ("", "&#1072;")]
    path = write_edges(tmp_path / "edges.csv", [(name, names[index ^ 1]) for index, name in enumerate(names)])
    assert jobs.run_job(path)["cycle_count"] == 8


@mark_known_issue("a numeric attribute is taken for the endpoint beside numeric accounts")
def test_edge_list_with_many_codes_below_a_numeric_attribute_is_read(jobs, tmp_path):
    rows = [(f"U{index}", 2000 + index, 1001) for index in range(500)]
    write_partitioned_table(tmp_path, ("user", "counterparty", "branch"), rows, "format parquet")
    assert jobs.run_job(tmp_path)["edge_count"] == len(rows)
