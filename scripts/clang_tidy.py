"""Runs clang-tidy on the translation units of the release build that changed since they last passed."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD_DIRECTORY = Path("build/release").resolve()
CONFIGURATION = Path(".clang-tidy")


def check_file(source: Path, object_file: Path) -> bool:
    # The build tracks the headers, so the object file is newer than the stamp after any relevant change.
    stamp = object_file.with_suffix(".tidy")
    if stamp.exists() and all(
        stamp.stat().st_mtime > path.stat().st_mtime for path in (object_file, CONFIGURATION)
    ):
        return True
    command = ["clang-tidy", "--quiet", "-p", str(BUILD_DIRECTORY), str(source)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        stamp.touch()
    else:
        print(result.stdout, result.stderr, flush=True)
    return result.returncode == 0


def main() -> None:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    object_files = {
        Path(entry["file"]): BUILD_DIRECTORY / entry["output"]
        for entry in entries
        if not Path(entry["file"]).resolve().is_relative_to(BUILD_DIRECTORY)
    }
    with ThreadPoolExecutor(int(os.environ["ROUNDTRIP_JOBS"])) as pool:
        failure_count = list(pool.map(check_file, object_files, object_files.values())).count(False)
    print(f"clang-tidy: {failure_count} of {len(object_files)} files have findings")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
