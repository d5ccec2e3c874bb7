"""One network namespace for each machine, behind a router in the namespace of the audit itself."""
import fcntl
import heapq
import itertools
import os
import select
import struct
import subprocess
import threading
import time
from typing import Iterable

from layout import Machine
from namespace_lab import run_command

CLIENT_ADDRESS = "10.0.0.1"
ANYCAST_ADDRESS = "172.31.0.100"
DELAY_DEVICE = "delay"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def build_address(site_number: int, machine_number: int) -> str:
    return f"10.{site_number}.{machine_number}.2"


def create_router() -> None:
    run_command(["sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0",
                 "net.ipv4.conf.default.rp_filter=0", "net.ipv4.fib_multipath_hash_policy=3",
                 "net.ipv4.fib_multipath_hash_fields=0x37"])
    run_command(f"ip address add {CLIENT_ADDRESS}/32 dev lo".split())


def connect_machine(machine: Machine) -> None:
    name, router_address = machine.name, machine.address[:-1] + "1"
    run_command(["ip", "-batch", "-"], f"""
        netns add {name}
        link add to-{name} up type veth peer name eth0 netns {name}
        address add {router_address}/24 dev to-{name}""")
    run_command(["ip", "-netns", name, "-batch", "-"], f"""
        link set lo up
        link set eth0 up
        address add {machine.address}/24 dev eth0
        route add default via {router_address}""")


def build_drop_rule(sources: Iterable[Machine], destinations: Iterable[Machine],
                    loss_percent: int = 100) -> str:
    source_set, destination_set = (", ".join(machine.address for machine in machines)
                                   for machines in (sources, destinations))
    sample = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
    return f"ip saddr {{ {source_set} }} ip daddr {{ {destination_set} }} {sample} drop"


def set_drop_rules(table_name: str, rules: Iterable[str]) -> None:
    """Replaces the rules of the nftables table `table_name`. They spare the clients' packets."""
    run_command(["nft", "-f", "-"], "\n".join([
        f"table ip {table_name}", f"flush table ip {table_name}", f"table ip {table_name} {{",
        "chain forward { type filter hook forward priority 0", *rules, "}", "}", ""]))


def start_anycast_routing(gateways: list[Machine]) -> None:
    """Spreads ANYCAST_ADDRESS by ECMP over the `gateways` that announce it, as BGP would."""
    next_hops: set[str] = set()
    lock = threading.Lock()

    def follow_announcements(gateway: Machine, monitor: subprocess.Popen) -> None:
        for line in monitor.stdout:
            if "zinnia-anycast" not in line or ANYCAST_ADDRESS not in line:
                continue
            with lock:
                former_next_hops = set(next_hops)
                (next_hops.discard if line.startswith("Deleted") else next_hops.add)(
                    gateway.address)
                if next_hops != former_next_hops:
                    route = " ".join(f"nexthop via {address}" for address in sorted(next_hops))
                    run_command(f"ip route {'replace' if route else 'delete'} {ANYCAST_ADDRESS} "
                                f"{route}".split())

    for gateway in gateways:
        monitor = subprocess.Popen(f"ip -netns {gateway.name} -oneline monitor address".split(),
                                   stdout=subprocess.PIPE, text=True)
        threading.Thread(target=follow_announcements, args=(gateway, monitor), daemon=True).start()


def limit_delay_line(bits_per_s: int) -> None:
    """Limits the sum of all packets that pass the delay line."""
    run_command(f"tc qdisc replace dev {DELAY_DEVICE} root tbf rate {bits_per_s} burst 16k "
                "latency 30ms".split())


def run_delay_line(delays_s: dict[tuple[int, int], float]) -> None:
    """Delays packets by `delays_s[source site number, destination site number]`, until killed."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DELAY_DEVICE.encode(), IFF_TUN_NO_PI))
    run_command(["ip", "-batch", "-"], "\n".join([
        f"link set {DELAY_DEVICE} up txqueuelen 20000",
        f"route add default dev {DELAY_DEVICE} table 100",
        f"rule add iif {DELAY_DEVICE} lookup main priority 1",
        *(f"rule add from 10.{source}.0.0/16 to 10.{destination}.0.0/16 lookup 100 priority 2"
          for source, destination in delays_s)]))
    queue: list[tuple[float, int, bytes]] = []
    for sequence in itertools.count():
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[2])
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packet = os.read(descriptor, 65536)
            if delay_s := delays_s.get((packet[13], packet[17])):
                heapq.heappush(queue, (time.monotonic() + delay_s, sequence, packet))
