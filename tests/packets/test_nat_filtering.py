"""What the NAT does with IPv6, and with TCP segments that do not belong to their connection."""

import pytest
from scapy.contrib.mpls import MPLS
from scapy.layers.inet import TCP, UDP
from scapy.layers.inet6 import (ICMPv6EchoRequest, ICMPv6ND_NS, ICMPv6ND_RA, ICMPv6PacketTooBig,
                                IPv6)

from nat_support import HOST, ONE_PORT, POOL, SERVER, make_tcp, make_udp, open_udp_flow

OUTBOUND = IPv6(src="fd00::1", dst="2001:db8::1")
INBOUND = IPv6(src="2001:db8::1", dst="fd00::1")
REQUEST = OUTBOUND / UDP(sport=1000, dport=7000)
REPLY = INBOUND / UDP(sport=7000, dport=1000)
FAR = 1 << 30
# Each segment is its attachment, flags, sequence number and acknowledgment number.
SYN, SYN_ACK, ACK = ("lan", "S", 100, 0), ("wan", "SA", 500, 101), ("lan", "A", 101, 501)
FAR_ACK, FAR_SYN = ("lan", "A", FAR, 501), ("lan", "S", FAR, 0)
OTHER_SYN_ACK, CHALLENGE_ACK = ("wan", "SA", FAR, 101), ("wan", "A", 501, 101)


def test_ipv6_passes_only_in_flows_that_the_inside_opened(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    link_local = IPv6(src="fe80::9", dst="ff02::1", hlim=255)
    solicitation = link_local / ICMPv6ND_NS(tgt="fd00::1")
    with tenant.expect_drops("nat_filtered", 4), tenant.expect_drops("not_ip"):
        tenant.wan.send_packets(REPLY, INBOUND / TCP(), INBOUND / ICMPv6EchoRequest(),
                                link_local / ICMPv6ND_RA(), MPLS() / REPLY, solicitation)
        tenant.lan.expect_packets(solicitation)
    tenant.lan.send_packets(REQUEST)
    tenant.wan.expect_packets(REQUEST)
    tenant.move_vswitch()
    error = INBOUND / ICMPv6PacketTooBig(mtu=1400) / bytes(REQUEST)
    tenant.wan.send_packets(INBOUND / UDP(sport=7000, dport=1001), REPLY, error)
    tenant.lan.expect_packets(REPLY, error)
    assert [(flow["source"], flow["state"]) for flow in tenant.get_flows()] == [
        ("fd00::1", "replied")]


def test_pass_non_ipv4_disables_the_filter(create_slice):
    tenant = create_slice({"nat": {**ONE_PORT, "pass_non_ipv4": True}})
    tenant.wan.send_packets(REPLY, MPLS() / REPLY)
    tenant.lan.expect_packets(REPLY, MPLS() / REPLY)


def test_both_ip_versions_share_the_flow_limit(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL]}}, limits={"flows": 2})
    open_udp_flow(tenant, HOST, 1000)
    tenant.lan.send_packets(REQUEST)
    tenant.wan.expect_packets(REQUEST)
    with tenant.expect_drops("table_full", 2):
        tenant.lan.send_packets(OUTBOUND / TCP(), make_udp(HOST, 1001))


@pytest.mark.parametrize("reset", [("lan", "R", 101, 0), ("wan", "R", 501, 0)])
@pytest.mark.parametrize("segments", [
    [SYN, SYN_ACK, ACK, FAR_ACK],
    [SYN, SYN_ACK, FAR_ACK, ACK],
    [SYN, FAR_ACK, SYN_ACK, ACK],
    [SYN, SYN_ACK, ACK, FAR_SYN, CHALLENGE_ACK, ACK],
    [SYN, SYN_ACK, ACK, FAR_SYN, ACK, CHALLENGE_ACK],
    [SYN, SYN_ACK, ACK, FAR_SYN, CHALLENGE_ACK, FAR_SYN, CHALLENGE_ACK, ACK],
    [SYN, SYN_ACK, OTHER_SYN_ACK, ACK],
    [SYN, OTHER_SYN_ACK, SYN_ACK, ACK]])
def test_a_valid_rst_closes_a_session_after_a_stray_segment(create_slice, segments, reset):
    tenant = create_slice({"nat": ONE_PORT})

    def pass_segment(attachment, *fields):
        if attachment == "lan":
            tenant.lan.send_packets(make_tcp(HOST, 1000, SERVER, 80, *fields))
            tenant.wan.receive_frame()
        else:
            tenant.wan.send_packets(make_tcp(SERVER, 80, POOL, 5000, *fields))
            tenant.lan.receive_frame()

    for segment in segments:
        pass_segment(*segment)
    assert tenant.get_flows()[0]["state"] == "established"
    pass_segment(*reset)
    assert tenant.get_flows()[0]["state"] == "closing"
