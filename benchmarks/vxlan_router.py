#!/usr/bin/env python3
"""Measures a firewall and a NAT between two Linux VXLAN hosts: Zinnia's, or a Linux router's.

Both systems get the same CPUs and the same hosts. Needs root, and prints one JSON object.
"""

import argparse
import json
import os
import pathlib
import re
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "scripts"))
import namespace_lab as lab  # noqa: E402

# Indexes into the permitted CPUs, which wrap around on a smaller machine.
CLIENT_CPU, SERVER_CPU, LAN_CPU, WAN_CPU, PRIMARY_CPU, BACKUP_CPU = range(6)
SENDER_CPUS = [6, 7, 8]
SERVER_ADDRESS = "192.0.2.11"
OFFERED_RATES = [100e3, 130e3, 160e3, 200e3, 250e3, 330e3, 450e3, 600e3]
SWITCH_OPTIONS = "--site core --controllers 172.30.0.1:7481"
# The underlay then carries MTU-sized packets, as a physical network does.
SEGMENTATION_COMMAND = "ethtool -K underlay tx-udp_tnl-segmentation off " \
                       "tx-udp_tnl-csum-segmentation off"
# Takes a duration, a packet rate, and the two addresses of each flow in JSON. The kernel splits
# each send into 64 frames of 64 bytes.
SENDER = """
import json, socket, sys, time
flows = json.loads(sys.argv[3])
senders = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in flows]
for sender, (source, _) in zip(senders, flows):
    sender.bind((source, 0))
    sender.setsockopt(socket.SOL_UDP, 103, 22)  # UDP_SEGMENT
    sender.setsockopt(socket.SOL_SOCKET, 32, 1 << 26)  # SO_SNDBUFFORCE
next_time = time.monotonic()
deadline = next_time + float(sys.argv[1])
while time.monotonic() < deadline:
    for sender, (_, destination) in zip(senders, flows):
        sender.sendto(bytes(22 * 64), (destination, 9000))
        next_time += 64 / float(sys.argv[2])
        while time.monotonic() < next_time:
            pass
"""
ROUTER_RULES = """table ip firewall {
  chain forward {
    type filter hook forward priority filter; policy drop
    ct state established accept; iifname "lan" accept
  }
  chain translate { type nat hook postrouting priority srcnat; oifname "wan" snat to 192.0.2.65; }
  chain prerouting { type filter hook prerouting priority raw; iifname != {"lan", "wan"} notrack; }
  chain output { type filter hook output priority raw; notrack; }
}"""
SINK_RULES = """table netdev sink {
  chain ingress { type filter hook ingress device eth0 priority filter; udp dport 9000 drop; }
}"""


def get_cpu(index: int) -> int:
    cpus = sorted(os.sched_getaffinity(0))
    return cpus[index % len(cpus)]


def connect_bridge(host: lab.Host, bridge: str, device: str, address: str,
                   cpu_index: int | None) -> None:
    lab.run_command(f"ip link add {device[:6]}{host.index} master {bridge} up type veth "
                    f"peer name {device} netns {host.name}".split())
    host.configure_network(f"address add {address}/24 dev {device}\nlink set {device} up")
    if cpu_index is not None:
        lab.steer_received_packets(host.name, device, get_cpu(cpu_index))


def create_host(vni: int, cpu_index: int, address: str, next_hop: str) -> lab.Host:
    host = lab.Host("vxlan", [get_cpu(cpu_index)])
    connect_bridge(host, f"segment{vni}", "underlay", f"172.16.{vni}.2", cpu_index)
    host.configure_network(f"""
        link add eth0 up type vxlan id {vni} dstport 4789 dev underlay remote 172.16.{vni}.100
        address add {address}/24 dev eth0
        route add default via {next_hop}""")
    host.run_command(SEGMENTATION_COMMAND)
    return host


def start_linux_router() -> lab.Host:
    """Returns the host that sends to the server, on its device `wanu`."""
    router = lab.Host("router", [get_cpu(BACKUP_CPU)])
    for vni, device, cpu_index, address in [(1, "lan", LAN_CPU, "10.0.0.1"),
                                            (2, "wan", WAN_CPU, "192.0.2.1")]:
        connect_bridge(router, f"segment{vni}", f"{device}u", f"172.16.{vni}.100", cpu_index)
        router.configure_network(f"""
            link add {device} up type vxlan id {vni} dstport 4789 dev {device}u \
                remote 172.16.{vni}.2
            address add {address}/24 dev {device}""")
    router.configure_network("address add 192.0.2.65 dev wan")
    router.run_command("sysctl -qw net.ipv4.ip_forward=1")
    router.run_command("nft", ROUTER_RULES)
    return router


