"""Only the tenant can use a TCP stream attachment."""

import contextlib
import os
import pathlib
import re
import select
import socket
import time

import pytest
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, serialize_frame, wait_until
from known_bugs import check_promise, mark_known_bug

IP_MINTTL = 21
TCP_REPAIR = 19
PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=2000)
RECORD = len(serialize_frame(PACKET)).to_bytes(4, "big") + serialize_frame(PACKET)


def can_repair_connections():
    """Returns whether this process, and so the gateway, has CAP_NET_ADMIN."""
    with socket.socket() as probe, contextlib.suppress(PermissionError):
        probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        return True
    return False


def has_window_probe_timer(local_port, remote_port):
    # State 1 is TCP_ESTABLISHED, and timer 4 is the zero window probe timer.
    return re.search(rf":{local_port:04X} \w+:{remote_port:04X} 01 \S+ 04:",
                     pathlib.Path("/proc/net/tcp").read_text())


class TcpSlice:
    """A slice whose attachment `lan` listens on a loopback TCP port."""

    def __init__(self, create_slice, **stream):
        self.slice = create_slice({"meter": {}})
        # A socket with SO_REUSEADDR that does not listen reserves the port for the gateway.
        with socket.socket() as reservation:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            self.address = reservation.getsockname()
            self.apply_stream(**stream)

    def apply_stream(self, **stream):
        self.slice.spec["attachments"][0]["stream"] = {
            "listen": f"127.0.0.1:{self.address[1]}", **stream}
        self.slice.cluster.call_api("PUT", self.slice.path, self.slice.spec)
        self.slice.wait_until_protected()

    def is_client_admitted(self, source="127.0.0.1"):
        with socket.create_connection(self.address, TIMEOUT_S, (source, 0)) as client:
            while not select.select([client], [], [], 0.1)[0]:
                self.slice.wan.send_packets(PACKET)
            return client.recv(len(RECORD)) == RECORD

    @contextlib.contextmanager
    def connect_tenant(self, source):
        with socket.create_connection(self.address, TIMEOUT_S, (source, 0)) as client:
            client.sendall(RECORD)
            self.slice.wan.expect_packets(PACKET)
            yield
            self.slice.wan.send_packets(PACKET)
            assert client.recv(len(RECORD)) == RECORD

    @contextlib.contextmanager
    def connect_stalled_client(self):
        """Yields a client that has 2,000 records to read, far more than its receive window."""
        with socket.socket() as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.settimeout(TIMEOUT_S)
            client.connect(self.address)
            client.sendall(RECORD)
            self.slice.wan.expect_packets(PACKET)
            self.slice.wan.send_packets(*[serialize_frame(PACKET)] * 2000)
            yield client

    def expect_refusal(self, source):
        with socket.create_connection(self.address, TIMEOUT_S, (source, 0)) as client:
            assert client.recv(1) == b""


@pytest.mark.parametrize("stream", [{}, {"peers": ["127.0.0.2/31"]}], ids=["default", "peers"])
def test_no_other_client_replaces_or_succeeds_the_tenant(create_slice, stream):
    tenant = TcpSlice(create_slice, **stream)
    for _ in range(2):
        with tenant.connect_tenant("127.0.0.2"):
            tenant.expect_refusal("127.0.0.4")
            tenant.expect_refusal("127.0.0.2")
        tenant.expect_refusal("127.0.0.4")


def test_a_first_client_that_is_not_a_peer_is_refused_and_counted(cluster, create_slice):
    tenant = TcpSlice(create_slice, peers=["127.0.0.2", "127.0.0.3"])
    tenant.expect_refusal("127.0.0.1")
    for source in ("127.0.0.3", "127.0.0.2"):
        with tenant.connect_tenant(source):
            pass
    wait_until(lambda: "stream_client_refused" in cluster.call_api("GET", "switches/gw1")["drops"],
               "the counter stream_client_refused")


def test_the_tenant_replaces_its_own_unresponsive_connection(create_slice):
    tenant = TcpSlice(create_slice)
    with socket.create_connection(tenant.address, TIMEOUT_S) as first_client:
        first_client.sendall(RECORD)
        tenant.slice.wan.expect_packets(PACKET)
        # The socket now discards every segment, as a crashed machine would.
        first_client.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)
        wait_until(tenant.is_client_admitted, "the replacement of the first client")


def test_the_tenant_replaces_a_connection_that_died_with_a_closed_window(create_slice, request):
    if not can_repair_connections() and not os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms"):
        request.applymarker(mark_known_bug("GW-19"))
    tenant = TcpSlice(create_slice)
    with tenant.connect_stalled_client() as first_client:
        # The interval of the window probes doubles, so three more take over a minute.
        time.sleep(15)
        first_client.setsockopt(socket.IPPROTO_IP, IP_MINTTL, 255)
        deadline = time.monotonic() + 20
        while not tenant.is_client_admitted():
            check_promise(time.monotonic() < deadline, "the dead client's successor is refused")
            time.sleep(0.5)


def test_the_gateway_probes_a_closed_window(create_slice):
    """Otherwise a lost window update stops the output until the next keepalive."""
    tenant = TcpSlice(create_slice)
    with tenant.connect_stalled_client() as client:
        ports = (tenant.address[1], client.getsockname()[1])
        wait_until(lambda: has_window_probe_timer(*ports), "the gateway's window probe timer")


def test_a_live_client_with_a_closed_window_is_not_replaced(create_slice):
    tenant = TcpSlice(create_slice)
    with tenant.connect_stalled_client() as client:
        # Window probes are over 6 s apart by the end.
        for _ in range(28):
            time.sleep(0.5)
            tenant.expect_refusal("127.0.0.1")
        with client.makefile("rb") as reader:
            assert reader.read(2000 * len(RECORD)) == 2000 * RECORD


def test_a_client_that_only_sends_is_not_replaced(create_slice):
    tenant = TcpSlice(create_slice)
    with socket.create_connection(tenant.address, TIMEOUT_S) as client:
        for _ in range(25):
            time.sleep(0.2)
            client.sendall(RECORD)
            tenant.slice.wan.expect_packets(PACKET)
        tenant.expect_refusal("127.0.0.1")


def test_a_change_of_peers_disconnects_only_a_client_that_it_excludes(create_slice):
    tenant = TcpSlice(create_slice, peers=["127.0.0.2"])
    with tenant.connect_tenant("127.0.0.2"):
        tenant.apply_stream(peers=["127.0.0.2", "127.0.0.3"])
    with socket.create_connection(tenant.address, TIMEOUT_S, ("127.0.0.3", 0)) as client:
        client.sendall(RECORD)
        tenant.slice.wan.expect_packets(PACKET)
        tenant.apply_stream(peers=["127.0.0.2"])
        assert client.recv(1) == b""
    tenant.expect_refusal("127.0.0.3")
