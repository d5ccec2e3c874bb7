#!/usr/bin/env python3
"""Runs the data plane's benchmarks on this machine and prints each figure beside its target.

Needs 32 idle cores, and root for the sections `vxlan`, `vxlan-lanes`, `peer` and `attachments`.
Exits with 1 if a run was invalid or broke a promise; a missed target is only reported.
"""

import argparse
import os
import pathlib
import sys
import time
from collections.abc import Callable

import event_scenarios
import kernel_sections
import lab_sections
import run
from lab_sections import Session, measure_events

# In the order in which they run: `peer` uses the rates that `lossless` finds.
SECTIONS: dict[str, Callable[[Session], None]] = {
    "moves": lambda session: measure_events(session, event_scenarios.MOVE_SCENARIOS),
    "load": lambda session: measure_events(session, event_scenarios.LOAD_SCENARIOS),
    "shards": lambda session: measure_events(session, event_scenarios.SHARD_SCENARIOS),
    "failover": lambda session: measure_events(session, event_scenarios.FAILOVER_SCENARIOS),
    "lossless": lab_sections.measure_lossless_rates,
    "large-tenants": lambda session: lab_sections.measure_lossless_rates(
        session, lab_sections.SHARDED_LOSSLESS_FIGURES),
    "vxlan": kernel_sections.measure_vxlan_router,
    "vxlan-lanes": kernel_sections.measure_vxlan_lanes,
    "peer": kernel_sections.measure_peer,
    "attachments": kernel_sections.measure_attachments,
    "functions": lab_sections.measure_functions,
    "long": lambda session: measure_events(session, event_scenarios.LONG_SCENARIOS),
}
ROOT_SECTIONS = ["vxlan", "vxlan-lanes", "peer", "attachments"]


def parse_options(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument("sections", nargs="*", metavar="SECTION",
                        help=f"default: {' '.join(SECTIONS)}")
    parser.add_argument("--full", action="store_true", help="run every scenario unshortened and "
                        "three times, and hold every trial of a search for 30 s")
    parser.add_argument("--runs", type=int, help="runs per figure (default: 1 to 3, by its cost)")
    parser.add_argument("--output-directory", type=pathlib.Path,
                        default=run.ROOT / "build/benchmark",
                        help="for summary.md, move-delay.svg and each run's report")
    parser.add_argument("--binary-directory", type=pathlib.Path, default=run.ROOT / "build/bin")
    options = parser.parse_args(arguments)
    for name in options.sections:
        if name not in SECTIONS:
            parser.error(f"unknown section {name!r}: expected one of {', '.join(SECTIONS)}")
    options.sections = [name for name in SECTIONS if name in (options.sections or SECTIONS)]
    if options.runs is not None and options.runs < 1:
        parser.error(f"--runs is {options.runs}: expected at least 1")
    if os.geteuid() != 0 and set(options.sections) & set(ROOT_SECTIONS):
        parser.error(f"the sections {', '.join(ROOT_SECTIONS)} need root: use sudo, or name "
                     "other sections")
    if not (options.binary_directory / "zinnia-lab").exists():
        parser.error(f"{options.binary_directory} has no zinnia-lab: run scripts/build")
    return options


def main() -> int:
    options = parse_options(sys.argv[1:])
    options.output_directory.mkdir(parents=True, exist_ok=True)
    session = Session(options)
    for name in options.sections:
        start_time = time.monotonic()
        SECTIONS[name](session)
        # Written after each section, so that an interrupted run keeps its results.
        (options.output_directory / "summary.md").write_text(session.summary.format_markdown())
        print(f"== {name} took {time.monotonic() - start_time:.0f} s", file=sys.stderr)
    print(session.summary.format_markdown(), end="")
    return 1 if session.summary.failures else 0


if __name__ == "__main__":
    sys.exit(main())
