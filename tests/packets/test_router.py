"""The router on a running cluster, with packets that Scapy builds."""

import itertools

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment
from scapy.layers.inet6 import (ICMPv6DestUnreach, ICMPv6EchoReply, ICMPv6EchoRequest,
                                ICMPv6PacketTooBig, ICMPv6TimeExceeded, IPv6, IPv6ExtHdrFragment,
                                fragment6)
from scapy.layers.l2 import ARP, Ether

from routing_support import REPLY_ETHERNET, make_error, make_ip, make_routed_spec

BOTH_VERSIONS = pytest.mark.parametrize("version", [4, 6])
DATAGRAM = UDP(sport=1000, dport=7000) / b"data"


def get_host(version, site, host=1):
    return f"10.{site}.0.{host}" if version == 4 else f"fd00:{site}::{host}"


def get_router(version, site):
    return get_host(version, site, 254)


def make_packet(version, source_site, destination_site, segment=DATAGRAM, **fields):
    return make_ip(get_host(version, source_site), get_host(version, destination_site),
                   **fields) / segment


@pytest.fixture(name="tenant")
def create_routed_slice(create_slice):
    spec = make_routed_spec(3)
    router = spec["vswitches"][0]["functions"][0]["router"]
    router["ports"][2]["mtu"] = 1400
    router["routes"] = [{"prefixes": ["10.2.0.128/25", "fd00:2::128/125"], "port": "site3"},
                        {"prefixes": ["10.2.0.131", "fd00:2::12f"], "unreachable": True}]
    return create_slice(**spec)


@BOTH_VERSIONS
def test_every_site_reaches_every_other_after_a_move_and_a_failover(tenant, version):
    for relocate_vswitch in (tenant.move_vswitch, tenant.kill_primary):
        relocate_vswitch()
        for source, destination in itertools.permutations([1, 2, 3], 2):
            tenant.attachments[f"site{source}"].send_packets(
                make_packet(version, source, destination))
            tenant.attachments[f"site{destination}"].expect_packets(
                make_packet(version, source, destination, hop_limit=63))


@BOTH_VERSIONS
def test_the_longest_prefix_decides(tenant, version):
    source = get_host(version, 1)
    tenant.site1.send_packets(make_ip(source, get_host(version, 2, 129)) / DATAGRAM)
    tenant.site3.expect_packets(make_ip(source, get_host(version, 2, 129), 63) / DATAGRAM)
    header = ICMP(type=3, code=0) if version == 4 else ICMPv6DestUnreach(code=0)
    for destination in ("10.2.0.131" if version == 4 else "fd00:2::12f", get_host(version, 9)):
        packet = make_ip(source, destination) / DATAGRAM
        with tenant.expect_drops("no_route"):
            tenant.site1.send_packets(packet)
        tenant.site1.expect_packets(make_error(get_router(version, 1), header, packet))


@BOTH_VERSIONS
def test_an_expired_hop_limit_is_reported(tenant, version):
    packet = make_packet(version, 2, 1, hop_limit=1)
    with tenant.expect_drops("ttl_exceeded"):
        tenant.site2.send_packets(packet, make_packet(version, 2, 1, hop_limit=2))
    header = ICMP(type=11) if version == 4 else ICMPv6TimeExceeded()
    tenant.site2.expect_packets(make_error(get_router(version, 2), header, packet))
    tenant.site1.expect_packets(packet)


@BOTH_VERSIONS
def test_a_packet_above_the_mtu_is_reported(tenant, version):
    def make_sized(size, hop_limit=64):
        segment = UDP(sport=1000, dport=7000) / bytes(size - (28 if version == 4 else 48))
        return make_packet(version, 1, 3, segment, hop_limit=hop_limit)

    with tenant.expect_drops("too_big"):
        tenant.site1.send_packets(make_sized(1401), make_sized(1400))
    header = ICMP(type=3, code=4, nexthopmtu=1400) if version == 4 else ICMPv6PacketTooBig(mtu=1400)
    tenant.site1.expect_packets(make_error(get_router(version, 1), header, make_sized(1401)))
    tenant.site3.expect_packets(make_sized(1400, 63))


def test_ipv4_without_df_is_fragmented(tenant):
    segment = UDP(sport=1000, dport=7000) / (bytes(range(200)) * 10)
    tenant.site1.send_packets(IP(src="10.1.0.1", dst="10.3.0.1") / segment)
    tenant.site3.expect_packets(
        *fragment(IP(src="10.1.0.1", dst="10.3.0.1", ttl=63) / segment, 1376))


@BOTH_VERSIONS
def test_fragments_pass_in_any_order_across_a_move(tenant, version):
    def make_fragments(index, hop_limit):
        header = make_ip(get_host(version, 1), get_host(version, 2), hop_limit)
        segment = UDP(sport=1000, dport=7000) / bytes([index] * 3992)
        if version == 6:
            return fragment6(header / IPv6ExtHdrFragment(id=index) / segment, 1500)
        header.flags, header.id = 0, index
        return fragment(header / segment, 1480)

    orders = list(enumerate(itertools.permutations(range(3))))
    tenant.site1.send_packets(*(make_fragments(index, 64)[order[0]] for index, order in orders))
    tenant.move_vswitch()
    for index, order in orders:
        tenant.site1.send_packets(*(make_fragments(index, 64)[part] for part in order[1:]))
        tenant.site2.expect_packets(*make_fragments(index, 63))


