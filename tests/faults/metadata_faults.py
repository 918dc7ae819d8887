"""Damage to the live fields of a seed's metadata, and restored seeds. The node must be stopped."""

import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

# A revision as a key of etcd's database: eight bytes, an underscore, and eight bytes for the operation.
REVISION_KEY = rb"\0{5}..(.)_\0{7}."


def find_member_directory(data_directory: Path) -> Path:
    return min((data_directory / "metadata").glob("member-*"))


def find_consistent_index_bits(content: bytes, lowest_bit: int, old_value: int) -> list[tuple[int, int]]:
    """In each version, the first bit from `lowest_bit` that has `old_value`.

    The highest index is not live if the process was killed before it committed that page.
    """

    def select_bit(offset: int) -> tuple[int, int]:
        index = int.from_bytes(content[offset : offset + 8])
        bits = (bit for bit in range(lowest_bit, 64) if index >> bit & 1 == old_value)
        bit = next(bits, max(index.bit_length() - 1, 0))
        return offset + 7 - bit // 8, bit % 8

    return [select_bit(match.end()) for match in re.finditer(b"consistent_index", content)]


def find_pattern_bits(content: bytes, pattern: bytes, bit: int) -> list[tuple[int, int]]:
    return [(match.start(1), bit) for match in re.finditer(pattern, content, re.DOTALL)]


# Each gives the (offset, bit) pairs of one field in every stored version, of which one is live.
DATABASE_FIELDS: dict[str, Callable[[bytes], list[tuple[int, int]]]] = {
    "consistent_index_ahead": lambda content: find_consistent_index_bits(content, 5, 0),
    "consistent_index_far_ahead": lambda content: find_consistent_index_bits(content, 40, 0),
    "consistent_index_behind": lambda content: find_consistent_index_bits(content, 4, 1),
    "term_key": lambda content: find_pattern_bits(content, rb"election/ter(m)", 0),
    "term_value": lambda content: find_pattern_bits(content, rb"election/term.{6,16}?\x08\x01\x11(.)", 0),
    "term_revision": lambda content: find_pattern_bits(content, rb"election/term\x10.{1,4}?\x18(.)", 6),
    "job_key": lambda content: find_pattern_bits(content, rb"roundtrip/(j)ob", 0),
    "revision_key": lambda content: find_pattern_bits(content, REVISION_KEY + rb"\n.roundtrip/job", 7),
}
# The supervisor corrects only these in place.
REVISION_FIELDS = ("term_revision", "revision_key")


def flip_database_field(member_directory: Path, field: str) -> None:
    path = member_directory / "data/member/snap/db"
    content = bytearray(path.read_bytes())
    bits = DATABASE_FIELDS[field](bytes(content))
    assert bits, f"{path} has no field {field}"
    for offset, bit in bits:
        content[offset] ^= 1 << bit
    path.write_bytes(content)


def replace_directory(source: Path, destination: Path) -> None:
    """Saves or restores a snapshot, or gives a member another member's data."""
    if destination.exists():
        shutil.rmtree(destination)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


def move_and_copy_directory(source: Path, destination: Path) -> None:
    """As replace_directory, but `destination` gets the original files, with their inodes and creation times.

    A backup that is taken and restored in this way cannot be told from a restored block device.
    """
    shutil.rmtree(destination, ignore_errors=True)
    source.rename(destination)
    replace_directory(destination, source)
