#!/usr/bin/env python3
"""Measures one TCP connection and 64-byte packets through TAP and VXLAN attachments.

The path is a Linux host, a gateway, a firewall with two backups, a gateway and a Linux host.
"""

import argparse
import json
import os
import pathlib
import statistics
import sys
import tempfile
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "scripts"))
import namespace_lab as lab  # noqa: E402

FIREWALL = {"firewall": {"rules": [{"action": "allow", "from": "inside"}]}}
# With three CPUs of its own, a switch gets a --packet-cpu and a --send-cpu from the lab.
PINNED_SWITCHES = {"cpus": "0-14", "cpus_per_switch": 3}
PINNED_GATEWAYS = {"cpus": "15-20", "cpus_per_switch": 3}
PINNED_CPU_COUNT = 21
# Each send is 64 datagrams (UDP_SEGMENT), which the sender's kernel splits into 64-byte frames.
SENDER = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_UDP, 103, 22)
deadline = time.monotonic() + float(sys.argv[1])
while time.monotonic() < deadline:
    sender.sendto(bytes(22 * 64), ("192.0.2.11", 9000))
"""
SINK = """
import signal, socket
sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sink.bind(("192.0.2.11", 9000))
signal.pause()
"""


def measure_tcp_gbit_s(client: lab.Host, options: argparse.Namespace) -> float:
    report = json.loads(client.run_command(
        f"iperf3 -c 192.0.2.11 -J -t {options.duration_s} -C {options.congestion_control}"))
    sender = report["end"]["streams"][0]["sender"]
    print(f"  {sender['retransmits']} retransmissions, mean round trip {sender['mean_rtt']} us, "
          f"largest congestion window {sender['max_snd_cwnd']} bytes", file=sys.stderr)
    return float(report["end"]["sum_received"]["bits_per_second"]) / 1e9


def measure_overload(client: lab.Host, server: lab.Host, neighbor: lab.Host,
                     directory: pathlib.Path, duration_s: int) -> tuple[float, float]:
    """Returns the Mpps that arrive from three senders, and the ping time of another slice."""
    senders = [client.start_process(directory / "sender.log", sys.executable, "-c", SENDER,
                                    str(duration_s + 1)) for _ in range(3)]
    time.sleep(0.5)
    first_count, start_time = server.read_received_count(), time.monotonic()
    summary = neighbor.run_command(f"ping -n -q -i 0.02 -w {duration_s} 192.0.2.11")
    rate = (server.read_received_count() - first_count) / (time.monotonic() - start_time)
    for sender in senders:
        sender.wait()
    return rate / 1e6, float(summary.split("mdev = ")[1].split("/")[1])


def measure_kind(cluster: lab.Cluster, directory: pathlib.Path, kind: str, has_offloads: bool,
                 options: argparse.Namespace) -> dict[str, list[float]]:
    """Returns each figure's values."""
    cpus = sorted(os.sched_getaffinity(0))[PINNED_CPU_COUNT if options.send_cpus else 0:]
    client, server = lab.Host(kind, cpus), lab.Host(kind, cpus)
    name = f"{kind}-offloads-{'on' if has_offloads else 'off'}"
    lab.create_path(cluster, name, client, server, [FIREWALL], has_offloads,
                    limits={"bits_per_s": 40e9, "packets_per_s": 5e6})
    server.start_process(directory / "iperf3.log", "iperf3 -s")
    server.start_process(directory / "sink.log", sys.executable, "-c", SINK)
    server.wait_for_listener(5201)
    server.wait_for_listener(9000)
    figures = {f"{name} TCP Gbit/s":
               [measure_tcp_gbit_s(client, options) for _ in range(options.runs)]}
    if has_offloads:
        # Otherwise the VXLAN device would hand over 64 packets as one.
        client.run_command("ethtool -K eth0 tx-udp-segmentation off")
        neighbor = lab.Host(kind, cpus)
        lab.create_path(cluster, f"{name}-neighbor", neighbor, lab.Host(kind, cpus), [FIREWALL])
        results = [measure_overload(client, server, neighbor, directory, options.duration_s)
                   for _ in range(options.runs)]
        figures[f"{kind} 64-byte Mpps"] = [mpps for mpps, _ in results]
        figures[f"{kind} neighbor's mean round trip, ms"] = [delay for _, delay in results]
    # The backlog of the overload would otherwise compete with the next measurement.
    cluster.run_cli("delete", "slice", name)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=pathlib.Path, default="build/bin")
    parser.add_argument("--kinds", nargs="+", choices=["tap", "vxlan"], default=["tap", "vxlan"])
    parser.add_argument("--offloads", nargs="+", choices=["on", "off"], default=["on", "off"])
    parser.add_argument("--mtu", type=int, default=1400, help="the MTU between switches")
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--duration-s", type=int, default=2)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--json", action="store_true", help="print the runs' values as JSON")
    parser.add_argument("--send-cpus", action="store_true",
                        help="give each switch a --packet-cpu and a --send-cpu")
    options = parser.parse_args()
    if options.send_cpus and len(os.sched_getaffinity(0)) <= PINNED_CPU_COUNT:
        parser.error(f"--send-cpus needs more than {PINNED_CPU_COUNT} CPUs")
    settings = (PINNED_SWITCHES, PINNED_GATEWAYS) if options.send_cpus else ({}, {})
    lab.enter_sandbox()
    figures: dict[str, list[float]] = {}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        directory = pathlib.Path(name)
        cluster = lab.Cluster(options.binary_directory.resolve(), directory, *settings,
                              mtu=options.mtu)
        for kind in options.kinds:
            for offloads in options.offloads:
                figures |= measure_kind(cluster, directory, kind, offloads == "on", options)
        lab.run_command([str(cluster.binary_directory / "zinnia-lab"), "down"])
    print(json.dumps(figures) if options.json else "\n".join(
        f"{label:38} median {statistics.median(values):6.2f}   runs "
        + " ".join(f"{value:.2f}" for value in values) for label, values in figures.items()))


if __name__ == "__main__":
    main()
