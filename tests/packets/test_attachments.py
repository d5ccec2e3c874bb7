"""VXLAN (RFC 7348) and the MTU of routed attachments on a running cluster."""

import socket

import pytest
from scapy.layers.inet import ICMP, IP, UDP, fragment
from scapy.layers.inet6 import (ICMPv6ND_NA, ICMPv6NDOptDstLLAddr, ICMPv6PacketTooBig, IPv6,
                                IPv6ExtHdrFragment, fragment6)
from scapy.layers.l2 import ARP, Dot1Q, Ether
from scapy.layers.vxlan import VXLAN

from harness import ETHERNET, TIMEOUT_S, get_announced_address, wait_until
from loopback import FIXED_PORT, reserve_subnet
from nat_support import HOST, ONE_PORT, POOL, SERVER, make_udp
from routing_support import REPLY_ETHERNET, make_error

FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW"}]}}
SO_NO_CHECK = 11
SERVER_V6 = "2001:db8::1"
# Its frames have the addresses of ETHERNET.
ROUTED_WAN = {"name": "wan", "addresses": ["192.0.2.254/24", "2001:db8::fe/64"],
              "mac_address": ETHERNET.src}


class VxlanPeer:
    """A remote endpoint in a subnet of its own, so that no earlier slice has reserved its VNIs."""

    def __init__(self, peer_socket):
        self.socket = peer_socket
        self.socket.settimeout(TIMEOUT_S)
        subnet = reserve_subnet()
        self.socket.bind((f"{subnet}.2", 0))
        self.gateway_address = (f"{subnet}.1", FIXED_PORT)

    def make_spec(self, vni):
        return {"vni": vni, "remote": "{}:{}".format(*self.socket.getsockname()),
                "listen": "{}:{}".format(*self.gateway_address)}

    def send_datagram(self, payload):
        self.socket.sendto(bytes(payload), self.gateway_address)

    def expect_frame(self, vni, frame):
        assert self.socket.recv(65535) == bytes(VXLAN(flags="Instance", vni=vni)) + bytes(frame)


@pytest.fixture(name="peer")
def open_peer():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as peer_socket:
        yield VxlanPeer(peer_socket)


def create_vxlan_slice(create_slice, peer, vni, **wan_settings):
    return create_slice(FIREWALL, attachments=[
        {"name": "lan"}, {"name": "wan", "vxlan": peer.make_spec(vni), **wan_settings}])


def create_routed_slice(create_slice, function):
    """The gateway of `wan` has an MTU of 1,400 and knows SERVER and SERVER_V6."""
    tenant = create_slice(function, attachments=[{"name": "lan"}, {**ROUTED_WAN, "mtu": 1400}])
    tenant.lan.send_packets(make_udp(HOST, 1000), IPv6(src="fd00::1", dst=SERVER_V6) / UDP())
    delivered_count = 0
    while delivered_count < 2:
        packet = tenant.wan.receive_packet()
        if UDP in packet:
            delivered_count += 1
        elif ARP in packet:
            tenant.wan.send_packets(REPLY_ETHERNET / ARP(
                op=2, hwsrc=ETHERNET.dst, psrc=SERVER, hwdst=ETHERNET.src, pdst="192.0.2.254"))
        else:
            tenant.wan.send_packets(
                REPLY_ETHERNET / IPv6(src=SERVER_V6, dst="2001:db8::fe", hlim=255)
                / ICMPv6ND_NA(tgt=SERVER_V6, S=1) / ICMPv6NDOptDstLLAddr(lladdr=ETHERNET.dst))
    return tenant


def test_each_attachment_has_its_own_source_port(create_slice, peer):
    sources = set()
    for vni in (71, 72):
        tenant = create_vxlan_slice(create_slice, peer, vni)
        for port in (1000, 1001):
            tenant.lan.send_packets(ETHERNET / make_udp(HOST, port))
            sources.add(peer.socket.recvfrom(65535)[1])
    assert [ip for ip, _ in sources] == [peer.gateway_address[0]] * 2


def test_reserved_bits_are_sent_as_zero_and_ignored(create_slice, peer):
    tenant = create_vxlan_slice(create_slice, peer, 0xabcdef)
    frame = ETHERNET / make_udp(HOST, 1000)
    tenant.lan.send_packets(frame)
    peer.expect_frame(0xabcdef, frame)
    for has_checksum in (True, False):
        peer.socket.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, not has_checksum)
        for header in (bytes(VXLAN(flags="Instance", vni=0xabcdef)),
                       bytes.fromhex("ffffffff" "abcdefff")):
            peer.send_datagram(header + bytes(frame))
            tenant.lan.expect_packets(frame)


