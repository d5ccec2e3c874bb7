#!/usr/bin/env python3
"""Runs the speed scenarios several times and prints each figure's median and range.

Needs 32 idle cores. A run that is invalid or breaks a promise is named and left out of the medians.
"""

import argparse
import collections
import dataclasses
import json
import pathlib
import statistics
import subprocess
import sys
import tempfile
from typing import Any

import yaml

from event_scenarios import EVENT_SCENARIOS
from summary import describe_failure

ROOT = pathlib.Path(__file__).resolve().parents[1]
CONTROLLER_VARIANTS = ["distant", "absent"]
CONTROLLER_RTT_MS = 30
# By this time, switches and controllers have given up connections that are partitioned from time 0.
CRASH_TIME_S = 5
COMMON_FIGURES = [
    "excess_us.move_max", "excess_us.control_max", "moves.median_duration_s", "moves.elections",
    "steady.one_way_p50_us", "steady.one_way_p99_us"]
RATE_FIGURES = [
    "search.highest_lossless_rate", "load.packets_per_s", "steady.packets_per_primary_core_s",
    "steady.packets_per_total_core_s", "steady.bytes_per_firewall_entry"]
# The report fields of each scenario, besides COMMON_FIGURES.
FIGURES = {
    **{name: [field for item in scenario.figures for field in (item.field, item.control) if field]
       for name, scenario in EVENT_SCENARIOS.items()},
    **dict.fromkeys(["throughput", "flow-setup", "large-tenant", "bulk-tenant"], RATE_FIGURES),
}


@dataclasses.dataclass
class Overrides:
    """Changes to a scenario. Each is the command line option of the same name."""

    repeat: int | None = None
    warmup_s: float | None = None
    hold_s: float | None = None
    rate: float | None = None
    tenant_count: int | None = None
    backups: int | None = None
    poll_us: int | None = None
    cpus_per_switch: int | None = None
    controllers: str | None = None


def build_crash_events(events: list[dict[str, Any]], controllers: str) -> list[dict[str, Any]]:
    """Returns one run of the first crash in `events`, with `controllers` distant or absent."""
    crash = next((event["crash"] for event in events for event in event.get("cycle", [event])
                  if "crash" in event), None)
    if crash is None:
        sys.exit("--controllers needs a scenario with a crash event, such as peak-crash")
    crash = {"duration_s": CRASH_TIME_S} | crash
    fault = {"target": {"name": "c*", "count": 3}, "channels": ["control"],
             "duration_s": CRASH_TIME_S + crash["duration_s"]}
    return [{"partition": fault} if controllers == "absent" else
            {"impair": fault | {"impairment": {"delay_ms": CONTROLLER_RTT_MS / 2}}},
            {"at_s": CRASH_TIME_S, "crash": crash}]


def load_scenario(name: str, overrides: Overrides) -> dict[str, Any]:
    """Returns scenarios/NAME.yaml with `overrides` applied."""
    scenario: dict[str, Any] = yaml.safe_load((ROOT / "scenarios" / f"{name}.yaml").read_text())
    if overrides.repeat is not None:
        for event in scenario.get("events", []):
            event["repeat"] = overrides.repeat
    if overrides.warmup_s is not None:
        scenario["warmup_s"] = overrides.warmup_s
    if overrides.hold_s is not None and "search" in scenario:
        scenario["duration_s"] = overrides.hold_s
    if overrides.rate is not None and "search" in scenario:
        scenario["tenants"][0]["traffic"][scenario.pop("search")["rate"]] = overrides.rate
    if overrides.tenant_count is not None:
        scenario["tenants"][0]["count"] = overrides.tenant_count
    if overrides.backups is not None:
        for tenant in scenario["tenants"]:
            tenant["slice"]["backups"] = overrides.backups
            for vswitch in tenant["slice"]["vswitches"]:
                del vswitch.get("initial_backups", [])[overrides.backups:]
    settings = {"poll_us": overrides.poll_us, "cpus_per_switch": overrides.cpus_per_switch}
    for site in scenario["topology"]["sites"]:
        for machine in site["machines"]:
            for switch in machine.get("switches", []):
                switch.update({key: value for key, value in settings.items() if value is not None})
    if overrides.controllers is not None:
        scenario["events"] = build_crash_events(scenario.get("events", []), overrides.controllers)
    return scenario


