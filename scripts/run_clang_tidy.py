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
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The keys contain no absolute path of the checkout, so clones share this directory.
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "zinnia-tidy")
CLANG_TIDY = "clang-tidy-19"
# See cmake/source_batches.cmake.
BATCH_SUFFIX = ".batch.cc"


@dataclass(frozen=True)
class TranslationUnit:
    path: Path
    compiler: str
    options: list[str]
    # One file, or those that a batch includes.
    sources: list[Path]


def list_batch_sources(batch: Path) -> list[Path]:
    candidates = [ROOT / directory / name
                  for name in re.findall(r'#include "(.*)"', batch.read_text())
                  for directory in ("src", "tests")]
    return [path for path in candidates if path.exists()]


def read_units(build_directory: Path) -> list[TranslationUnit]:
    units = []
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        path = Path(entry["file"])
        is_batch = path.name.endswith(BATCH_SUFFIX)
        if is_batch or not path.resolve().is_relative_to(build_directory):
            command = shlex.split(entry["command"])
            units.append(TranslationUnit(path, command[0], command[1:command.index("-o")],
                                         list_batch_sources(path) if is_batch else [path]))
    return units


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def compute_cache_key(unit: TranslationUnit) -> str:
    """Hashes everything that can change the result for `unit`."""
    rule = subprocess.run([unit.compiler, *unit.options, "-M", "-MG", unit.path],
                          stdout=subprocess.PIPE, text=True, check=False).stdout
    paths = [Path(name) for name in shlex.split(rule.replace("\\\n", ""))[1:]]
    paths += [*unit.sources, ROOT / ".clang-tidy", Path(__file__),
              Path(shutil.which(CLANG_TIDY) or CLANG_TIDY)]
    digest = hashlib.sha256("\0".join(unit.options).replace(str(ROOT), "").encode())
    for path in filter(Path.exists, paths):
        digest.update(hash_file(path))
    return digest.hexdigest()


def locate_line(sources: list[Path], line_number: int) -> str:
    """Returns FILE:LINE for a line of the concatenation of `sources`."""
    for source in sources[:-1]:
        line_count = source.read_text().count("\n")
        if line_number <= line_count:
            return f"{source}:{line_number}"
        line_number -= line_count
    return f"{sources[-1]}:{line_number}"


def check_unit(unit: TranslationUnit) -> bool:
    marker = CACHE_DIRECTORY / compute_cache_key(unit)
    if marker.exists():
        return True
    # The filter is anchored, so generated headers stay excluded in a checkout below ~/src.
    header_filter = f"--header-filter=^{re.escape(str(ROOT))}/(src|tests|examples)/"
    # Some checks see only the main file, so a batch is concatenated instead of included.
    with tempfile.NamedTemporaryFile("w", suffix=".cc") as main_file:
        main_file.writelines(source.read_text() for source in unit.sources)
        main_file.flush()
        result = subprocess.run(
            [CLANG_TIDY, "--quiet", f"--config-file={ROOT / '.clang-tidy'}", header_filter,
             main_file.name, "--", *unit.options, "-Wno-unknown-warning-option",
             f"-iquote{unit.sources[0].parent}"],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        output = re.sub(re.escape(main_file.name) + r":(\d+)",
                        lambda match: locate_line(unit.sources, int(match[1])), result.stdout)
        print(f"{CLANG_TIDY} failed on {unit.path}:\n{output}", flush=True)
        return False
    marker.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="contains compile_commands.json")
    parser.add_argument("--only", type=Path, nargs="+", default=[ROOT], metavar="PATH",
                        help="check only the units with a .cc file at or below one of these paths")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    units = [unit for unit in read_units(arguments.build_directory.resolve())
             if any(source.is_relative_to(path.resolve())
                    for source in unit.sources for path in arguments.only)]
    # The largest units start first, so that none of them runs alone at the end.
    units.sort(key=lambda unit: -sum(source.stat().st_size for source in unit.sources))
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_unit, units))
    print(f"{sum(results)} of {len(results)} translation units are clean")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
