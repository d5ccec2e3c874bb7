"""The tenant's ends of lanes and of a router's attachments, with the interface of StreamPort."""
import socket
import struct
from typing import Callable

from features.network import ANYCAST_ADDRESS, CLIENT_ADDRESS
from features.tenants import ROUTED_ADDRESSES, FeatureTenant, get_ring_path
from frames import ETHERNET_HEADER, sum_words
from lane_client import LaneClient
from layout import Layout, get_vxlan_remote_port
from ports import RECEIVE_BUFFER_BYTES, SO_RCVBUFFORCE, StreamPort
from ring_socket import RingConnector, RingLaneClient, RingSocket

FLOW_CLASS_COUNT = 16
VXLAN_PORT = 4789
HOST_MAC_ADDRESS = ETHERNET_HEADER[6:12]
ARP_REQUEST_START = bytes.fromhex("0806" "0001" "0800" "0604" "0001")
ROUTED_ETHERNET_HEADER = HOST_MAC_ADDRESS + ETHERNET_HEADER[:6] + ETHERNET_HEADER[12:]


def get_flow_class(frame: bytes) -> int:
    """All frames of one direction of a flow have one class."""
    return (frame[29] + frame[33] + frame[35] + frame[37]) % FLOW_CLASS_COUNT


class RingPort(StreamPort):
    def __init__(self, layout: Layout, tenant: FeatureTenant, index: int,
                 record_activation: Callable[[int], None]):
        super().__init__(layout, tenant, index, record_activation)
        self._paths = [get_ring_path(tenant, index, name) for name in tenant.list_gateways(index)]
        self._connector = RingConnector()

    def _connect_stream(self, index: int) -> RingSocket | None:
        return self._connector.connect_socket(self._paths[index])

    def prepare_poll(self) -> tuple[list, list]:
        """memif has no event for free space."""
        return super().prepare_poll()[0], []

    def exchange_frames(self, _readable: list, _writable: list) -> list[bytes]:
        rings = list(self._sockets.values())
        return super().exchange_frames(rings, rings)


class StreamLanePort:
    def __init__(self, layout: Layout, tenant: FeatureTenant, index: int):
        gateways = tenant.list_gateways(index)
        if tenant.has_rings:
            self._client = RingLaneClient({name: get_ring_path(tenant, index, name)
                                           for name in gateways})
        else:
            self._client = LaneClient({name: (layout.machines[name].address, tenant.ports[index])
                                       for name in gateways})
        self.is_ready = False

    def send_frame(self, frame: bytes) -> None:
        self._client.send_frame(get_flow_class(frame), frame)

    def prepare_poll(self) -> tuple[list, list]:
        return [connection.socket for connection in self._client.connections.values()
                if connection.session], []

    def exchange_frames(self, _readable: list, _writable: list) -> list[bytes]:
        frames = [frame for _, frame in self._client.poll_connections()]
        self.is_ready = bool(self._client.list_started_gateways())
        return frames


class VxlanLanePort:
    """A VXLAN endpoint with one outer source port for each flow class. It answers ARP if routed."""
    is_ready = True

    def __init__(self, tenant: FeatureTenant, index: int):
        self._header = struct.pack("!II", 0x08000000, tenant.ports[index] << 8)
        self._next_hop = (socket.inet_aton(ROUTED_ADDRESSES[index][1])
                          if tenant.kind == "routed_vxlan_lanes" else None)
        self._receiver, *self._senders = (socket.socket(type=socket.SOCK_DGRAM)
                                          for _ in range(1 + FLOW_CLASS_COUNT))
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_BYTES)
        self._receiver.bind((CLIENT_ADDRESS, get_vxlan_remote_port(tenant, index)))
        for sender in self._senders:
            sender.bind((CLIENT_ADDRESS, 0))

    def send_frame(self, frame: bytes) -> None:
        try:
            self._senders[get_flow_class(frame)].sendto(self._header + frame,
                                                        (ANYCAST_ADDRESS, VXLAN_PORT))
        except OSError:
            # No gateway announces the address. The checker counts the frame as lost.
            pass

    def prepare_poll(self) -> tuple[list, list]:
        return [self._receiver], []

    def exchange_frames(self, readable: list, _writable: list) -> list[bytes]:
        """A wrong VXLAN or Ethernet header stays on its frame, which is then corrupt."""
        frames = []
        while self._receiver in readable:
            try:
                frame = self._receiver.recv(1 << 16, socket.MSG_DONTWAIT).removeprefix(self._header)
            except BlockingIOError:
                break
            if not self._next_hop:
                frames.append(frame)
            elif frame[12:14] != ARP_REQUEST_START[:2]:
                frames.append(ETHERNET_HEADER + frame.removeprefix(ROUTED_ETHERNET_HEADER))
            elif frame[12:22] == ARP_REQUEST_START and frame[38:42] == self._next_hop:
                self.send_frame(frame[6:12] + HOST_MAC_ADDRESS + ARP_REQUEST_START[:-1] + b"\x02"
                                + HOST_MAC_ADDRESS + self._next_hop + frame[22:32])
        return frames


class RouterPorts:
    """The two attachments of a router's clients, for even and for odd IP addresses."""

    def __init__(self, even_port: StreamPort | StreamLanePort,
                 odd_port: StreamPort | StreamLanePort):
        self._ports = (even_port, odd_port)

    @property
    def is_ready(self) -> bool:
        return all(port.is_ready for port in self._ports)

    def send_frame(self, frame: bytes) -> None:
        self._ports[frame[29] % 2].send_frame(frame)

    def prepare_poll(self) -> tuple[list, list]:
        even, odd = (port.prepare_poll() for port in self._ports)
        return even[0] + odd[0], even[1] + odd[1]

    def exchange_frames(self, readable: list, writable: list) -> list[bytes]:
        """A frame from the wrong attachment gets a further byte, and is then corrupt."""
        return [frame + bytes(frame[33] % 2 != parity) for parity, port in enumerate(self._ports)
                for frame in port.exchange_frames(readable, writable)]


def increment_ttl(frame: bytes) -> bytes:
    """Reverts one router's hop. A wrong header checksum stays wrong."""
    checksum = -sum_words(frame[14:22] + bytes([(frame[22] + 1) % 256]) + frame[23:24]
                          + frame[26:34]) % 0xFFFF + sum_words(frame[14:34])
    return (frame[:22] + bytes([(frame[22] + 1) % 256]) + frame[23:24]
            + (checksum % 0xFFFF).to_bytes(2, "big") + frame[26:])
