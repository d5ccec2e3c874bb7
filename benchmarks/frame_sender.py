#!/usr/bin/env python3
"""Sends 64-byte UDP frames from eth0 as fast as their replies return.

It runs in the client's network namespace of kernel_path.py. The window of unanswered requests
saturates the firewall without overflowing a queue, so no CPU time is spent on dropped packets.
"""

import argparse
import itertools
import os
import random
import socket
import struct
import time
from collections.abc import Callable, Iterable, Iterator

GATEWAY_MAC_ADDRESS = "02:00:00:00:00:01"
CLIENT_ADDRESS = "10.0.0.2"
SERVER_ADDRESS = "192.0.2.11"
SERVER_PORTS = range(9000, 9005)
CLIENT_PORTS = range(1024, 65536)
# The server answers only packets whose DSCP is 0.
NO_REPLY_DSCP = 8
FRAME_SIZE = 64
BURST_SIZE = 64
# Under the kernel's default net.core.netdev_max_backlog of 1,000.
WINDOW_SIZE = 448
LOSS_TIMEOUT_S = 3.0

# Frames, and the number of replies that they cause.
Burst = tuple[list[bytes], int]


def compute_checksum(data: bytes | bytearray) -> int:
    """The Internet checksum of an even number of bytes. It is never 0, which UDP reserves."""
    return 0xffff - int.from_bytes(data, "big") % 0xffff


def build_frames(flow_count: int, dscp: int = 0) -> list[bytes]:
    """Returns one frame for each flow, in a random order that depends only on `flow_count`."""
    if not 0 < flow_count <= len(CLIENT_PORTS) * len(SERVER_PORTS):
        raise ValueError(f"flow_count is {flow_count}: expected 1 to "
                         f"{len(CLIENT_PORTS) * len(SERVER_PORTS)}")
    ethernet_header = bytes.fromhex(GATEWAY_MAC_ADDRESS.replace(":", "") + "0200000000100800")
    ip_size = FRAME_SIZE - len(ethernet_header)
    ip_header = bytearray(struct.pack(
        "!BBHIBBH4s4s", 0x45, dscp << 2, ip_size, 0x4000, 64, socket.IPPROTO_UDP, 0,
        socket.inet_aton(CLIENT_ADDRESS), socket.inet_aton(SERVER_ADDRESS)))
    struct.pack_into("!H", ip_header, 10, compute_checksum(ip_header))
    udp_size = ip_size - len(ip_header)
    pseudo_header = ip_header[12:] + struct.pack("!HH", socket.IPPROTO_UDP, udp_size)

    def build_frame(ports: tuple[int, int]) -> bytes:
        udp_header = struct.pack("!HHH", *ports, udp_size)
        checksum = struct.pack("!H", compute_checksum(pseudo_header + udp_header))
        return (ethernet_header + ip_header + udp_header + checksum).ljust(FRAME_SIZE, b"\0")

    port_pairs = list(itertools.islice(itertools.product(CLIENT_PORTS, SERVER_PORTS), flow_count))
    random.Random(0).shuffle(port_pairs)
    return [build_frame(ports) for ports in port_pairs]


def split_bursts(frames: list[bytes]) -> list[list[bytes]]:
    return [frames[index:index + BURST_SIZE] for index in range(0, len(frames), BURST_SIZE)]


def plan_requests(flow_count: int) -> list[Burst]:
    """One request for each flow."""
    return [(frames, len(frames)) for frames in split_bursts(build_frames(flow_count))]


def plan_short_flows(flow_count: int) -> list[Burst]:
    """As in scenarios/flow-setup.yaml: a request, its reply, and a last packet a window later."""
    no_frames: list[bytes] = []
    padding = [no_frames] * (WINDOW_SIZE // BURST_SIZE + 1)
    requests = split_bursts(build_frames(flow_count)) + padding
    last_packets = padding + split_bursts(build_frames(flow_count, NO_REPLY_DSCP))
    return [(last + first, len(first)) for last, first in zip(last_packets, requests)]


def repeat_bursts(bursts: list[Burst], duration_s: float) -> Iterator[Burst]:
    deadline = time.monotonic() + duration_s
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(bursts))


def send_bursts(bursts: Iterable[Burst], send_frame: Callable[[bytes], object],
                read_reply_count: Callable[[], int]) -> None:
    """Returns when every reply has arrived. Raises TimeoutError if one is lost."""
    expected_count = read_reply_count()

    def wait_for_replies(max_missing_count: int) -> None:
        deadline = time.monotonic() + LOSS_TIMEOUT_S
        while (missing_count := expected_count - read_reply_count()) > max_missing_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{missing_count} requests got no reply in {LOSS_TIMEOUT_S} s")

    for frames, reply_count in bursts:
        wait_for_replies(WINDOW_SIZE - reply_count)
        for frame in frames:
            send_frame(frame)
        expected_count += reply_count
    wait_for_replies(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=["packets", "new-flows"])
    parser.add_argument("--flow-count", type=int, required=True)
    parser.add_argument("--duration-s", type=float, required=True, help="of the packets workload")
    options = parser.parse_args()
    sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    sender.bind(("eth0", 0))
    counter = os.open("/sys/class/net/eth0/statistics/rx_packets", os.O_RDONLY)

    def send_to_device(bursts: Iterable[Burst]) -> None:
        send_bursts(bursts, sender.send, lambda: int(os.pread(counter, 32, 0)))

    is_steady = options.workload == "packets"
    bursts = (plan_requests if is_steady else plan_short_flows)(options.flow_count)
    if is_steady:
        send_to_device(bursts)
    # The parent reads its counters after this line, and answers when it has.
    print("ready", flush=True)
    input()
    send_to_device(repeat_bursts(bursts, options.duration_s) if is_steady else bursts)
    print("done", flush=True)


if __name__ == "__main__":
    main()
