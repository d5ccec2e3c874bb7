"""A tenant's traffic in a process of its own, which the audit controls through shared memory."""
import ctypes
import os
import time
from functools import partial
from pathlib import Path

from features.cluster import PROCESS_CONTEXT
from features.tenant_ports import (RingPort, RouterPorts, StreamLanePort, VxlanLanePort,
                                   increment_ttl)
from features.tenants import CLIENT_ADDRESS_COUNT, FeatureTenant
from layout import Layout
from ports import StreamPort
from records import INSIDE, OUTSIDE, RECEIVED, SENT, Event
from tenant_traffic import FIRST_CLIENT, FRAME_LENGTHS, TenantTraffic

# Enough to use every shard and lane.
HOT_FLOW_COUNT = 48
BURST_FRAMES_PER_TICK = 500
# The largest that VXLAN carries over an MTU of 1,500.
MAX_FRAME_LENGTH = 1464
MIXED_FRAME_LENGTHS = [min(length, MAX_FRAME_LENGTH) for length in FRAME_LENGTHS]
# The client discards its schedule after a stall of this duration.
MAX_CATCH_UP_S = 0.1


class Controls(ctypes.Structure):
    _fields_ = [
        ("packets_per_s", ctypes.c_int),
        # Full-size requests that are still to be sent beside that rate.
        ("burst_frame_count", ctypes.c_int),
        ("is_server_stopped", ctypes.c_bool),
        # Each hot flow has delivered, in both directions, a frame that was sent at or after it.
        ("progress_time", ctypes.c_double)]


class ControlledPort:
    """Suspends the reception of `port` on request, and reverts the hop of a router."""

    def __init__(self, port, controls: Controls | None, has_router: bool):
        self._port = port
        self._controls = controls
        self._has_router = has_router
        self.send_frame = port.send_frame

    @property
    def is_ready(self) -> bool:
        return self._port.is_ready

    def _is_stopped(self) -> bool:
        return bool(self._controls and self._controls.is_server_stopped)

    def prepare_poll(self) -> tuple[list, list]:
        return ([], []) if self._is_stopped() else self._port.prepare_poll()

    def exchange_frames(self, readable: list, writable: list) -> list[bytes]:
        frames = [] if self._is_stopped() else self._port.exchange_frames(readable, writable)
        return list(map(increment_ttl, frames)) if self._has_router else frames


class FeatureTraffic(TenantTraffic):
    frame_lengths = MIXED_FRAME_LENGTHS
    hot_flow_count = HOT_FLOW_COUNT

    def __init__(self, layout: Layout, tenant: FeatureTenant, path: Path, controls: Controls):
        super().__init__(layout, tenant, path)
        self._controls = controls
        self._next_send_time = 0.0
        # By sequence number, for the frames that have not arrived.
        self._send_times: dict[int, float] = {}
        # By (flow, sending side): when the latest delivered frame was sent.
        self._progress_times: dict[tuple[int, int], float] = {}

    def _open_attachment(self, index: int):
        if self._tenant.kind == "stream":
            port_class = RingPort if self._tenant.has_rings else StreamPort
            return port_class(self._layout, self._tenant, index,
                              partial(self._record_activation, index))
        if self._tenant.kind == "stream_lanes":
            return StreamLanePort(self._layout, self._tenant, index)
        return VxlanLanePort(self._tenant, index)

    def _open_port(self, side: int) -> ControlledPort:
        port = self._open_attachment(side)
        if side == INSIDE and self._tenant.has_router():
            port = RouterPorts(port, self._open_attachment(2))
        return ControlledPort(port, self._controls if side == OUTSIDE else None,
                              self._tenant.has_router())

    def _get_client_endpoint(self, flow: int) -> int:
        port_offset, address_offset = divmod(flow, CLIENT_ADDRESS_COUNT)
        return FIRST_CLIENT + (address_offset << 16) + port_offset

    def _send_tick_frames(self) -> None:
        now = time.monotonic()
        self._next_send_time = max(self._next_send_time, now - MAX_CATCH_UP_S)
        while self._next_send_time < now:
            self._next_send_time += 1 / self._controls.packets_per_s
            if self._flow_count < HOT_FLOW_COUNT:
                self._flow_count += 1
                self._send_request(self._flow_count - 1)
            else:
                self._send_random_frame()
        if burst_count := min(self._controls.burst_frame_count, BURST_FRAMES_PER_TICK):
            self.frame_lengths = [MAX_FRAME_LENGTH]
            for request in self._random.choices(self._established, k=burst_count):
                self._send_request(request.flow)
            self.frame_lengths = MIXED_FRAME_LENGTHS
            self._controls.burst_frame_count -= burst_count
        if len(self._established) >= HOT_FLOW_COUNT:
            self._controls.progress_time = min(
                self._progress_times.get((request.flow, side), 0)
                for request in self._established[:HOT_FLOW_COUNT] for side in (INSIDE, OUTSIDE))

    def _record(self, event: Event) -> None:
        super()._record(event)
        if event.kind == SENT:
            self._send_times[event.sequence] = event.time
        elif event.kind == RECEIVED and event.sequence in self._send_times:
            self._progress_times[event.flow, 1 - event.side] = self._send_times.pop(event.sequence)

    def _wait_for_last_frames(self) -> None:
        """Any frame can be the last to arrive, so this waits until none has for a while."""
        remaining_count = None
        while remaining_count != len(self._send_times):
            remaining_count = len(self._send_times)
            deadline = time.monotonic() + 3
            while self._send_times and time.monotonic() < deadline:
                self._exchange_frames(0.05)
        self._exchange_frames(0.3)


def run_traffic(layout: Layout, tenant: FeatureTenant, path: Path, controls: Controls,
                stop_event) -> None:
    # The absolute path of a ring could exceed the size limit of a Unix socket address.
    path = path.resolve()
    os.chdir(path.parent)
    FeatureTraffic(layout, tenant, path, controls).run(stop_event)


class Client:
    def __init__(self, layout: Layout, tenant: FeatureTenant, record_path: Path):
        self.tenant = tenant
        self.record_path = record_path
        self.controls = PROCESS_CONTEXT.RawValue(Controls, tenant.packets_per_s)
        self.stop_event = PROCESS_CONTEXT.Event()
        self.process = PROCESS_CONTEXT.Process(
            target=run_traffic, daemon=True,
            args=(layout, tenant, record_path, self.controls, self.stop_event))
        self.process.start()
