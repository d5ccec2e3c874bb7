#!/usr/bin/env python3
"""Saturates one firewall between two Linux hosts, and prints its rate and CPU time as JSON.

Zinnia and the peer get the same hosts, frames and accounting. Each has CPUs of its own, and is
charged for all the time in which they are not idle, in the kernel too. Receive packet steering
keeps the hosts' work off those CPUs. Needs root and 12 idle cores.
"""

import argparse
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "scripts"))
import frame_sender  # noqa: E402
import namespace_lab as lab  # noqa: E402
from nftables_firewall import NftablesFirewall  # noqa: E402

FIREWALL = {"firewall": {"rules": [{"action": "allow", "from": "inside"}],
                         "timeouts": {"udp_s": 120}}}
NAT = {"nat": {"pool": ["192.0.2.64/30"]}}
# Indexes into the allowed CPUs, which wrap around. A firewall uses the first 7 at most.
SENDER_CPU_INDEX, CLIENT_CPU_INDEX, SERVER_CPU_INDEX, CONTROL_CPU_INDEX = 7, 8, 9, 10
DROP_RULES = """
table netdev drop_input {
  chain ingress {
    type filter hook ingress device eth0 priority filter;
    ip protocol udp drop
  }
}
"""


def get_cpu(cpus: Sequence[int], index: int) -> int:
    return cpus[index % len(cpus)]


def build_reflector_rules() -> str:
    """Returns nftables rules that send each request back to its source."""
    rules = "\n".join(
        f"ip dscp 0 udp dport {port} udp dport set udp sport udp sport set {port} "
        f"ip daddr set ip saddr ip saddr set {frame_sender.SERVER_ADDRESS} "
        "ether saddr set ether daddr ether daddr set 02:00:00:00:00:02 fwd to eth0"
        for port in frame_sender.SERVER_PORTS)
    return DROP_RULES.replace("ip protocol", f"{rules}\nip protocol")


def sum_idle_seconds(proc_stat: str, cpus: Sequence[int]) -> float:
    """Idle time is exact on a tickless kernel, whereas the other columns are sampled."""
    rows = {words[0]: words for words in map(str.split, proc_stat.splitlines())}
    tick_count = sum(int(rows[f"cpu{cpu}"][4]) + int(rows[f"cpu{cpu}"][5]) for cpu in set(cpus))
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_busy_seconds(cpus: Sequence[int]) -> float:
    """Only the difference of two results has a meaning."""
    proc_stat = pathlib.Path("/proc/stat").read_text()
    return time.monotonic() * len(set(cpus)) - sum_idle_seconds(proc_stat, cpus)


class ZinniaFirewall:
    """Two gateways, a primary and two backups, each on one CPU, with default options."""

    def __init__(self, client: lab.Host, server: lab.Host, has_nat: bool, directory: pathlib.Path,
                 allowed_cpus: Sequence[int], binary_directory: pathlib.Path) -> None:
        self.cpus = [get_cpu(allowed_cpus, index) for index in (0, 1, 2, 5, 6)]
        self.cluster = lab.Cluster(
            binary_directory, directory, {"cpus": "0-4", "cpus_per_switch": 1},
            {"cpus": "5-6", "cpus_per_switch": 1},
            controllers={"count": 1, "cpus": str(CONTROL_CPU_INDEX)})
        lab.create_path(self.cluster, "peer", client, server, [FIREWALL] + [NAT] * has_nat,
                        limits={"packets_per_s": 5e6, "flows": 1e6})
        if client.kind == "vxlan":
            # Otherwise the hosts' CPUs would receive the datagrams for the gateways' sockets.
            lab.run_command(f"ip netns attach gateways {os.getpid()}".split())
            for host, cpu in zip((client, server), self.cpus[3:]):
                lab.steer_received_packets("gateways", f"veth{host.index}", cpu)

    def wait_until_replicated(self, flow_count: int) -> None:
        """A flow is replicated before its first packet is released."""

    def stop(self) -> None:
        lab.run_command([str(self.cluster.binary_directory / "zinnia-lab"), "down"])


def wait_for_sender(sender: subprocess.Popen[str]) -> None:
    if sender.stdout is None or not sender.stdout.readline():
        raise RuntimeError(f"frame_sender.py exited with {sender.wait()}")


def measure_firewall(firewall: ZinniaFirewall | NftablesFirewall, client: lab.Host,
                     server: lab.Host, options: argparse.Namespace) -> dict[str, float]:
    def read_packet_count() -> int:
        return client.read_received_count() + server.read_received_count()

    with subprocess.Popen(
            [*client.prefix, sys.executable, "-B", frame_sender.__file__, options.workload,
             f"--flow-count={options.flow_count}", f"--duration-s={options.duration_s}"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as sender:
        wait_for_sender(sender)
        if options.workload == "packets":
            firewall.wait_until_replicated(options.flow_count)
        first_count = read_packet_count()
        start_time, first_busy_s = time.monotonic(), read_busy_seconds(firewall.cpus)
        print(file=sender.stdin, flush=True)
        wait_for_sender(sender)
        duration_s = time.monotonic() - start_time
        if options.workload == "new-flows":
            firewall.wait_until_replicated(options.flow_count)
        cpu_s = read_busy_seconds(firewall.cpus) - first_busy_s
    return {"packet_count": read_packet_count() - first_count, "flow_count": options.flow_count,
            "duration_s": duration_s, "cpu_s": cpu_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("firewall", choices=["zinnia", "nftables"])
    parser.add_argument("--attachment", choices=["tap", "vxlan"], default="tap",
                        help="for tap, the peer uses veth devices")
    parser.add_argument("--workload", choices=["packets", "new-flows"], default="packets",
                        help="requests and replies of known flows through a firewall and a NAT, or "
                        "flows of three packets through a firewall")
    parser.add_argument("--flow-count", type=int, default=100_000)
    parser.add_argument("--duration-s", type=float, default=3, help="of the packets workload")
    parser.add_argument("--binary-directory", type=pathlib.Path, default="build/bin")
    options = parser.parse_args()
    lab.enter_sandbox()
    cpus = sorted(os.sched_getaffinity(0))
    client = lab.Host(options.attachment, [get_cpu(cpus, SENDER_CPU_INDEX)])
    server = lab.Host(options.attachment, [get_cpu(cpus, CONTROL_CPU_INDEX)])
    has_nat = options.workload == "packets"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        firewall: ZinniaFirewall | NftablesFirewall
        if options.firewall == "zinnia":
            firewall = ZinniaFirewall(client, server, has_nat, pathlib.Path(name), cpus,
                                      options.binary_directory.resolve())
        else:
            firewall = NftablesFirewall(client, server, has_nat, pathlib.Path(name),
                                        [get_cpu(cpus, index) for index in range(3)])
        os.sched_setaffinity(0, [get_cpu(cpus, CONTROL_CPU_INDEX)])
        for host, rules, cpu_index in [(client, DROP_RULES, CLIENT_CPU_INDEX),
                                       (server, build_reflector_rules(), SERVER_CPU_INDEX)]:
            host.run_command("nft", rules)
            lab.steer_received_packets(host.name, "eth0" if host.kind == "tap" else "underlay",
                                       get_cpu(cpus, cpu_index))
        # Resolves both hosts' MAC addresses.
        client.run_command(f"ping -c 1 -w 30 {frame_sender.SERVER_ADDRESS}")
        print(json.dumps(measure_firewall(firewall, client, server, options)))
        firewall.stop()


if __name__ == "__main__":
    main()
