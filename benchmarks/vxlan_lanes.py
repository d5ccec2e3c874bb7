#!/usr/bin/env python3
"""Measures the VXLAN lanes of one tenant with many Linux hosts, behind a router with ECMP.

Each gateway and each pair of hosts has its own CPUs, so it needs 32. The firewall and the NAT have
four shards. Needs root, and prints one JSON object.
"""

import argparse
import json
import os
import pathlib
import re
import statistics
import sys
import tempfile
import time

import vxlan_router
from vxlan_router import get_cpu, start_daemon

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "scripts"))
import namespace_lab as lab  # noqa: E402

MAX_LANE_COUNT = SHARD_COUNT = 4
HOST_CPU_COUNT = 6
# Indexes into the permitted CPUs, by side: the first of the hosts and of the gateways.
HOST_CPUS = [0, HOST_CPU_COUNT]
GATEWAY_CPUS = [2 * HOST_CPU_COUNT, 2 * HOST_CPU_COUNT + MAX_LANE_COUNT]
SWITCH_CPUS = range(20, 30)
# Of each side. A vswitch chooses a frame's shard and lane by its IP addresses.
HOST_COUNT = 48
HOST_PREFIXES = ["10.0.0", "192.0.2"]
# For each lane.
OFFERED_RATES = [200e3, 270e3, 350e3, 450e3]


def get_host_address(side: int, index: int) -> str:
    return f"{HOST_PREFIXES[side]}.{index + 2}"


def connect_router(host: lab.Host, subnet: str, cpus: list[int]) -> None:
    """The sandbox is the router. `cpus` process what `host` receives from it."""
    lab.run_command("ip -batch -".split(), f"""
        link add port{host.index} up type veth peer name underlay netns {host.name}
        address add {subnet}.1/24 dev port{host.index}""")
    host.configure_network(f"""
        address add {subnet}.2/24 dev underlay
        link set underlay up
        route add 172.16.0.0/12 via {subnet}.1""")
    lab.steer_received_packets(host.name, "underlay", *cpus)


def create_endpoint(side: int) -> lab.Host:
    """Returns the VXLAN endpoint of `side`, which has the addresses of all its hosts."""
    cpus = [get_cpu(HOST_CPUS[side] + index) for index in range(HOST_CPU_COUNT)]
    endpoint = lab.Host("vxlan", cpus)
    connect_router(endpoint, f"172.16.{side}", cpus)
    endpoint.configure_network("\n".join([
        f"link add eth0 up type vxlan id {side + 1} dstport 4789 dev underlay "
        f"remote 172.31.0.{side + 1}",
        *(f"address add {get_host_address(side, index)}/24 dev eth0"
          for index in range(HOST_COUNT)),
        f"route add default via {HOST_PREFIXES[side]}.1"]))
    endpoint.run_command(vxlan_router.SEGMENTATION_COMMAND)
    return endpoint


