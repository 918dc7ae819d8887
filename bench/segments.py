"""Checks that a fault neither loses nor rewrites a committed segment."""

import contextlib
import hashlib
from collections import defaultdict
from collections.abc import Container, Iterable

from tests.harness.cluster import Node
from tests.harness.program import JsonObject

# The distinct hashes of each segment's copies, by blob ID.
type SegmentHashes = dict[str, set[str]]


def hash_segment_files(nodes: Iterable[Node], blob_ids: Container[str] | None = None) -> SegmentHashes:
    """Hash the durable copies on `nodes` of the segments in `blob_ids`, or of all, committed or not."""
    hashes = defaultdict(set)
    for path in [path for node in nodes for path in node.data_directory.rglob("*+segment-*.blob")]:
        blob_id = path.stem.replace("+", "/")
        if blob_ids is None or blob_id in blob_ids:
            # A node may remove an uncommitted copy at any time.
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                hashes[blob_id].add(hashlib.file_digest(file, "sha256").hexdigest())
    return dict(hashes)


def check_earlier_segments(
    hashes_at_fault: SegmentHashes, cycle_count_at_fault: int, segments: list[JsonObject], nodes: list[Node]
) -> JsonObject:
    """`segments` are those of the complete job, and `nodes` are the surviving nodes.

    The segments that were on disk at the fault must be byte-identical, and must hold at least the cycles that
    were committed by then.
    """
    earlier_segments = [segment for segment in segments if segment["id"] in hashes_at_fault]
    final_hashes = hash_segment_files(nodes, hashes_at_fault)
    for blob_id in (segment["id"] for segment in earlier_segments):
        before, after = hashes_at_fault[blob_id], final_hashes.get(blob_id)
        assert len(before) == 1 and after == before, f"segment {blob_id} changed from {before} to {after}"
    cycle_count = sum(segment["cycle_count"] for segment in earlier_segments)
    assert cycle_count >= cycle_count_at_fault, (
        f"{cycle_count_at_fault} cycles were committed at the fault, but earlier segments hold {cycle_count}"
    )
    return {"cycle_count_at_fault": cycle_count_at_fault, "identical_segment_count": len(earlier_segments)}
