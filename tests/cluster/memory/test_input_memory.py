"""A node stays within --node-memory, whatever sizes its input files dictate."""

import json
import re

import duckdb
import pyarrow
import pyarrow.parquet
import pytest

from tests.harness import processes
from tests.harness.cluster import LocalCluster

ACCOUNT_COUNT = 30
CYCLE_COUNT = ACCOUNT_COUNT // 3
ONE_PAGE = dict.fromkeys(("data_page_size", "max_rows_per_page", "row_group_size"), 1 << 30)


def make_triangles(row_count):
    accounts = [f"DE{index:020}" for index in range(ACCOUNT_COUNT)]
    targets = [accounts[index // 3 * 3 + (index + 1) % 3] for index in range(ACCOUNT_COUNT)]
    table = pyarrow.table({"source": accounts * 1000, "target": targets * 1000})
    return pyarrow.concat_tables([table] * (row_count // len(table)))


def write_large_pages(path, row_count):
    pyarrow.parquet.write_table(make_triangles(row_count), path, use_dictionary=False, **ONE_PAGE)


def write_large_dictionary(path, value_count):
    values = pyarrow.array([f"DE{index:020}" for index in range(value_count)])
    sources = list(range(ACCOUNT_COUNT))
    indices = {"source": sources, "target": [index // 3 * 3 + (index + 1) % 3 for index in sources]}
    columns = {name: pyarrow.DictionaryArray.from_arrays(column, values) for name, column in indices.items()}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


def write_long_window(path, row_count):
    """A frame as `zstd --long` writes it from a pipe: a window of 128 MiB, and no size."""
    rows = "".join(f"{row['source']},{row['target']}\n" for row in make_triangles(30_000).to_pylist())
    with pyarrow.CompressedOutputStream(path, "zstd") as stream:
        stream.write(b"source,target\n")
        for _ in range(row_count // 30_000):
            stream.write(rows.encode())
    with path.open("r+b") as file:
        assert file.read(5)[4] & 0xE0 == 0, "the frame has a window descriptor and no size"
        file.write(bytes([(27 - 10) << 3]))


def start_cluster(program, directory, mebibytes, threads=1):
    return LocalCluster(program, directory, nodes=2, threads=threads, node_memory=f"{mebibytes}MiB")


def check_peak_memory(program, cluster, mebibytes):
    peak_bytes = max(processes.read_peak_rss_bytes(node.pid) for node in cluster.list_nodes())
    assert program.is_sanitized() or peak_bytes <= mebibytes << 20


def check_refusal(cluster, job_name, path, expected_message):
    result = cluster.client.run("submit", path, "--job", job_name, "--wait", expected_exit_code=2)
    assert expected_message in result.stdout + result.stderr


@pytest.mark.parametrize(
    ("name", "write_file", "size"),
    [
        ("pages.parquet", write_large_pages, 3_000_000),
        # Each page is larger than the node's memory.
        ("huge-pages.parquet", write_large_pages, 5_400_000),
        ("dictionary.parquet", write_large_dictionary, 1_000_000),
        ("window.csv.zst", write_long_window, 3_000_000),
    ],
)
def test_refusal_of_a_file_names_enough_memory(program, tmp_path, name, write_file, size):
    write_file(path := tmp_path / name, size)
    with start_cluster(program, tmp_path / "small", 128) as cluster:
        result = cluster.client.run("submit", path, "--job", "night", "--wait", expected_exit_code=2)
        check_peak_memory(program, cluster, 128)
    mebibytes = int(
        re.search(rf"{name}: .* --node-memory (\d+)MiB is enough", result.stdout + result.stderr)[1]
    )
    with start_cluster(program, tmp_path / "large", mebibytes, threads=2) as cluster:
        assert cluster.client.submit_job("night", path, wait=True)["cycle_count"] == CYCLE_COUNT
        check_peak_memory(program, cluster, mebibytes)


@pytest.mark.parametrize(
    ("extension", "write_file", "size"),
    [("parquet", write_large_pages, 1_200_000), ("csv.zst", write_long_window, 2_400_000)],
)
def test_large_readers_take_turns(program, tmp_path, extension, write_file, size):
    (directory := tmp_path / "input").mkdir()
    write_file(path := directory / f"0.{extension}", size)
    for index in range(1, 8):
        (directory / f"{index}.{extension}").write_bytes(path.read_bytes())
    with start_cluster(program, tmp_path / "cluster", 256, threads=4) as cluster:
        status = cluster.client.submit_job("night", directory, wait=True)
        assert (status["rows"]["read"], status["cycle_count"]) == (8 * size, CYCLE_COUNT)
        check_peak_memory(program, cluster, 256)


def test_categorical_ids_fit_the_node_memory(program, tmp_path):
    """pandas and Polars store the Arrow type of a categorical column: a dictionary of strings."""
    account_count, path = 2_100_000, tmp_path / "categorical.parquet"
    sources = pyarrow.array(f"DE{index:020}" for index in range(account_count))
    targets = sources.take([index // 3 * 3 + (index + 1) % 3 for index in range(account_count)])
    columns = {"source": sources.dictionary_encode(), "target": targets.dictionary_encode()}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)
    with start_cluster(program, tmp_path / "cluster", 512) as cluster:
        status = cluster.client.submit_job("night", path, max_length=3, wait=True)
        assert status["cycle_count"] == account_count // 3
        check_peak_memory(program, cluster, 512)


def test_large_footer_is_read_on_the_smallest_node(program, tmp_path):
    table = make_triangles(30_000)
    for index in range(150):
        table = table.append_column(f"attribute_{index}", pyarrow.repeat(index, len(table)))
    pyarrow.parquet.write_table(table, path := tmp_path / "footer.parquet", row_group_size=ACCOUNT_COUNT)
    with start_cluster(program, tmp_path / "cluster", 128) as cluster:
        status = cluster.client.submit_job("night", path, wait=True)
        assert (status["rows"]["read"], status["cycle_count"]) == (len(table), CYCLE_COUNT)
        check_peak_memory(program, cluster, 128)


def test_large_parquet_summary_is_checked_on_the_smallest_node(program, tmp_path):
    """The `_metadata` has 300,000 column chunks, and so has the footer of the part that it omits."""
    part_count, directory = 100, tmp_path / "input"
    directory.mkdir()
    table = make_triangles(30_000)[:ACCOUNT_COUNT]
    for index in range(98):
        table = table.append_column(f"attribute_{index}", pyarrow.repeat(index, len(table)))
    footers = []
    for index in range(part_count):
        path = directory / f"part.{index}.parquet"
        pyarrow.parquet.write_table(table, path, row_group_size=1, metadata_collector=footers)
        footers[-1].set_file_path(path.name)
    pyarrow.parquet.write_metadata(table.schema, directory / "_metadata", footers)
    with start_cluster(program, tmp_path / "cluster", 128) as cluster:
        assert cluster.client.submit_job("night", directory, wait=True)["cycle_count"] == CYCLE_COUNT
        check_peak_memory(program, cluster, 128)
        path.unlink()
        check_refusal(cluster, "missing", directory, f"{path.name}: the file is missing")
        whole_table = pyarrow.concat_tables([table] * part_count)
        pyarrow.parquet.write_table(whole_table, directory / "stale.parquet", row_group_size=1)
        check_refusal(cluster, "stale", directory, "_metadata does not list the file")
        check_peak_memory(program, cluster, 128)


def test_large_commit_markers_are_checked_on_the_smallest_node(program, tmp_path):
    (directory := tmp_path / "input").mkdir()
    pyarrow.parquet.write_table(make_triangles(30_000), directory / "part.parquet")
    names = [f"part-{index:06}-tid-{'0' * 60}-c000.snappy.parquet" for index in range(400_000)]
    (directory / "_committed_1").write_text(json.dumps({"added": names, "removed": []}))
    (directory / "_committed_2").write_text(json.dumps({"added": ["part.parquet"], "removed": names}))
    with start_cluster(program, tmp_path / "cluster", 128) as cluster:
        assert cluster.client.submit_job("night", directory, wait=True)["cycle_count"] == CYCLE_COUNT
        (directory / "_committed_2").write_text(json.dumps({"added": [], "removed": names[:-1]}))
        check_refusal(cluster, "missing", directory, f"{names[-1]}: the file is missing")
        check_peak_memory(program, cluster, 128)


def test_unselected_directory_entries_take_no_memory(program, tmp_path):
    """Each kind of entry has 70 MB of paths. Hard links spare the inodes."""
    directory = tmp_path.joinpath("input", *["d" * 250] * 13)
    directory.mkdir(parents=True)
    (directory / "today.csv").write_text("source,target\n1,2\n2,1\n")
    for kind, name_format in enumerate(("{}.csv", ".{}.csv.crc", "{}.csv.part", "_{}")):
        (target := tmp_path / f"empty-{kind}").touch()
        for index in range(20_000):
            (directory / name_format.format(f"{index:0200}")).hardlink_to(target)
    with start_cluster(program, tmp_path / "cluster", 128) as cluster:
        for index, pattern in enumerate(("today.csv", "today*.csv", "**/today.csv")):
            status = cluster.client.submit_job(f"night-{index}", directory / pattern, wait=True)
            assert status["cycle_count"] == 1
        check_peak_memory(program, cluster, 128)


def test_default_pages_of_duckdb_are_read_on_the_smallest_node(program, tmp_path):
    """DuckDB writes each column of a row group as one page: here 8 MB for an ID."""
    account_count, path = 60_000, tmp_path / "duckdb.parquet"
    duckdb.connect(config={"threads": 1}).sql(
        f"""copy (select sha256((i % {account_count})::varchar) as source,
                         sha256((i % {account_count} // 3 * 3 + (i + 1) % 3)::varchar) as target,
                         i / 100 as amount, (timestamp '2026-01-01' + to_seconds(i))::varchar as "timestamp"
                  from range(400000) rows(i)) to '{path}'"""
    )
    with start_cluster(program, tmp_path / "cluster", 128) as cluster:
        status = cluster.client.submit_job("night", path, min_amount=0, since="2026-01-01", wait=True)
        assert status["cycle_count"] == account_count // 3
        check_peak_memory(program, cluster, 128)


def write_long_paths(directory, file_count):
    directory = directory.joinpath(*["d" * 250] * 14)
    directory.mkdir(parents=True)
    for index in range(file_count):
        (directory / f"{index}.csv").write_text(f"source,target\n{index},{index ^ 1}\n")
    return directory


# The limit is about 8,000 of these files.
@pytest.mark.parametrize(("file_count", "exit_code"), [(7500, 0), (12_500, 2)])
def test_file_lists_of_successive_jobs_fit_or_are_refused(program, tmp_path, file_count, exit_code):
    directory = write_long_paths(tmp_path / "input", file_count)
    with LocalCluster(program, tmp_path / "cluster", nodes=1, threads=1, node_memory="256MiB") as cluster:
        for job in ("first", "second"):
            cluster.client.run("submit", directory, "--job", job, "--wait", expected_exit_code=exit_code)
        check_peak_memory(program, cluster, 256)


@pytest.mark.parametrize("node_local", [False, True])
def test_refusal_of_a_long_file_list_names_enough_memory(program, tmp_path, node_local):
    file_count = 7000
    directory = write_long_paths(tmp_path / "input", file_count)
    options = ["--node-local", "--expect-files", file_count] if node_local else []
    submission = ["submit", directory, "--job", "night", "--wait", *options]
    with start_cluster(program, tmp_path / "small", 128) as cluster:
        result = cluster.client.run(*submission, expected_exit_code=2)
        check_peak_memory(program, cluster, 128)
    listed_count = file_count * (2 if node_local else 1)
    pattern = rf"list of {listed_count} input files .* --node-memory (\d+)MiB is enough"
    mebibytes = int(re.search(pattern, result.stdout + result.stderr)[1])
    with start_cluster(program, tmp_path / "large", mebibytes) as cluster:
        cluster.client.run(*submission)
        cluster.client.run("export", "night", tmp_path / "export")
        check_peak_memory(program, cluster, mebibytes)
    manifest = json.loads((tmp_path / "export/manifest.json").read_text())
    assert (len(manifest["input_files"]), manifest["cycle_count"]) == (file_count, file_count // 2)