def test_each_vni_reaches_only_its_slice(cluster, create_slice, peer):
    tenants = {vni: create_vxlan_slice(create_slice, peer, vni) for vni in (1, 2)}

    def get_drop_counts():
        drops = cluster.call_api("GET", "switches/gw2")["drops"]
        return [int(drops.get(name, 0)) for name in ("vxlan_malformed", "vxlan_unknown_vni")]

    frames = {vni: ETHERNET / Dot1Q(vlan=5) / make_udp(HOST, 1000) / bytes([vni])
              for vni in (1, 2, 3)}
    peer.send_datagram(bytes(VXLAN(flags=0, vni=1)) + bytes(frames[3]))
    peer.send_datagram(b"\x08\0\0")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as other_socket:
        other_socket.bind(("127.0.0.3", 0))
        other_socket.sendto(bytes(VXLAN(flags="Instance", vni=1)) + bytes(frames[3]),
                            peer.gateway_address)
    for vni in (3, 2, 1):
        peer.send_datagram(bytes(VXLAN(flags="Instance", vni=vni)) + bytes(frames[vni]))
    for vni, tenant in tenants.items():
        tenant.lan.expect_packets(frames[vni])
    wait_until(lambda: get_drop_counts() == [2, 2], "2 malformed and 2 unknown datagrams")


def test_a_change_of_the_mtu_keeps_the_sockets_of_a_vxlan_attachment(create_slice, peer):
    def get_source():
        tenant.lan.send_packets(make_udp(HOST, 1000))
        return peer.socket.recvfrom(2048)[1]

    tenant = create_vxlan_slice(create_slice, peer, 1)
    source = get_source()
    tenant.spec["attachments"][1]["vxlan"]["mtu"] = 1400
    tenant.cluster.call_api("PUT", tenant.path, tenant.spec)
    tenant.wait_until_protected()
    assert get_source() == source


def test_a_routed_vxlan_attachment_has_the_mtu_of_the_remote_device(create_slice, peer):
    tenant = create_vxlan_slice(create_slice, peer, 1, **ROUTED_WAN)
    packet = make_udp(HOST, 1000, flags="DF") / bytes(1451 - 35)
    with tenant.expect_drops("too_big"):
        tenant.lan.send_packets(packet)
    assert bytes(tenant.lan.receive_packet()[IP]) == bytes(
        make_error("192.0.2.254", ICMP(type=3, code=4, nexthopmtu=1450), packet)[IP])
    with tenant.expect_drops("not_for_gateway"):
        peer.send_datagram(bytes(VXLAN(flags="Instance", vni=1))
                           + bytes(REPLY_ETHERNET / Dot1Q(vlan=5) / make_udp(SERVER, 53, HOST)))


def test_an_idle_routed_attachment_sends_only_repeated_announcements(create_slice):
    tenant = create_slice(FIREWALL, attachments=[{"name": "lan"}, dict(ROUTED_WAN)])
    frames = [tenant.wan.receive_any_frame() for _ in range(6)]
    addresses = [get_announced_address(frame) or Ether(frame).mladdr for frame in frames]
    assert addresses == ["192.0.2.254", "2001:db8::fe", "ff02::1:ff00:fe"] * 2


def test_the_mtu_is_reported_through_a_nat(create_slice):
    tenant = create_routed_slice(create_slice, {"nat": ONE_PORT})
    tenant.move_vswitch()
    largest = make_udp(HOST, 1000, flags="DF") / bytes(1400 - 35)
    too_big = largest / bytes(1)
    with tenant.expect_drops("too_big"):
        tenant.lan.send_packets(too_big, largest)
    tenant.wan.expect_packets(make_udp(POOL, 5000, flags="DF") / bytes(1400 - 35))
    tenant.lan.expect_packets(
        make_error("192.0.2.254", ICMP(type=3, code=4, nexthopmtu=1400), too_big))


def test_ipv4_without_df_is_fragmented_in_order(create_slice):
    tenant = create_routed_slice(create_slice, FIREWALL)
    small = make_udp(HOST, 1000)
    large = small / (bytes(range(256)) * 6)[:1465]
    fragments = fragment(small / (bytes(range(256)) * 12), 1480)
    tenant.lan.send_packets(small, large, small, *fragments, small)
    tenant.wan.expect_packets(
        small, *fragment(large, 1376), small,
        *(part for whole in fragments for part in fragment(IP(bytes(whole)), 1376)), small)


def test_ipv6_packets_and_first_fragments_above_the_mtu_are_reported(create_slice):
    tenant = create_routed_slice(create_slice, FIREWALL)
    header, segment = IPv6(src="fd00::1", dst=SERVER_V6), UDP(sport=1000, dport=7000)
    packet = header / segment / bytes(1353)
    fragments = fragment6(header / IPv6ExtHdrFragment(id=1) / segment / bytes(3000), 1500)
    with tenant.expect_drops("too_big", 4):
        tenant.lan.send_packets(packet, *fragments, packet)
        tenant.lan.expect_packets(*(make_error("2001:db8::fe", ICMPv6PacketTooBig(mtu=1400), cause)
                                    for cause in (packet, fragments[0], packet)))


@pytest.mark.parametrize("settings, message", [
    ({"mtu": 1400}, "mtu need an address"),
    ({**ROUTED_WAN, "mtu": 1279}, "expected 1280 to 9216, got 1279"),
    ({"addresses": ["192.0.2.254/24"], "mtu": 9217}, "expected 576 to 9216, got 9217")])
def test_an_invalid_mtu_is_refused(create_slice, settings, message):
    with pytest.raises(RuntimeError, match=message):
        create_slice(FIREWALL, attachments=[{"name": "lan"}, {"name": "wan", **settings}])