@BOTH_VERSIONS
def test_the_router_answers_on_its_addresses(tenant, version):
    host, router = get_host(version, 1), get_router(version, 2)
    request, reply = ((ICMP(type=8, id=5, seq=6) / b"abc", ICMP(type=0, id=5, seq=6) / b"abc")
                      if version == 4 else (ICMPv6EchoRequest(id=5, seq=6, data=b"abc"),
                                            ICMPv6EchoReply(id=5, seq=6, data=b"abc")))
    datagram = make_ip(host, router) / DATAGRAM
    tenant.site1.send_packets(make_ip(host, router, 1) / request, datagram,
                              make_ip(host, router) / TCP(sport=9, dport=22, seq=70))
    header = ICMP(type=3, code=3) if version == 4 else ICMPv6DestUnreach(code=4)
    tenant.site1.expect_packets(
        REPLY_ETHERNET / make_ip(router, host) / reply, make_error(router, header, datagram),
        REPLY_ETHERNET / make_ip(router, host)
        / TCP(sport=22, dport=9, ack=71, flags="RA", window=0))


def test_a_fragmented_echo_reply_has_the_identification_of_its_request(tenant):
    for identification in (7, 8):
        tenant.site1.send_packets(*fragment(
            IP(src="10.1.0.1", dst="10.1.0.254", id=identification) / ICMP(id=5) / bytes(2000)))
        reply = IP(src="10.1.0.254", dst="10.1.0.1", id=identification, flags="DF")
        tenant.site1.expect_packets(*(REPLY_ETHERNET / part for part in
                                      fragment(reply / ICMP(type=0, id=5) / bytes(2000))))


def test_some_packets_get_no_error(tenant):
    error = make_ip("10.1.0.1", "10.9.0.1") / ICMP(type=3) / make_packet(4, 9, 1)
    with tenant.expect_drops("not_routable", 4), tenant.expect_drops("no_route"):
        tenant.site1.send_packets(
            error, ARP(hwsrc="02:00:00:00:00:01", psrc="10.1.0.1", pdst="10.1.0.2"),
            make_ip("10.1.0.1", "224.0.0.5") / DATAGRAM,
            make_ip("127.0.0.1", "10.2.0.1") / DATAGRAM,
            IPv6(src="fe80::1", dst="fd00:2::1") / DATAGRAM)
    tenant.site2.send_packets(make_packet(4, 2, 1))
    tenant.site1.expect_packets(make_packet(4, 2, 1, hop_limit=63))


def test_functions_before_the_router_apply_to_its_inside_port_only(create_slice):
    spec = make_routed_spec(3)
    functions = spec["vswitches"][0]["functions"]
    functions[0]["router"]["ports"][0]["name"] = "inside"
    spec["links"][0]["to"] = "core.inside"
    functions.insert(0, {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}})
    tenant = create_slice(**spec)
    with tenant.expect_drops("policy"):
        tenant.site2.send_packets(make_packet(4, 2, 1), make_packet(4, 2, 3))
    tenant.site3.expect_packets(make_packet(4, 2, 3, hop_limit=63))
    reply = UDP(sport=7000, dport=1000)
    tenant.site1.send_packets(make_packet(4, 1, 2))
    tenant.site2.expect_packets(make_packet(4, 1, 2, hop_limit=63))
    tenant.site2.send_packets(make_packet(4, 2, 1, reply))
    tenant.site1.expect_packets(make_packet(4, 2, 1, reply, hop_limit=63))


def test_100000_routes_survive_a_move_and_a_failover(create_slice):
    spec = make_routed_spec(3)
    prefixes = [f"{20 + (index >> 15)}.{index >> 7 & 255}.{(index & 127) * 2}.0/24"
                for index in range(100_000)]
    spec["vswitches"][0]["functions"][0]["router"]["routes"] = [
        {"prefixes": prefixes[0::2], "port": "site2"},
        {"prefixes": prefixes[1::2], "port": "site3"}]
    tenant = create_slice(**spec)
    for relocate_vswitch in (tenant.move_vswitch, tenant.kill_primary):
        relocate_vswitch()
        for index in range(0, 100_000, 2439):
            destination = prefixes[index].replace("0/24", "9")
            tenant.site1.send_packets(make_ip("10.1.0.1", destination) / DATAGRAM)
            tenant.attachments[f"site{2 + index % 2}"].expect_packets(
                make_ip("10.1.0.1", destination, 63) / DATAGRAM)


def test_a_host_of_a_routed_attachment_pings_the_port_in_its_subnet(create_slice):
    """FN-1644."""
    spec = make_routed_spec(2)
    spec["attachments"][0]["addresses"] = ["10.1.0.253/16"]
    host = create_slice(**spec).site1
    host_mac = "02:00:00:00:01:01"
    host.send_packets(Ether(src=host_mac, dst="ff:ff:ff:ff:ff:ff")
                      / ARP(hwsrc=host_mac, psrc=get_host(4, 1), pdst=get_router(4, 1)))
    while ARP not in (answer := host.receive_packet()) or answer[ARP].op != 2:
        pass
    host.send_packets(Ether(src=host_mac, dst=answer[ARP].hwsrc)
                      / make_ip(get_host(4, 1), get_router(4, 1)) / ICMP())
    while ICMP not in (reply := host.receive_packet()):
        pass
    assert (reply[IP].src, reply[ICMP].type) == (get_router(4, 1), 0)
