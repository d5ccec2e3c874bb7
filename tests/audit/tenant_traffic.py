"""Drives both attachments of one tenant, and records every frame sent and received."""
import random
import select
import time
from collections import deque
from functools import partial
from multiprocessing.synchronize import Event as Flag
from pathlib import Path

from frames import PAYLOAD_OFFSETS, TCP, build_frame, parse_frame
from layout import SERVICE, Layout, Tenant
from ports import DatagramPort, StreamPort
from records import (CONNECTED, EVENT_FORMAT, INSIDE, OUTSIDE, RECEIVED, SENT, SENT_UNSOLICITED,
                     Event, encode_endpoint)
from tcp_endpoint import TcpEndpoint

TICK_S = 0.01
FINAL_TIMEOUT_S = 90
# VXLAN may reorder different flows, so earlier frames may follow the last one by this time.
REORDER_TIMEOUT_S = 0.5
FRAME_LENGTHS = [64, 64, 64, 65, 96, 128, 128, 201, 577, 1514]
HOT_FLOW_COUNT = 4
# One flow in this many is a TCP connection.
TCP_FLOW_INTERVAL = 4
# Frames that are verified between two polls of the sockets.
FRAMES_PER_POLL = 32
FIRST_CLIENT = encode_endpoint("10.1.0.1", 2000)
SERVICE_ENDPOINT = encode_endpoint(*SERVICE)
UNSOLICITED_SOURCE = encode_endpoint("198.51.100.99", 999)


class TenantTraffic:
    frame_lengths = FRAME_LENGTHS
    hot_flow_count = HOT_FLOW_COUNT

    def __init__(self, layout: Layout, tenant: Tenant, path: Path):
        self._layout = layout
        self._tenant = tenant
        self._packets_per_tick = round(layout.packets_per_s * tenant.rate_factor * TICK_S)
        self._file = path.open("wb")
        self._random = random.Random(tenant.number)
        self._ports: list[StreamPort | DatagramPort] = []
        # (frame, side, arrival time). Verification is slower than the product's delivery of a
        # backlog, so it must not delay reading.
        self._unverified: deque[tuple[bytes, int, float]] = deque()
        self._sequence = 0
        self._flow_count = 0
        # The first frame of each flow that reached the outside, which replies are addressed by.
        self._established: list[Event] = []
        self._established_flows: set[int] = set()
        # By (flow, side).
        self._tcp_endpoints: dict[tuple[int, int], TcpEndpoint] = {}
        # By the side that sent the frame.
        self._last_sent = [0, 0]
        self._last_received = [0, 0]

    def run(self, stop: Flag) -> None:
        """Sends until `stop` is set, then probes the state of every flow with a reply."""
        self._ports = [self._open_port(side) for side in (INSIDE, OUTSIDE)]
        while not all(port.is_ready for port in self._ports):
            self._exchange_frames(0.5)
        while not stop.is_set():
            self._send_tick_frames()
            self._exchange_frames(TICK_S)
        self._send_request(0)
        self._wait_for_last_frames()
        for index, request in enumerate(self._established):
            self._send_reply(request)
            if index % 100 == 0:
                self._exchange_frames(TICK_S)
        self._wait_for_last_frames()
        self._file.close()

    def _open_port(self, side: int) -> StreamPort | DatagramPort:
        if self._tenant.kind != "stream":
            return DatagramPort(self._layout, self._tenant, side)
        return StreamPort(self._layout, self._tenant, side, partial(self._record_activation, side))

    def _send_tick_frames(self) -> None:
        for _ in range(self._packets_per_tick):
            self._send_random_frame()

    def _wait_for_last_frames(self) -> None:
        deadline = time.monotonic() + FINAL_TIMEOUT_S
        while self._last_sent != self._last_received and time.monotonic() < deadline:
            self._exchange_frames(TICK_S)
        self._exchange_frames(REORDER_TIMEOUT_S)

    def _send_random_frame(self) -> None:
        draw = self._random.random()
        if draw < 0.04 / self._tenant.rate_factor or not self._established:
            self._flow_count += 1
            self._send_request(self._flow_count - 1)
            return
        # Hot flows expose reordering. The others expose the loss of an idle entry.
        is_hot = self._random.random() < 0.6
        request = self._random.choice(
            self._established[:self.hot_flow_count] if is_hot else self._established)
        if draw < 0.05 / self._tenant.rate_factor:
            self._send(SENT_UNSOLICITED, OUTSIDE, request.flow, UNSOLICITED_SOURCE, request.source)
        elif draw < 0.5:
            self._send_request(request.flow)
        else:
            self._send_reply(request)

    def _send_request(self, flow: int) -> None:
        self._send(SENT, INSIDE, flow, self._get_client_endpoint(flow), SERVICE_ENDPOINT)

    def _get_client_endpoint(self, flow: int) -> int:
        return FIRST_CLIENT + (flow // 16 << 16) + flow % 16

    def _send_reply(self, request: Event) -> None:
        self._send(SENT, OUTSIDE, request.flow, request.destination, request.source)

    def _send(self, kind: int, side: int, flow: int, source: int, destination: int) -> None:
        self._sequence += 1
        length = self._random.choice(self.frame_lengths)
        # A TAP attachment merges TCP segments, which then match no sent frame.
        is_tcp = (kind == SENT and flow % TCP_FLOW_INTERVAL == TCP_FLOW_INTERVAL - 1
                  and self._tenant.kind != "tap")
        segment = (self._get_tcp_endpoint(flow, side).build_segment(length - PAYLOAD_OFFSETS[TCP])
                   if is_tcp else ())
        event = Event(kind, side, time.time(), self._tenant.number, flow, self._sequence, source,
                      destination, length, *segment)
        self._record(event)
        self._ports[side].send_frame(build_frame(event))
        if kind == SENT:
            self._last_sent[side] = self._sequence

    def _get_tcp_endpoint(self, flow: int, side: int) -> TcpEndpoint:
        if (flow, side) not in self._tcp_endpoints:
            self._tcp_endpoints[flow, side] = TcpEndpoint(hash((flow, side)) % 2 ** 31)
        return self._tcp_endpoints[flow, side]

    def _record(self, event: Event) -> None:
        self._file.write(EVENT_FORMAT.pack(*event))

    def _record_activation(self, side: int, gateway_index: int) -> None:
        self._record(Event(CONNECTED, side, time.time(), flow=gateway_index))

    def _exchange_frames(self, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while (remaining_s := deadline - time.monotonic()) > 0:
            inside, outside = (port.prepare_poll() for port in self._ports)
            readable, writable, _ = select.select(inside[0] + outside[0], inside[1] + outside[1],
                                                  [], 0 if self._unverified else remaining_s)
            for side, port in enumerate(self._ports):
                frames, now = port.exchange_frames(readable, writable), time.time()
                self._unverified.extend((frame, side, now) for frame in frames)
            self._verify_frames()

    def _verify_frames(self) -> None:
        for _ in range(FRAMES_PER_POLL):
            if not self._unverified:
                return
            frame, side, arrival_time = self._unverified.popleft()
            event = parse_frame(frame, side, arrival_time)
            self._record(event)
            if event.kind != RECEIVED:
                continue
            self._last_received[1 - side] = max(self._last_received[1 - side], event.sequence)
            if event.tcp_flags:
                self._get_tcp_endpoint(event.flow, side).handle_segment(
                    event.get_segment(), event.length - PAYLOAD_OFFSETS[TCP])
            if side == OUTSIDE and event.flow not in self._established_flows:
                self._established_flows.add(event.flow)
                self._established.append(event)
