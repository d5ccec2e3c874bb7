#!/usr/bin/env python3
"""Measures each function, and several kinds of traffic, on one primary of a running cluster.

Every case is scenarios/throughput.yaml with a few changes. All but the last offer more than the
primary can forward. The excess waits in the gateways, so every packet is still delivered and
checked. Needs 32 idle cores.
"""

import argparse
import dataclasses
import pathlib
import statistics
import sys
from typing import Any

import yaml

import run
from summary import describe_failure

Spec = dict[str, Any]

ALLOW_RULE = {"action": "allow", "from": "inside"}
TIMEOUTS = {"udp_s": 120, "icmp_s": 120}
FIREWALL = {"firewall": {"rules": [ALLOW_RULE], "timeouts": TIMEOUTS}}
NAT = {"nat": {"pool": ["203.0.113.0/26"]}}
UNMATCHED_RULES = [
    {"action": "drop", "source": [f"10.{index % 64}.{index // 64}.0/24"],
     "destination": [f"198.19.{index // 256}.{index % 256}"],
     "destination_ports": [f"{index * 9 + 1}-{index * 9 + 4}"]} for index in range(999)]
LOAD_BALANCER = {"load_balancer": {"backend_port": "outside", "services": [
    {"name": protocol, "protocol": protocol, "address": "198.18.0.1", "port": 443,
     "backends": [{"address": f"172.16.0.{index}"} for index in range(1, 17)]}
    for protocol in ("tcp", "udp")]}}
ROUTER = {"router": {
    "ports": [{"name": "inside", "addresses": ["192.0.2.1/30"]},
              {"name": "outside", "addresses": ["172.16.0.254/24"]}],
    "routes": [{"prefixes": ["10.0.0.0/8"], "port": "inside"},
               {"prefixes": ["0.0.0.0/0"], "port": "outside"}]}}
# Three packets per flow, as in scenarios/flow-setup.yaml.
NEW_FLOWS = {"persistent_flows": 0, "protocols": {"udp": 1}, "short_flow_lifetime_s": 0.1,
             "warm_up_window": 8192}


@dataclasses.dataclass
class Case:
    functions: list[Spec]
    # Replaces fields of the scenario's traffic.
    traffic: Spec
    slice_count: int = 1


def make_case(functions: list[Spec], packets_per_s: float = 9e6, **traffic: Any) -> Case:
    return Case(functions, {"packets_per_s": packets_per_s, **traffic})


CASES = {
    "none": make_case([]),
    "firewall": make_case([FIREWALL]),
    "firewall-ipv6": make_case([FIREWALL], ipv6_share=1),
    "firewall-1500": make_case([FIREWALL], 1.1e6, sizes=[{"bytes": 1514}]),
    "firewall-new": make_case([FIREWALL], 0, new_flows_per_s=2.5e6, **NEW_FLOWS),
    "firewall-new-1000-rules": make_case(
        [{"firewall": {"rules": UNMATCHED_RULES + [ALLOW_RULE], "timeouts": TIMEOUTS}}], 0,
        new_flows_per_s=2.5e6, **NEW_FLOWS),
    "nat": make_case([NAT]),
    "nat-new": make_case([NAT], 0, new_flows_per_s=0.7e6, **NEW_FLOWS),
    "firewall-nat": make_case([FIREWALL, NAT]),
    "meter": make_case([{"meter": {}}], 7e6, translated=False),
    "policer": make_case([{"policer": {"from_inside": {"packets_per_s": 1e6},
                                       "per_subscriber": True}}]),
    "load-balancer": make_case([LOAD_BALANCER], 7e6, server_count=1,
                               protocols={"tcp": 60, "udp": 40}),
    "router": make_case([ROUTER]),
    "firewall-200-slices": Case([FIREWALL], {"packets_per_s": 500, "persistent_flows": 5000,
                                             "setup_packets_per_s": 5000}, 200),
}


def make_scenario(case: Case, duration_s: float) -> Spec:
    scenario: Spec = yaml.safe_load((run.ROOT / "scenarios/throughput.yaml").read_text())
    del scenario["search"]
    scenario.update(warmup_s=1, duration_s=duration_s)
    tenant = scenario["tenants"][0]
    tenant["traffic"].update(case.traffic)
    tenant["slice"]["vswitches"][0].update(functions=case.functions, initial_switch="s1")
    if case.slice_count > 1:
        tenant["count"] = case.slice_count
        tenant["slice"]["limits"] = {"packets_per_s": 100_000, "flows": 100_000}
    return scenario


def measure_case(name: str, options: argparse.Namespace) -> bool:
    """Prints the rate of one case. Returns True if every run passed."""
    reports = []
    for seed in range(options.runs):
        report = run.run_scenario(make_scenario(CASES[name], options.duration_s), seed, options)
        if failure := describe_failure(report):
            print(f"{name}, seed {seed}: {failure}")
        else:
            reports.append(report)
    if reports:
        rates = [report["steady"]["packets_per_primary_core_s"] / 1e6 for report in reports]
        delay_ms = statistics.median(report["steady"]["one_way_p99_us"] / 1e3 for report in reports)
        print(f"{name:24} {statistics.median(rates):.2f}M ({min(rates):.2f} to {max(rates):.2f}) "
              f"per primary core, {reports[0]['load']['packets_per_s'] / 1e6:.1f}M offered, "
              f"p99 {delay_ms:.1f} ms", flush=True)
    return len(reports) == int(options.runs)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=list(CASES), default=list(CASES))
    parser.add_argument("--binary-directory", type=pathlib.Path, default=run.ROOT / "build/bin")
    parser.add_argument("--runs", type=int, default=3, help="runs per case (default: 3)")
    parser.add_argument("--duration-s", type=float, default=2, help="of each run (default: 2)")
    options = parser.parse_args()
    results = [measure_case(name, options) for name in options.cases]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
