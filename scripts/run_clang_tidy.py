"""Runs clang-tidy in parallel on every translation unit that has changed since it last passed."""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CACHE_DIRECTORY = ROOT / ".cache" / "clang-tidy"
CLANG_TIDY = "clang-tidy-19"


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def compute_cache_key(entry: dict[str, str]) -> str:
    """Hashes everything that can change the result for one compile_commands.json entry."""
    command = shlex.split(entry["command"])
    output_index = command.index("-o")
    del command[output_index:output_index + 2]
    rule = subprocess.run([*command, "-M", "-MG"], cwd=entry["directory"], stdout=subprocess.PIPE,
                          text=True, check=False).stdout
    paths = [Path(entry["directory"], name) for name in shlex.split(rule.replace("\\\n", ""))[1:]]
    paths += [Path(entry["file"]), ROOT / ".clang-tidy", Path(__file__),
              Path(shutil.which(CLANG_TIDY) or CLANG_TIDY)]
    digest = hashlib.sha256(entry["command"].encode())
    for path in filter(Path.exists, paths):
        digest.update(hash_file(path))
    return digest.hexdigest()


def check_entry(build_directory: Path, entry: dict[str, str]) -> bool:
    marker = CACHE_DIRECTORY / compute_cache_key(entry)
    if marker.exists():
        return True
    # The filter is anchored, so generated headers stay excluded in a checkout below ~/src.
    header_filter = f"--header-filter=^{re.escape(str(ROOT))}/(src|tests|examples)/"
    result = subprocess.run(
        [CLANG_TIDY, "--quiet", header_filter, "-p", build_directory, entry["file"]],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        print(f"{CLANG_TIDY} failed on {entry['file']}:\n{result.stdout}", flush=True)
        return False
    marker.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="contains compile_commands.json")
    build_directory = parser.parse_args().build_directory.resolve()
    entries = [entry
               for entry in json.loads((build_directory / "compile_commands.json").read_text())
               if not Path(entry["file"]).resolve().is_relative_to(build_directory)]
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(functools.partial(check_entry, build_directory), entries))
    print(f"{sum(results)} of {len(results)} translation units are clean")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
