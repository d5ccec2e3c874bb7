#!/usr/bin/python3
"""Prints the instructions and data cache misses per packet of node_benchmark's cases.

Callgrind counts them with a fixed cache model, so the load of the machine has no effect. The cipher
library is left out, because Valgrind cannot run the instructions that it uses on current CPUs.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

BUDGET_PATH = Path(__file__).with_name("instruction_budgets.json")
DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/tests/node_benchmark"
CALLGRIND_COMMAND = [
    "/usr/bin/valgrind", "--quiet", "--tool=callgrind", "--instr-atstart=no",
    "--collect-atstart=no", "--cache-sim=yes", "--I1=32768,8,64", "--D1=32768,8,64",
    "--LL=1048576,16,64", "--compress-strings=no",
]
MAX_EXCESS = 0.02
# A change of the memory layout alone moves the misses per packet by up to this many.
MISS_TOLERANCE = 1.0


@dataclass
class Cost:
    instructions: float = 0
    misses: float = 0


def parse_profile(text: str, packet_count: float) -> dict[str, Cost]:
    """Returns each function's own cost per packet, from a file in Callgrind's format."""
    costs: dict[str, Cost] = defaultdict(Cost)
    event_names: list[str] = []
    library = function = ""
    lines = iter(text.splitlines())
    for line in lines:
        if line.startswith("events:"):
            event_names = line.split()[1:]
        elif line.startswith("ob="):
            library = line[3:]
        elif line.startswith("fn="):
            function = line[3:]
        elif line.startswith("calls="):
            next(lines)  # The callee's inclusive cost.
        elif line and line[0] in "0123456789+-*" and "libIPSec_MB" not in library:
            events = dict(zip(event_names, map(int, line.split()[1:])))
            costs[function].instructions += events.get("Ir", 0) / packet_count
            costs[function].misses += (events.get("DLmr", 0) + events.get("DLmw", 0)) / packet_count
    return costs


def run_case(command: list[str], case: str, recording_path: Path) -> float:
    """Returns the number of packets. The caller's environment could change the C library's code."""
    process = subprocess.run(
        [*command, f"--benchmark_filter=^measure_node/{case}/", "--benchmark_format=json"],
        env={"ZINNIA_RECORDING": str(recording_path)}, capture_output=True, text=True)
    if process.returncode != 0 or not process.stdout:
        sys.exit(f"{case}: {command[-1]} failed: {process.stderr}")
    result = json.loads(process.stdout)["benchmarks"][0]
    if "error_message" in result:
        sys.exit(f"{case}: {result['error_message']}")
    return float(result["packets"])


def measure_case(program: Path, case: str, output_directory: Path) -> dict[str, Cost]:
    profile_path = output_directory / f"{case}.callgrind"
    with tempfile.NamedTemporaryFile() as recording:
        run_case([str(program)], case, Path(recording.name))
        packet_count = run_case(
            [*CALLGRIND_COMMAND, f"--callgrind-out-file={profile_path}", str(program)], case,
            Path(recording.name))
    return parse_profile(profile_path.read_text(), packet_count)


def list_excesses(case: str, cost: Cost, budget: Cost) -> list[str]:
    limits = Cost(budget.instructions * (1 + MAX_EXCESS),
                  budget.misses * (1 + MAX_EXCESS) + MISS_TOLERANCE)
    return [f"{case}: {value:.1f} {name} per packet exceed the limit of {vars(limits)[name]:.1f}"
            for name, value in vars(cost).items() if value > vars(limits)[name]]


def print_profile(costs: dict[str, Cost], function_count: int) -> None:
    ranking = sorted(costs.items(), key=lambda item: -item[1].instructions)
    for function, cost in ranking[:function_count]:
        name = function.replace("zinnia::", "").replace("(anonymous namespace)::", "")
        name = name.split("(")[0][:100]
        print(f"{'':18}{cost.instructions:12.1f}{cost.misses:8.2f}  {name}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help="default: every case that has a budget")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--jobs", type=int, default=6, help="cases that run in parallel")
    parser.add_argument("--profile", type=int, nargs="?", const=50, default=0, metavar="COUNT",
                        help="also print the COUNT functions with the most instructions")
    parser.add_argument("--output-directory", type=Path,
                        help="keep CASE.callgrind there, for callgrind_annotate")
    parser.add_argument("--budgets", type=Path, default=BUDGET_PATH)
    action = parser.add_mutually_exclusive_group()
    action.add_argument("--check", action="store_true",
                        help="fail if a case exceeds its budget by more than 2%%")
    action.add_argument("--update", action="store_true", help="store the results as the budgets")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    budgets = json.loads(arguments.budgets.read_text())
    cases = arguments.cases or list(budgets)
    excesses: list[str] = []
    print(f"{'per packet':18}{'instructions':>12}{'misses':>8}  budget")
    with tempfile.TemporaryDirectory() as temporary_directory, \
            ThreadPoolExecutor(arguments.jobs) as executor:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        profiles = executor.map(
            lambda case: measure_case(arguments.program, case, directory), cases)
        for case, costs in zip(cases, profiles):
            total = Cost(round(sum(cost.instructions for cost in costs.values())),
                         round(sum(cost.misses for cost in costs.values()), 1))
            budget = Cost(**budgets.get(case, {}))
            print(f"{case:18}{total.instructions:12}{total.misses:8}  "
                  f"{budget.instructions} / {budget.misses}", flush=True)
            print_profile(costs, arguments.profile)
            excesses += list_excesses(case, total, budget)
            budgets[case] = vars(total)
    if arguments.update:
        arguments.budgets.write_text(json.dumps(budgets, indent=2) + "\n")
    if arguments.check and excesses:
        sys.exit("\n".join(excesses))


if __name__ == "__main__":
    main()
