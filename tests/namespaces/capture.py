"""Captures packets with tcpdump, and compares what one host sent with what another received."""

import collections
import re
import signal
import struct

import namespace_lab as lab

FIN, SYN, RST = 1, 2, 4
# `flow` and `fields` contain nothing that NAT or the load balancer rewrites.
Packet = collections.namedtuple("Packet", "time flow fields")
Segment = collections.namedtuple("Segment", "sequence end acknowledgement flags")
GATEWAY_MAC_ADDRESSES = {bytes.fromhex("020000000001"), bytes.fromhex("020000000002")}


class Capture:
    def __init__(self, host, directory):
        self.path = directory / f"{host.name}.pcap"
        self.log_path = directory / f"{host.name}-tcpdump.log"
        self.sent, self.received, self.connections = [], [], {}
        # Past the file header.
        self.offset = 24
        self.process = host.start_process(
            self.log_path, "tcpdump -i eth0 -p -n -s 128 -B 32768 -Z root -U -w", str(self.path))
        lab.wait_until(lambda: "listening on" in self.log_path.read_text(), "tcpdump start")

    def read_packets(self):
        """Returns the packets that the host has sent so far, and those that it has received."""
        data = self.path.read_bytes()
        while self.offset + 16 <= len(data):
            seconds, microseconds, size, _ = struct.unpack_from("=IIII", data, self.offset)
            frame = data[self.offset + 16:self.offset + 16 + size]
            if len(frame) < size:
                break
            self.offset += 16 + size
            if parsed := parse_frame(frame, self.connections):
                packets = self.received if frame[6:12] in GATEWAY_MAC_ADDRESSES else self.sent
                packets.append(Packet(seconds + microseconds / 1e6, *parsed))
        return self.sent, self.received

    def stop_capture(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait(lab.TIMEOUT_S)
        log = self.log_path.read_text()
        if not re.search(r"^0 packets dropped by kernel", log, re.MULTILINE):
            raise RuntimeError(f"the capture is incomplete: {log}")


def parse_frame(frame, connections):
    """Returns the flow and fields of TCP, UDP and echo packets. A TCP flow is named by its SYN."""
    if frame[12:14] == b"\x08\x00":
        version, protocol, transport = 4, frame[23], frame[34:]
        size, addresses = int.from_bytes(frame[16:18], "big") - 20, (frame[26:30], frame[30:34])
    elif frame[12:14] == b"\x86\xdd":
        version, protocol, transport = 6, frame[20], frame[54:]
        size, addresses = int.from_bytes(frame[18:20], "big"), (frame[22:38], frame[38:54])
    else:
        return None
    if protocol == 17:
        return ("udp", version), transport[8:24]
    if (protocol, transport[0]) in {(1, 0), (1, 8), (58, 128), (58, 129)}:
        return ("echo", version), transport[6:24]
    if protocol != 6:
        return None
    *ports, sequence, acknowledgement, offset, flags = struct.unpack_from("!HHIIBB", transport)
    endpoints = frozenset(zip(addresses, ports))
    if flags & 0x17 == SYN:
        connections[endpoints] = sequence
    end = (sequence + size - (offset >> 4) * 4) % 2**32
    return ("tcp", version, connections.get(endpoints)), Segment(
        sequence, end, acknowledgement, flags & (FIN | SYN | RST))


def collect_events(packets):
    """Groups `packets` by flow, and merges adjacent TCP data because offloads resegment it."""
    flows = collections.defaultdict(list)
    for _, flow, fields in packets:
        events = flows[flow]
        if flow[0] != "tcp":
            events.append(("datagram", fields))
        elif fields.sequence == fields.end:
            events.append(("control", *fields))
        else:
            start = fields.sequence
            if events and events[-1][0] == "data" and events[-1][2] == start:
                start = events.pop()[1]
            events.append(("data", start, fields.end))
            if fields.flags:
                events.append(("flags", fields.flags))
    return flows


def is_data_prefix(prefix, event):
    return (prefix[0] == event[0] == "data" and prefix[1] == event[1]
            and (event[2] - prefix[2]) % 2**32 < 2**31)


def list_resets(sent, received, end_time):
    """The resets of connections that their sender had not closed, and those that it never sent.

    A closed socket answers a late segment, such as the acknowledgement of its retransmitted FIN,
    with a reset whose sequence number follows that FIN. `sent` is complete only until `end_time`.
    """
    segments = [packet for packet in sent + received if packet.flow[0] == "tcp"]
    fin_ends = {(packet.flow, (packet.fields.end + 1) % 2**32) for packet in segments
                if packet.fields.flags & FIN}
    sent_packets = {(packet.flow, packet.fields) for packet in sent}
    return [packet for packet in segments if packet.fields.flags & RST
            and ((packet.flow, packet.fields.sequence) not in fin_ends
                 or (packet.time < end_time and (packet.flow, packet.fields) not in sent_packets))]


def find_differences(sent, received, end_time):
    """Describes each flow whose packets before `end_time` did not arrive once and in order."""
    received_flows = collect_events(received)
    differences = []
    for flow, expected in collect_events(
            packet for packet in sent if packet.time < end_time).items():
        actual = received_flows[flow][:len(expected)]
        if len(actual) == len(expected) and is_data_prefix(expected[-1], actual[-1]):
            actual[-1] = expected[-1]
        if actual != expected:
            index = next((index for index, event in enumerate(actual) if event != expected[index]),
                         len(actual))
            differences.append(f"{flow} at event {index} of {len(expected)}: sent "
                               f"{expected[index:index + 3]}, received {actual[index:index + 3]}")
    return differences