def build_slice(gateway_names: list[list[str]]) -> lab.Spec:
    attachments = [
        {"name": name, "gateways": gateway_names[side], "all_active": True,
         "addresses": [f"{HOST_PREFIXES[side]}.1/24"],
         "vxlan": {"vni": side + 1, "remote": f"172.16.{side}.2", "listen": f"172.31.0.{side + 1}"}}
        for side, name in enumerate(["lan", "wan"])]
    attachments[1]["proxy_prefixes"] = ["192.0.2.128/26"]
    functions = [{"firewall": {"rules": [{"action": "allow", "from": "inside"}]}},
                 {"nat": {"pool": ["192.0.2.128/26"]}}]
    return {"name": "acme", "attachments": attachments,
            "limits": {"packets_per_s": 10_000_000, "bits_per_s": 100_000_000_000},
            "vswitches": [{"name": "edge", "functions": functions,
                           "sharding": {"min_shards": SHARD_COUNT, "max_shards": SHARD_COUNT}}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


def start_zinnia(binary_directory: pathlib.Path, directory: pathlib.Path, lane_count: int) -> None:
    vxlan_router.start_controller(binary_directory, directory)
    switch_names = [f"s{number}" for number in range(1, 3 * SHARD_COUNT + 1)]
    cpus = ",".join(str(get_cpu(index)) for index in SWITCH_CPUS)
    for port, name in enumerate(switch_names, 7401):
        start_daemon(["taskset", "-c", cpus], binary_directory / "zinnia-switch", directory, name,
                     f"{vxlan_router.SWITCH_OPTIONS} --machine {name} --listen 172.30.0.1:{port}")
    gateway_names = [[f"gw{side + 1}{lane}" for lane in range(lane_count)] for side in (0, 1)]
    for side, names in enumerate(gateway_names):
        for lane, name in enumerate(names):
            cpu = get_cpu(GATEWAY_CPUS[side] + lane)
            host = lab.Host("gateway", [cpu])
            connect_router(host, f"172.{17 + side}.{lane}", [cpu])
            address = f"172.30.0.{name.removeprefix('gw')}"
            vxlan_router.connect_bridge(host, "fabric", "fabric", address, None)
            start_daemon(host.prefix, binary_directory / "zinnia-switch", directory, name,
                         f"{vxlan_router.SWITCH_OPTIONS} --gateway --machine {name} "
                         f"--listen {address}:7400")
        next_hops = " ".join(f"nexthop via 172.{17 + side}.{lane}.2" for lane in range(lane_count))
        lab.run_command(f"ip route add 172.31.0.{side + 1} {next_hops}".split())
    vxlan_router.apply_slice(binary_directory, switch_names + sum(gateway_names, []),
                             build_slice(gateway_names))


def measure_tcp(client: lab.Host, server: lab.Host, directory: pathlib.Path) -> tuple[float, float]:
    """Returns the Gbit/s of a connection for each two hosts, and the median ping in ms."""
    processes = [
        server.start_process(directory / "server.log", f"iperf3 -s -1 -p {5201 + index}")
        for index in range(HOST_COUNT)]
    for index in range(HOST_COUNT):
        server.wait_for_listener(5201 + index)
    report_paths = [directory / f"client{index}.json" for index in range(HOST_COUNT)]
    processes += [client.start_process(
        path, f"iperf3 -c {get_host_address(1, index)} -B {get_host_address(0, index)} "
              f"-p {5201 + index} -J -C cubic -O 1 -t 3")
        for index, path in enumerate(report_paths)]
    time.sleep(1)
    replies = client.run_command(f"ping -n -i 0.01 -w 2 {get_host_address(1, 0)}")
    for process in processes:
        process.wait(lab.TIMEOUT_S)
    rate = sum(json.loads(path.read_text())["end"]["sum_received"]["bits_per_second"]
               for path in report_paths)
    return rate / 1e9, statistics.median(map(float, re.findall(r"time=([\d.]+)", replies)))


def measure_lanes(options: argparse.Namespace, directory: pathlib.Path) -> dict[str, float]:
    vxlan_router.create_bridges(["fabric"])
    lab.run_command("sysctl -q net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=3 "
                    "net.ipv4.fib_multipath_hash_fields=0x37".split())
    client, server = create_endpoint(0), create_endpoint(1)
    start_zinnia(options.binary_directory.resolve(), directory, options.lanes)
    client.run_command(f"ping -c 3 -i 0.2 -w 20 {get_host_address(1, 0)}")
    figures = {}
    figures["tcp_gbit_s"], figures["tcp_ping_ms"] = measure_tcp(client, server, directory)
    vxlan_router.prepare_packet_rate(client, server)
    senders = {HOST_CPUS[0] + first: [
        (get_host_address(0, index), get_host_address(1, index))
        for index in range(first, HOST_COUNT, HOST_CPU_COUNT)] * 4
        for first in range(HOST_CPU_COUNT)}
    figures["udp_mpps"] = max(
        vxlan_router.measure_packet_rate(client, server, directory, senders, options.lanes * rate)
        for rate in OFFERED_RATES)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lanes", type=int, choices=range(1, MAX_LANE_COUNT + 1),
                        help="of each of the two attachments")
    parser.add_argument("--binary-directory", type=pathlib.Path, default="build/bin")
    options = parser.parse_args()
    lab.enter_sandbox()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        os.environ["XDG_CONFIG_HOME"] = name
        print(json.dumps(measure_lanes(options, pathlib.Path(name))))


if __name__ == "__main__":
    main()
