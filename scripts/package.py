"""Writes the relocatable package: the program, its shared libraries, etcd, licences and documentation."""

import json
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

ENVIRONMENT = Path(os.environ["ROUNDTRIP_ENVIRONMENT"]).resolve()
PROGRAM = Path("build/release/bin/roundtrip")
ETCD = ENVIRONMENT / "bin/etcd"
# Packages whose code is compiled into the program, so that no shared library reveals them.
HEADER_PACKAGES = {"cli11", "indicators", "libboost-headers", "nlohmann_json"}
DOCUMENTS = ("README.md", "CHANGELOG.md", "docs", "deploy")


def get_package_path() -> Path:
    match = re.search(r"project\(roundtrip VERSION (\S+)", Path("CMakeLists.txt").read_text())
    assert match, "CMakeLists.txt has no project version"
    return Path(f"build/roundtrip-{match[1]}-linux-x86_64.tar.gz")


def find_libraries() -> dict[str, Path]:
    """The environment's shared libraries that the program loads, by the name it loads them under."""
    listing = subprocess.check_output(["ldd", PROGRAM], text=True)
    assert "not found" not in listing, listing
    paths = {name: Path(path).resolve() for name, path in re.findall(r"(\S+) => (.+) \(0x", listing)}
    return {name: path for name, path in paths.items() if path.is_relative_to(ENVIRONMENT)}


def copy_binary(source: Path, target: Path, library_path: str | None) -> None:
    target.parent.mkdir(exist_ok=True)
    shutil.copy(source, target)
    target.chmod(0o755)
    if library_path:
        # RPATH, unlike RUNPATH, takes precedence over LD_LIBRARY_PATH.
        subprocess.run(["patchelf", "--force-rpath", "--set-rpath", library_path, target], check=True)


def copy_licences(bundled_files: list[Path], directory: Path) -> None:
    """Copy the licence texts of the packages that own `bundled_files`, and write an index."""
    relative_paths = {str(path.relative_to(ENVIRONMENT)) for path in bundled_files}
    directory.mkdir()
    lines = []
    for record_path in sorted((ENVIRONMENT / "conda-meta").glob("*.json")):
        record = json.loads(record_path.read_text())
        if record["name"] in HEADER_PACKAGES or not relative_paths.isdisjoint(record["files"]):
            lines.append(f"{record['name']} {record['version']}: {record['license']}\n")
            package_directory = Path(record["extracted_package_dir"])
            if not package_directory.is_dir():
                raise SystemExit(f"{package_directory} with the licence texts is gone: delete {ENVIRONMENT}")
            # A few packages install their licence instead of keeping it with their metadata.
            for texts in (package_directory / "info/licenses", package_directory / "share/licenses"):
                if texts.is_dir():
                    shutil.copytree(texts, directory / record["name"], dirs_exist_ok=True)
    (directory / "INDEX.txt").write_text("".join(lines))


def clear_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def main() -> None:
    package_path = get_package_path()
    with tempfile.TemporaryDirectory(dir="build") as staging_directory:
        root = Path(staging_directory) / package_path.name.removesuffix(".tar.gz")
        root.mkdir()
        libraries = find_libraries()
        copy_binary(PROGRAM, root / "bin/roundtrip", "$ORIGIN/../lib")
        copy_binary(ETCD, root / "bin/etcd", None)  # statically linked
        for name, path in libraries.items():
            copy_binary(path, root / "lib" / name, "$ORIGIN")
        copy_licences([ETCD, *libraries.values()], root / "licenses")
        for path in map(Path, DOCUMENTS):
            (shutil.copytree if path.is_dir() else shutil.copy)(path, root / path)
        (root / "python").mkdir()
        subprocess.run(
            [sys.executable, "-m", "flit_core.wheel", "python", "--outdir", root / "python"],
            check=True,
            stdout=sys.stderr,
        )
        archive_path = Path(staging_directory) / package_path.name
        with tarfile.open(archive_path, "w:gz", compresslevel=6) as archive:
            archive.add(root, root.name, filter=clear_owner)
        archive_path.replace(package_path)
    print(package_path)


if __name__ == "__main__":
    main()
