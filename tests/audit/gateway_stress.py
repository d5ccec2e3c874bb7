#!/usr/bin/env python3
"""Crashes, pauses and cuts off gateways while the audit's client drains them, on this machine.

Exits with 1 if the checker finds a violation. It runs in network namespaces of its own.
"""
import argparse
import os
import random
import sys
import time
from pathlib import Path

from check_audit import print_timeline
from inject_faults import run_ip_commands, sleep_until
from injections import Injection
from layout import Layout, Tenant
from local_audit import LocalAudit, build_machines
from placement_history import TAKEOVER_RECORD_TIMEOUT_S

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from namespace_lab import enter_sandbox, run_command  # noqa: E402

GATEWAYS = ["gateway0", "gateway1"]
HOSTS = [f"host{index}" for index in range(5)]
TENANT_COUNT = 5
BRIDGE = "audit-bridge"
BRIDGE_ADDRESS = "10.77.0.1"
FAULT_DURATION_S = 1
FAULT_INTERVAL_S = 2
DRAIN_INTERVAL_S = 0.2


def build_layout(switch_arguments: list[str]) -> Layout:
    machines = build_machines(BRIDGE_ADDRESS, GATEWAYS, HOSTS)
    for index, name in enumerate(GATEWAYS):
        machines[name].address = f"10.77.0.{2 + index}"
    tenants = [Tenant(f"tenant{number}", number, "client", [GATEWAYS[0]] * 2,
                      [7000 + number, 7010 + number], HOSTS, standbys=[GATEWAYS[1:]] * 2)
               for number in range(TENANT_COUNT)]
    return Layout(machines, tenants, packets_per_s=1000, drains={"client": GATEWAYS},
                  switch_arguments=["--poll-us", "0", *switch_arguments],
                  drain_interval_s=DRAIN_INTERVAL_S)


def create_network(layout: Layout) -> None:
    """Gives each gateway a namespace on a bridge. The other machines use the bridge's address."""
    # A bridge without a MAC address of its own takes that of a port, and loses it in a partition.
    run_ip_commands([f"link add {BRIDGE} address 02:00:00:00:00:01 up type bridge",
                     f"address add {BRIDGE_ADDRESS}/24 dev {BRIDGE}"])
    for name in GATEWAYS:
        run_command(["ip", "netns", "add", name])
        run_ip_commands([f"link add {name} master {BRIDGE} up type veth peer eth0 netns {name}"])
        run_command(["ip", "-netns", name, "-batch", "-"],
                    f"address add {layout.machines[name].address}/24 dev eth0\n"
                    "link set eth0 up\nlink set lo up\n")


def inject_fault(audit: LocalAudit, kind: str, name: str) -> None:
    if kind == "pause":
        audit.pause_machine(name)
        time.sleep(FAULT_DURATION_S)
        audit.resume_machine(name)
        return
    start = time.time()
    if kind == "crash":
        audit.kill_process_group(name)
        time.sleep(FAULT_DURATION_S)
        audit.start_machine(name)
    else:
        run_ip_commands([f"link set {name} nomaster"])
        time.sleep(FAULT_DURATION_S)
        run_ip_commands([f"link set {name} master {BRIDGE}"])
    audit.injections.append(Injection(kind, [name], start, time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other arguments go to the switches.")
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for records and logs")
    parser.add_argument("--faults", type=int, default=70, help="the number of faults")
    parser.add_argument("--seed", type=int, default=1)
    arguments, switch_arguments = parser.parse_known_args()
    enter_sandbox()
    os.environ["ZINNIA_BINARY_DIRECTORY"] = str(arguments.binary_directory.resolve())
    arguments.output_directory.mkdir(parents=True)
    layout = build_layout(switch_arguments)
    create_network(layout)
    audit = LocalAudit(arguments.output_directory.resolve(), layout, GATEWAYS)
    audit.start()
    audit.wait_for_operations(20)
    generator = random.Random(arguments.seed)
    for _ in range(arguments.faults):
        next_time = time.time() + FAULT_INTERVAL_S
        inject_fault(audit, generator.choice(["crash", "pause", "partition"]),
                     generator.choice(GATEWAYS))
        sleep_until(next_time)
    # The checker needs a read of the takeover counts after that time.
    time.sleep(TAKEOVER_RECORD_TIMEOUT_S)
    verdict = audit.finish(checks_delays=True)
    print_timeline(verdict, audit.injections)
    print(*verdict.examples, sep="\n")
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    main()
