"""The tenant's end of each kind of attachment, written from the manual."""
import socket
import subprocess
import time
from typing import Callable

from layout import Layout, Tenant, get_tap_name, get_vxlan_remote_port

RECONNECT_INTERVAL_S = 0.1
RECEIVE_BUFFER_BYTES = 1 << 28
SO_RCVBUFFORCE = 33
ETHERTYPE_IPV4 = 0x0800
START_RECORD_LENGTH = 12


def enable_keepalive(stream: socket.socket) -> None:
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 127)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)


class StreamPort:
    """Stays connected to every gateway of an attachment, and follows start and stop records."""

    def __init__(self, layout: Layout, tenant: Tenant, side: int,
                 record_activation: Callable[[int], None]):
        """Calls `record_activation` with the index of each gateway that it begins to use."""
        self._source_address = (layout.machines[tenant.client].address, 0)
        self._addresses = [(layout.machines[name].address, tenant.ports[side])
                           for name in tenant.list_gateways(side)]
        self._record_activation = record_activation
        self._sockets: dict[int, socket.socket] = {}
        self._connecting: set[int] = set()
        self._next_connect_time = 0.0
        self._input = [bytearray() for _ in self._addresses]
        self._output = [bytearray() for _ in self._addresses]
        # Frames that wait for the next activation.
        self._queued = bytearray()
        self._active_index: int | None = None
        self._start_number = 0
        # The connections that were open when that number arrived.
        self._older_indexes: set[int] = set()
        self.is_ready = False

    def send_frame(self, frame: bytes) -> None:
        buffer = self._output[self._active_index] if self.is_ready else self._queued
        buffer += len(frame).to_bytes(4, "big") + frame

    def prepare_poll(self) -> tuple[list[socket.socket], list[socket.socket]]:
        """Reconnects, and returns the sockets to poll for reading and for writing."""
        if time.monotonic() >= self._next_connect_time:
            self._next_connect_time = time.monotonic() + RECONNECT_INTERVAL_S
            for index in set(range(len(self._addresses))) - self._sockets.keys():
                if stream := self._connect_stream(index):
                    self._sockets[index] = stream
                    self._connecting.add(index)
        return list(self._sockets.values()), [
            stream for index, stream in self._sockets.items()
            if self._output[index] or index in self._connecting]

    def exchange_frames(self, readable: list, writable: list) -> list[bytes]:
        frames = []
        for index, stream in list(self._sockets.items()):
            if index not in self._sockets:
                continue
            try:
                if stream in writable:
                    del self._output[index][:stream.send(self._output[index])]
                    if index in self._connecting and len(self._addresses) == 1:
                        self._activate_gateway(index)
                    self._connecting.discard(index)
                if stream in readable:
                    frames += self._receive_records(index)
            except BlockingIOError:
                continue
            except OSError:
                self._close_connection(index)
        return frames

    def _connect_stream(self, index: int) -> socket.socket | None:
        stream = socket.socket()
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if len(self._addresses) > 1:
            enable_keepalive(stream)
        stream.setblocking(False)
        stream.bind(self._source_address)
        stream.connect_ex(self._addresses[index])
        return stream

    def _close_connection(self, index: int) -> None:
        self._sockets.pop(index).close()
        self._input[index].clear()
        self._output[index].clear()
        self._older_indexes.discard(index)
        self.is_ready &= index != self._active_index

    def _handle_start_record(self, index: int, number: int) -> None:
        if number < self._start_number and index in self._older_indexes:
            self._close_connection(index)
            return
        if self.is_ready and self._active_index != index:
            self._close_connection(self._active_index)
        self._start_number = number
        self._older_indexes = set(self._sockets)
        self._activate_gateway(index)

    def _activate_gateway(self, index: int) -> None:
        self._active_index, self.is_ready = index, True
        self._output[index] += self._queued
        self._queued.clear()
        self._record_activation(index)

    def _receive_records(self, index: int) -> list[bytes]:
        data = self._sockets[index].recv(1 << 18)
        if not data:
            raise ConnectionResetError(f"the gateway at {self._addresses[index]} closed the stream")
        buffer, frames = self._input[index], []
        buffer += data
        while (end := 4 + int.from_bytes(buffer[:4], "big")) <= len(buffer):
            record = bytes(buffer[4:end])
            del buffer[:end]
            if not record:
                self._output[index] += bytes(4)
                self.is_ready &= index != self._active_index
            elif len(record) == START_RECORD_LENGTH:
                self._handle_start_record(index, int.from_bytes(record, "big"))
            elif self.is_ready and index == self._active_index:
                frames.append(record)
        return frames


class DatagramPort:
    """A TAP device or a VXLAN endpoint. Its gateway shares the machine, so no underlay drops."""
    is_ready = True

    def __init__(self, layout: Layout, tenant: Tenant, side: int):
        if tenant.kind == "tap":
            self._header = b""
            self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
            self._destination = (get_tap_name(tenant, side), ETHERTYPE_IPV4)
            self._socket.bind(self._destination)
        else:
            address = layout.machines[tenant.client].address
            self._header = b"\x08\0\0\0" + (tenant.ports[side] << 8).to_bytes(4, "big")
            self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            self._socket.bind((address, get_vxlan_remote_port(tenant, side)))
            self._destination = (address, tenant.ports[side])
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_BYTES)

    def send_frame(self, frame: bytes) -> None:
        self._socket.sendto(self._header + frame, self._destination)

    def prepare_poll(self) -> tuple[list[socket.socket], list[socket.socket]]:
        return [self._socket], []

    def exchange_frames(self, readable: list, _writable: list) -> list[bytes]:
        """A wrong VXLAN header stays on its frame, which is then corrupt."""
        frames = []
        while self._socket in readable:
            try:
                datagram = self._socket.recv(1 << 16, socket.MSG_DONTWAIT)
            except BlockingIOError:
                break
            frames.append(datagram.removeprefix(self._header))
        return frames


def create_tap_device(name: str) -> None:
    """Without an IPv6 address, the kernel sends no frames of its own."""
    if not any(name == other for _, other in socket.if_nameindex()):
        subprocess.run(["ip", "tuntap", "add", name, "mode", "tap"], check=True)
    subprocess.run(["sysctl", "-q", f"net.ipv6.conf.{name}.disable_ipv6=1"], check=True)
    subprocess.run(["ip", "link", "set", name, "up", "txqueuelen", "10000"], check=True)
