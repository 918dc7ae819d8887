"""Open bugs of deliveries and partitioned tables. journal/bugs has a file for each."""

import pyarrow
import pyarrow.parquet

from tests.cluster.jobs import create_job_name
from tests.cluster.test_known_issues import mark_known_issue
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until


@mark_known_issue("a node without part 0 cannot tell its part from a download")
def test_node_local_dask_parts_are_read(private_cluster):
    client = private_cluster.client
    for index, node in enumerate(private_cluster.list_nodes()[:2]):
        write_edges(node.data_directory / f"inbox/{index}.part", [(f"100{index}", f"100{1 - index}")])
    client.submit_job("job", "inbox", node_local=True, expect_files=2)
    wait_until(lambda: client.get_status("job")["state"] in ("complete", "stalled"), "the input is listed")
    assert "still being written" not in client.get_status("job")["reason"]
    assert client.wait_for_job("job")["cycle_count"] == 1


@mark_known_issue("the key is named like an attribute, so its values are not compared with the accounts")
def test_label_below_an_endpoint_key_with_an_attribute_name_is_no_account(jobs, tmp_path):
    for index in range(3):
        (directory := tmp_path / f"entity=B{index}").mkdir()
        table = pyarrow.table({"counterparty": [f"B{(index + 1) % 3}"], "label": ["rent"]})
        pyarrow.parquet.write_table(table, directory / "data.parquet")
    arguments = ["--job", create_job_name(), "--wait", "--json"]
    result = jobs.client.run("submit", tmp_path, *arguments, expected_exit_code=None)
    assert result.exit_code == 2 or result.parse_json()["cycle_count"] == 1
