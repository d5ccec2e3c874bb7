#!/usr/bin/env python3
"""Audits shards, lanes, detours, upgrades, restores and backlogs on this machine.

Each case runs in network and PID namespaces of its own. Exits with 1 if one fails.
"""
import argparse
import concurrent.futures
import json
import os
import shutil
import subprocess
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / "scripts"), str(REPOSITORY / "tests" / "packets")]
from features import (load_cases, placement_cases, program_cases, random_cases,  # noqa: E402,F401
                      site_loss_cases)
from features.audit import Audit  # noqa: E402
from features.cluster import CONTROLLERS, Cluster  # noqa: E402
from features.registry import CASES  # noqa: E402
from namespace_lab import enter_sandbox  # noqa: E402

# Beyond the duration of the random rounds.
CASE_TIMEOUT_S = 420
ERROR_RULES = {TimeoutError: "stalled", RuntimeError: "refused",
               ChildProcessError: "program_exited"}
SUMMARY_COUNTS = ["packets_sent", "packets_lost_before_exemptions", "faults"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for records and logs")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE",
                        help=f"default: {' '.join(CASES)}")
    parser.add_argument("--previous-release", type=Path,
                        default=REPOSITORY / ".cache" / "previous-release" / "bin",
                        help="the programs from which the case `upgrade` starts")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=60,
                        help="for how long each random case starts rounds")
    parser.add_argument("--jobs", type=int, default=4, help="cases at once; each needs two cores")
    parser.add_argument("--failure-timeout-ms", default="60", help="of the switches")
    parser.add_argument("--worker-case", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_case(arguments: argparse.Namespace) -> None:
    """Writes the verdict to result.json. A timeout or a failed request is a violation too."""
    enter_sandbox()
    case = CASES[arguments.worker_case]
    directory = arguments.output_directory.resolve() / arguments.worker_case
    cluster = Cluster(case.topology, directory, arguments.binary_directory.resolve(),
                      arguments.previous_release.resolve())
    cluster.layout.switch_arguments += ["--failure-timeout-ms", arguments.failure_timeout_ms]
    audit = Audit(cluster, arguments.seed)
    cluster.start_machines()
    try:
        case.run_steps(audit, arguments.duration_s)
        audit.check_records()
    except tuple(ERROR_RULES) as error:
        traceback.print_exc()
        audit.check_condition(False, ERROR_RULES[type(error)], str(error))
        for path in ["/status", *(f"/slices/{name}?stale=true" for name in audit.specs)]:
            cluster.api.call_controller(CONTROLLERS[0], "GET", path)
    verdict = audit.verdict
    (directory / "result.json").write_text(json.dumps({
        "violations": verdict.violations, "examples": verdict.examples, "counts": verdict.counts,
        "worst_delay_s": max(verdict.worst_delays_s.values(), default=0),
        "max_stall_s": audit.max_stall_s}, indent=1))


def run_worker(arguments: argparse.Namespace, name: str) -> dict:
    directory = arguments.output_directory / name
    directory.mkdir()
    start_time = time.monotonic()
    with (directory / "audit.log").open("w") as log:
        try:
            subprocess.run([sys.executable, "-B", *sys.argv, "--worker-case", name], stdout=log,
                           stderr=log, timeout=arguments.duration_s + CASE_TIMEOUT_S, check=True)
            result = json.loads((directory / "result.json").read_text())
        except subprocess.SubprocessError as error:
            result = {"violations": {"unfinished": 1}, "counts": {}, "worst_delay_s": 0,
                      "max_stall_s": 0, "examples": [f"{type(error).__name__}; see {log.name}"]}
    for store_directory in [*directory.glob("c?/store"), *directory.glob("saved")]:
        shutil.rmtree(store_directory, ignore_errors=True)
    counts = ", ".join(f"{result['counts'].get(key, 0)} {key}" for key in SUMMARY_COUNTS)
    print(f"{name}: {result['violations'] or 'passed'} in {time.monotonic() - start_time:.0f} s; "
          f"{counts}; worst delay {result['worst_delay_s']:.2f} s; "
          f"longest stall of the audit {result['max_stall_s']:.2f} s",
          *result["examples"], sep="\n    ", flush=True)
    return result


def main() -> None:
    arguments = parse_arguments()
    if arguments.worker_case:
        run_case(arguments)
        # The end of process 1 ends the other processes of its namespace.
        sys.stdout.flush()
        os._exit(0)
    arguments.output_directory.mkdir(parents=True)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda name: run_worker(arguments, name), arguments.cases))
    totals = sum((Counter(result["counts"]) for result in results), Counter())
    print(json.dumps(totals, sort_keys=True))
    sys.exit(any(result["violations"] for result in results))


if __name__ == "__main__":
    main()