def build_slice() -> lab.Spec:
    def build_attachment(name: str, vni: int, address: str, **settings: Any) -> lab.Spec:
        return {"name": name, "gateways": [f"gw{vni}", f"gw{vni + 2}"], "addresses": [address],
                "vxlan": {"vni": vni, "remote": f"172.16.{vni}.2", "listen": f"172.16.{vni}.100",
                          "floating_interface": f"{name}u"}, **settings}

    functions = [{"firewall": {"rules": [{"action": "allow", "from": "inside"}]}},
                 {"nat": {"pool": ["192.0.2.65"]}}]
    return {"name": "acme",
            "attachments": [
                build_attachment("lan", 1, "10.0.0.1/24"),
                build_attachment("wan", 2, "192.0.2.1/24", proxy_prefixes=["192.0.2.64/30"])],
            "vswitches": [{"name": "edge", "initial_switch": "s1", "initial_backups": ["s2", "s3"],
                           "functions": functions}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


def start_daemon(prefix: list[str], program: pathlib.Path, directory: pathlib.Path, name: str,
                 options: str) -> None:
    """The daemon ends with the sandbox."""
    with (directory / f"{name}.log").open("wb") as log:
        subprocess.Popen([*prefix, program, "--name", name, "--insecure", *options.split()],
                         stdout=log, stderr=log)


def start_controller(binary_directory: pathlib.Path, directory: pathlib.Path) -> None:
    lab.run_command("ip address add 172.30.0.1/24 dev fabric".split())
    start_daemon(["nice"], binary_directory / "zinnia-controller", directory, "c1",
                 f"--data-directory {directory}/c1 --cluster c1=127.0.0.1:7483 "
                 "--switch-listen 172.30.0.1:7481")


def apply_slice(binary_directory: pathlib.Path, switch_names: list[str], spec: lab.Spec) -> None:
    command = [str(binary_directory / "zinnia"), "--insecure", "--endpoints", "127.0.0.1:7480"]
    lab.run_command([*command, "wait", "switches", *switch_names])
    lab.run_command([*command, *"apply --wait -f -".split()], json.dumps(spec))


def start_zinnia(binary_directory: pathlib.Path, directory: pathlib.Path) -> lab.Host:
    """Returns like start_linux_router()."""
    start_controller(binary_directory, directory)
    program = binary_directory / "zinnia-switch"
    for number, cpu_index in enumerate([PRIMARY_CPU, BACKUP_CPU, BACKUP_CPU], 1):
        start_daemon(["taskset", "-c", str(get_cpu(cpu_index))], program, directory, f"s{number}",
                     f"{SWITCH_OPTIONS} --machine host{number} --listen 172.30.0.1:740{number}")
    gateways = []
    for number, (vni, device, cpu_index) in enumerate(
            [(1, "lanu", LAN_CPU), (2, "wanu", WAN_CPU)] * 2, 1):
        host = lab.Host("gateway", [get_cpu(cpu_index)])
        connect_bridge(host, f"segment{vni}", device, f"172.16.{vni}.1{number}", cpu_index)
        connect_bridge(host, "fabric", "fabric", f"172.30.0.1{number}", None)
        host.run_command(f"sysctl -q net.ipv4.conf.{device}.arp_ignore=1 "
                         f"net.ipv4.conf.{device}.arp_announce=2")
        start_daemon(host.prefix, program, directory, f"gw{number}",
                     f"{SWITCH_OPTIONS} --gateway --machine gw{number} "
                     f"--listen 172.30.0.1{number}:7400")
        gateways.append(host)
    apply_slice(binary_directory, "s1 s2 s3 gw1 gw2 gw3 gw4".split(), build_slice())
    return gateways[1]


def measure_tcp(client: lab.Host, server: lab.Host, directory: pathlib.Path, warmup_s: int,
                duration_s: int) -> tuple[float, float]:
    """Returns the Gbit/s of eight connections, and the median ping in ms after `warmup_s`."""
    receiver = server.start_process(directory / "server.log", "iperf3 -s -1")
    server.wait_for_listener(5201)
    report_path = directory / "client.json"
    sender = client.start_process(
        report_path, f"iperf3 -c {SERVER_ADDRESS} -J -C cubic -P 8 -t {warmup_s + duration_s}")
    time.sleep(warmup_s)
    replies = client.run_command(f"ping -n -i 0.01 -w {duration_s} {SERVER_ADDRESS}")
    sender.wait(lab.TIMEOUT_S)
    receiver.wait(lab.TIMEOUT_S)
    rate = json.loads(report_path.read_text())["end"]["sum_received"]["bits_per_second"]
    return rate / 1e9, statistics.median(map(float, re.findall(r"time=([\d.]+)", replies)))


def prepare_packet_rate(client: lab.Host, server: lab.Host) -> None:
    # Otherwise the VXLAN device would hand over 64 packets as one.
    client.run_command("ethtool -K eth0 tx-udp-segmentation off")
    # Dropping the packets on the sending CPU is cheaper than an interrupt for each.
    server.run_command("nft", SINK_RULES)
    server.run_command("sh -c", "echo 0 > /sys/class/net/underlay/queues/rx-0/rps_cpus")


def measure_packet_rate(client: lab.Host, server: lab.Host, directory: pathlib.Path,
                        flows_by_cpu: dict[int, list[tuple[str, str]]],
                        offered_rate: float) -> float:
    """Returns the M packets/s that arrive. A flow is a source and a destination address."""
    senders = [client.start_process(
        directory / "sender.log", f"taskset -c {get_cpu(cpu_index)}", sys.executable, "-c", SENDER,
        "1.6", str(offered_rate / len(flows_by_cpu)), json.dumps(flows))
        for cpu_index, flows in flows_by_cpu.items()]
    time.sleep(0.3)
    first_count, start_time = server.read_received_count(), time.monotonic()
    time.sleep(1)
    rate = (server.read_received_count() - first_count) / (time.monotonic() - start_time)
    for sender in senders:
        sender.wait(lab.TIMEOUT_S)
    return rate / 1e6


def create_bridges(names: list[str]) -> None:
    # These exist only with the module br_netfilter, and belong to the sandbox's namespace.
    lab.run_command("sysctl -qe net.bridge.bridge-nf-call-iptables=0 "
                    "net.bridge.bridge-nf-call-arptables=0".split())
    for number, bridge in enumerate(names):
        lab.run_command(
            f"ip link add {bridge} address 02:00:00:00:30:0{number} up type bridge".split())


def measure_system(options: argparse.Namespace, directory: pathlib.Path) -> dict[str, float]:
    create_bridges(["segment1", "segment2", "fabric"])
    client = create_host(1, CLIENT_CPU, "10.0.0.2", "10.0.0.1")
    server = create_host(2, SERVER_CPU, SERVER_ADDRESS, "192.0.2.1")
    egress_host = (start_linux_router() if options.system == "linux" else
                   start_zinnia(options.binary_directory.resolve(), directory))
    client.run_command(f"ping -c 3 -i 0.2 -w 20 {SERVER_ADDRESS}")

    figures = {}
    figures["tcp_gbit_s"], figures["tcp_ping_ms"] = measure_tcp(client, server, directory, 1, 2)

    egress_host.run_command("tc qdisc add dev wanu root tbf rate 200mbit burst 32k latency 5ms")
    figures["bottleneck_gbit_s"], figures["bottleneck_ping_ms"] = measure_tcp(
        client, server, directory, 5, 3)
    egress_host.run_command("tc qdisc delete dev wanu root")

    prepare_packet_rate(client, server)
    flows_by_cpu = dict.fromkeys(SENDER_CPUS, [("10.0.0.2", SERVER_ADDRESS)] * 16)
    figures["udp_mpps"] = max(measure_packet_rate(client, server, directory, flows_by_cpu, rate)
                              for rate in OFFERED_RATES)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["zinnia", "linux"])
    parser.add_argument("--binary-directory", type=pathlib.Path, default="build/bin")
    options = parser.parse_args()
    lab.enter_sandbox()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        os.environ["XDG_CONFIG_HOME"] = name
        print(json.dumps(measure_system(options, pathlib.Path(name))))


if __name__ == "__main__":
    main()
