#!/usr/bin/python3
"""Prints a scenario for separate_machines.py with one gateway, switch and tenant for each host."""

import argparse
import json
from typing import Any

FLOWS_PER_TENANT = 25_000


def build_tenant(number: int, options: argparse.Namespace) -> dict[str, Any]:
    """Both ends are on one host and share its clock. The primary is on the next host."""
    return {
        "slice": {
            "name": f"tenant{number}", "limits": {"packets_per_s": 20_000_000},
            "attachments": [{"name": name, "gateway": f"gw{number}"} for name in ("lan", "wan")],
            "vswitches": [{
                "name": "edge", "initial_switch": f"s{number % options.host_count + 1}",
                "functions": [{"firewall": {"rules": [{"action": "allow", "from": "inside"}]}},
                              {"nat": {"pool": ["203.0.113.0/26"]}}]}]},
        # UDP flows can be opened again, so that one cluster serves many trials.
        "traffic": {"packets_per_s": options.packets_per_s, "sizes": [{"bytes": 64}],
                    "persistent_flows": FLOWS_PER_TENANT, "protocols": {"udp": 1},
                    "translated": True}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_count", type=int)
    parser.add_argument("packets_per_s", type=int, help="of each tenant")
    parser.add_argument("--mtu", type=int, default=1400)
    options = parser.parse_args()
    print(json.dumps({
        "topology": {
            "mtu": options.mtu,
            "sites": [{"name": "site", "machines": [{
                "name": "host", "count": options.host_count,
                "switches": [{"name": "s"}, {"name": "gw", "gateway": True}]}]}]},
        "tenants": [build_tenant(index + 1, options) for index in range(options.host_count)]}))


if __name__ == "__main__":
    main()