def run_scenario(scenario: dict[str, Any], seed: int, options: argparse.Namespace,
                 plot_path: pathlib.Path | None = None) -> dict[str, Any]:
    """Returns the lab's report, or a report that is invalid if the lab wrote none."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = pathlib.Path(directory, "scenario.yaml")
        report_path = pathlib.Path(directory, "report.json")
        scenario_path.write_text(yaml.safe_dump(scenario))
        report_path.touch()
        plot_arguments = ["--html", str(plot_path)] if plot_path else []
        exit_code = subprocess.call(
            [options.binary_directory / "zinnia-lab", "run", scenario_path, "--seed", str(seed),
             "--report", report_path, *plot_arguments], stdout=sys.stderr)
        report: dict[str, Any] = json.loads(report_path.read_text() or "{}")
    return report or {"valid": False, "violations": [],
                      "invalid_reason": f"zinnia-lab exited with {exit_code} and wrote no report"}


def measure_scenario(name: str, options: argparse.Namespace) -> bool:
    """Prints the figures of one scenario. Returns True if every run passed."""
    values = collections.defaultdict(list)
    failures = []
    overrides = Overrides(**{field.name: getattr(options, field.name)
                             for field in dataclasses.fields(Overrides)})
    for seed in range(options.runs):
        plot_path = options.plot_directory and options.plot_directory / f"{name}-{seed}.html"
        report = run_scenario(load_scenario(name, overrides), seed, options, plot_path)
        if failure := describe_failure(report):
            failures.append(f"seed {seed}: {failure}")
            continue
        for figure in dict.fromkeys(FIGURES[name] + COMMON_FIGURES):
            group, field = figure.split(".")
            if field in report.get(group, {}):
                values[figure].append(report[group][field])
    print(f"{name}: {options.runs - len(failures)} of {options.runs} runs passed")
    for failure in failures:
        print(f"  {failure}")
    for figure, samples in values.items():
        print(f"  {figure:46} {statistics.median(samples):14,.2f}   "
              f"({min(samples):,.2f} to {max(samples):,.2f})")
    sys.stdout.flush()
    return not failures


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO",
                        help=f"default: {' '.join(FIGURES)}")
    parser.add_argument("--binary-directory", type=pathlib.Path, default=ROOT / "build/bin")
    parser.add_argument("--plot-directory", type=pathlib.Path,
                        help="write each run's report and plot of delay to this existing directory")
    parser.add_argument("--runs", type=int, default=3, help="runs per scenario (default: 3)")
    parser.add_argument("--repeat", type=int, help="moves or faults per run")
    parser.add_argument("--warmup-s", type=float, help="traffic before the measurement")
    parser.add_argument("--hold-s", type=float, help="duration of each trial of a rate search")
    parser.add_argument("--rate", type=int, help="offer this rate instead of searching")
    parser.add_argument("--tenant-count", type=int, help="copies of the first tenant")
    parser.add_argument("--backups", type=int, choices=[1, 2], help="backups per vswitch")
    parser.add_argument("--poll-us", type=int, help="as in zinnia-switch; 0 always sleeps")
    parser.add_argument("--cpus-per-switch", type=int,
                        help="1 runs each switch without --packet-cpu and --send-cpu")
    parser.add_argument("--controllers", choices=CONTROLLER_VARIANTS,
                        help=f"run one crash with the controllers {CONTROLLER_RTT_MS} ms away or "
                        "unreachable")
    options = parser.parse_args(arguments)
    for name in options.scenarios:
        if name not in FIGURES:
            parser.error(f"unknown scenario {name!r}: expected one of {', '.join(FIGURES)}")
    if options.runs < 1:
        parser.error(f"--runs is {options.runs}: expected at least 1")
    if not (options.binary_directory / "zinnia-lab").exists():
        parser.error(f"{options.binary_directory} has no zinnia-lab: run scripts/build")
    return options


def main() -> int:
    options = parse_options(sys.argv[1:])
    results = [measure_scenario(name, options) for name in options.scenarios or FIGURES]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
