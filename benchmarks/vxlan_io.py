#!/usr/bin/env python3
"""Compares the kernel's interfaces for VXLAN packets, by their CPU time on one core and a veth.

A cell has the median nanoseconds per frame of sending and of receiving. Sending includes the
receiver's softirq. The gateway uses sendmsg-gso and recvmmsg.
"""

import argparse
import os
import pathlib
import statistics
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "scripts"))
import namespace_lab as lab  # noqa: E402

# With the receiver `gro`, aggregates stay whole, as if a network card split them.
METHODS = [("sendmsg", "recvmmsg"), ("sendmmsg", "recvmmsg"), ("ring", "recvmmsg"),
           ("xdp", "recvmmsg"), ("sendmsg-gso", "recvmmsg"), ("sendmmsg-gso", "recvmmsg"),
           ("sendmsg-gso", "gro"), ("xdp", "ring"), ("xdp", "xdp")]
# The frame size and the number of flows.
WORKLOADS = [("64", 1000), ("1464", 1000), ("imix", 1000), ("imix", 1)]


def measure_method(program: pathlib.Path, *arguments: str) -> list[int]:
    cpus = sorted(os.sched_getaffinity(0))[:1]
    sender, receiver = lab.Host("sender", cpus), lab.Host("receiver", cpus)
    sender.configure_network(f"""
        link add underlay up type veth peer underlay address 02:00:00:00:00:02 netns {receiver.name}
        address add 172.16.0.1/24 dev underlay
        neighbor add 172.16.0.2 lladdr 02:00:00:00:00:02 dev underlay""")
    receiver.configure_network("address add 172.16.0.2/24 dev underlay\nlink set underlay up")
    output = sender.run_command("", str(program), *arguments, f"/run/netns/{receiver.name}")
    return list(map(int, output.split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=pathlib.Path,
                        default="build/benchmarks/vxlan_io/vxlan_io")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    lab.enter_sandbox()
    print(" " * 22 + "".join(f"{size} x {count}".rjust(12) for size, count in WORKLOADS))
    for method in METHODS:
        cells = []
        for size, flow_count in WORKLOADS:
            runs = [measure_method(options.program.resolve(), *method, size, str(flow_count))
                    for _ in range(options.runs)]
            cells.append("+".join(str(statistics.median_low(times)) for times in zip(*runs)))
        print(" ".join(method).ljust(22) + "".join(cell.rjust(12) for cell in cells))


if __name__ == "__main__":
    main()
