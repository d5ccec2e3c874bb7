"""Adds tests of one build directory to a ctest directory that several builds share.

One ctest run then keeps every core busy, instead of waiting for each build's slowest test.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

# The pool has this many of ctest's slots per core. A system test starts a cluster of processes,
# which uses about one core on average, and more in bursts.
SLOTS_PER_CORE = 3
SLOTS_PER_SYSTEM_TEST = 5
# These unit tests take minutes under the sanitizers.
LONG_TEST_PREFIXES = ("function.transfers", "function.sharded", "fuzz.", "node.Backlog.")


def quote_value(value: object) -> str:
    text = ";".join(value) if isinstance(value, list) else str(value)
    return f"[====[{text}]====]"


def estimate_cost(test: dict[str, Any], is_system_test: bool, core_count: int) -> int:
    """Returns a rank by typical duration. Ctest starts the tests with the highest cost first."""
    # Ctest fills freed slots with smaller tests, so one with several cores starts first or last.
    if core_count > 1:
        return 5
    if test["name"].startswith(LONG_TEST_PREFIXES):
        return 4
    if is_system_test:
        return 3 if any(argument.endswith(".py") for argument in test["command"]) else 2
    return 1 if test["name"].startswith("simulation.") else 0


def format_test(test: dict[str, Any], name_prefix: str) -> str:
    properties = {entry["name"]: entry["value"] for entry in test["properties"]}
    is_system_test = "system" in properties.get("LABELS", [])
    core_count = 1 if is_system_test else properties.get("PROCESSORS", 1)
    properties["PROCESSORS"] = (SLOTS_PER_SYSTEM_TEST if is_system_test
                                else SLOTS_PER_CORE * core_count)
    properties["COST"] = estimate_cost(test, is_system_test, core_count)
    name = quote_value(name_prefix + test["name"])
    command = " ".join(map(quote_value, test["command"]))
    settings = " ".join(f"{key} {quote_value(value)}" for key, value in properties.items())
    return f"add_test({name} {command})\nset_tests_properties({name} PROPERTIES {settings})\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool_directory", type=Path)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("selection", nargs=argparse.REMAINDER, help="options of ctest")
    arguments = parser.parse_args()
    tests = json.loads(subprocess.check_output(
        ["ctest", "--test-dir", arguments.build_directory, "--show-only=json-v1",
         *arguments.selection]))["tests"]
    if not tests:
        parser.error(f"{arguments.selection} selects no test of {arguments.build_directory}")
    with (arguments.pool_directory / "CTestTestfile.cmake").open("a") as test_file:
        test_file.writelines(format_test(test, f"{arguments.build_directory}/") for test in tests)


if __name__ == "__main__":
    main()
