#!/usr/bin/python3
"""Measures idle CPU time, the cost of a move and a mass reconnection on real switch processes."""

import argparse
import json
import os
import pathlib
import re
import sys
import tempfile
import time
import urllib.request

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests/packets"), str(ROOT / "tests/fleet")]
import fleet_support as support  # type: ignore  # noqa: E402

IDLE_TIME_S = 5
MOVES_PER_ROUND = 150
ROUND_COUNT = 2


def read_store_writes(fleet: support.Fleet) -> float:
    context = fleet.create_ssl_context(pathlib.Path(fleet.get_option("c1", "--tls-directory")))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    with opener.open(f"https://{fleet.get_option('c1', '--store-client-listen')}/metrics") as reply:
        return sum(map(float, re.findall(r"^etcd_mvcc_(?:put|delete)_total (\S+)",
                                         reply.read().decode(), re.MULTILINE)))


def read_counters(fleet: support.Fleet) -> dict[str, float]:
    """CPU times are in milliseconds, and means over the three replicas."""
    controller_ids = [fleet.processes[name].process_id for name in support.CONTROLLER_NAMES]
    store_ids = [child for parent in controller_ids for child in support.list_child_ids(parent)]
    return {"control_segments": sum(fleet.read_sent_segments().values()) / 3,
            "store_writes": read_store_writes(fleet),
            "controller_cpu_ms": support.read_cpu_seconds(controller_ids) * 1e3 / 3,
            "store_cpu_ms": support.read_cpu_seconds(store_ids) * 1e3 / 3,
            "time_s": time.monotonic()}


def measure_idle_rates(fleet: support.Fleet) -> dict[str, float]:
    switch_ids = [process.process_id for name, process in fleet.processes.items()
                  if name not in support.CONTROLLER_NAMES]

    def read_all_counters() -> dict[str, float]:
        return {"switch_cores": support.read_cpu_seconds(switch_ids), **read_counters(fleet)}

    time.sleep(2)
    before = read_all_counters()
    time.sleep(IDLE_TIME_S)
    after = read_all_counters()
    return {name: (after[name] - before[name]) / (after["time_s"] - before["time_s"])
            for name in before}


def measure_moves(fleet: support.Fleet, idle_rates: dict[str, float]) -> dict[str, float]:
    """Returns the cost of one move, without what the idle fleet costs in the same time."""
    totals: dict[str, float] = {}
    for _ in range(ROUND_COUNT):
        requests = fleet.plan_moves(MOVES_PER_ROUND)
        before = read_counters(fleet)
        fleet.run_moves(requests)
        time.sleep(1)  # Includes the cleanup of the last moves.
        after = read_counters(fleet)
        elapsed_s = after.pop("time_s") - before["time_s"]
        for name, value in after.items():
            cost = value - before[name] - idle_rates[name] * elapsed_s
            totals[name] = totals.get(name, 0) + cost / len(requests) / ROUND_COUNT
    return totals


def measure_reconnection(fleet: support.Fleet) -> dict[str, float]:
    epochs = fleet.get_epochs()
    start = time.monotonic()
    fleet.restart_controllers()
    duration_s = time.monotonic() - start
    time.sleep(IDLE_TIME_S)
    return {"duration_s": duration_s,
            "changed_epochs": len(fleet.get_epochs().items() - epochs.items())}


def print_figures(title: str, figures: dict[str, float]) -> None:
    rounded = {name: round(value, 2) for name, value in figures.items() if name != "time_s"}
    print(f"  {title}: {json.dumps(rounded)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--switches", type=int, nargs="+", default=[200, 2000])
    options = parser.parse_args()
    os.environ.setdefault("ZINNIA_BINARY_DIRECTORY", str(ROOT / "build/bin"))
    for switch_count in options.switches:
        print(f"{switch_count} switches", flush=True)
        with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
            fleet = support.Fleet(pathlib.Path(directory), switch_count)
            try:
                print_figures("per second without slices", measure_idle_rates(fleet))
                fleet.create_slices(switch_count // support.VSWITCHES_PER_SLICE)
                idle_rates = measure_idle_rates(fleet)
                print_figures("per second with a vswitch per switch", idle_rates)
                print_figures("per move", measure_moves(fleet, idle_rates))
                print_figures("restart of all controllers", measure_reconnection(fleet))
            finally:
                fleet.stop_processes()


if __name__ == "__main__":
    main()
