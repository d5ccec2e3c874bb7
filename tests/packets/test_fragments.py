"""Reassembly and fragmentation on a running cluster, with fragments that Scapy builds."""

import itertools
import random

import pytest
from scapy.layers.inet import IP, TCP, UDP, IPOption_NOP, IPOption_RR, fragment
from scapy.layers.inet6 import (IPv6, IPv6ExtHdrDestOpt, IPv6ExtHdrFragment, IPv6ExtHdrHopByHop,
                                fragment6)

FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}}
BOTH_VERSIONS = pytest.mark.parametrize("version", [4, 6])


def make_fragments(version, segment, identification=7, mtu=1500):
    if version == 4:
        return fragment(IP(src="10.0.0.1", dst="192.0.2.1", id=identification) / segment, mtu - 20)
    return fragment6(IPv6(src="fd00::1", dst="2001:db8::1")
                     / IPv6ExtHdrFragment(id=identification) / segment, mtu)


def make_udp(size):
    return UDP(sport=1000, dport=7000) / random.Random(size).randbytes(size - 8)


@BOTH_VERSIONS
def test_all_orders_with_a_move_between_fragments(create_slice, version):
    tenant = create_slice(FIREWALL, {"meter": {}})
    datagrams = [make_fragments(version, make_udp(4000), index) for index in range(6)]
    shuffled = [[fragments[index] for index in order]
                for fragments, order in zip(datagrams, itertools.permutations(range(3)))]
    # The whole packet shows that the fragments before it are committed.
    whole = IP(src="10.0.0.2", dst="192.0.2.1") / make_udp(20)
    for index, relocate_vswitch in enumerate([tenant.move_vswitch, tenant.kill_primary]):
        tenant.lan.send_packets(*(fragments[index] for fragments in shuffled), whole)
        tenant.wan.expect_packets(whole)
        relocate_vswitch()
    tenant.lan.send_packets(*(fragments[2] for fragments in shuffled), whole)
    tenant.wan.expect_packets(*itertools.chain(*datagrams), whole)


@pytest.mark.parametrize("version, size", [(4, 65515), (6, 65535)])
def test_the_largest_datagram_passes_in_reverse_order(create_slice, version, size):
    tenant = create_slice(FIREWALL)
    fragments = make_fragments(version, make_udp(size), mtu=1280 if version == 6 else 580)
    tenant.lan.send_packets(*reversed(fragments))
    tenant.wan.expect_packets(*fragments)


def test_headers_before_the_data_are_kept(create_slice):
    tenant = create_slice(FIREWALL)
    fragments = fragment6(IPv6(src="fd00::1", dst="2001:db8::1") / IPv6ExtHdrHopByHop()
                          / IPv6ExtHdrFragment(id=9) / IPv6ExtHdrDestOpt() / make_udp(3000), 1280)
    tenant.lan.send_packets(*fragments)
    tenant.wan.expect_packets(*fragments)

    option = IPOption_RR(routers=["0.0.0.0"])
    fragments = fragment(IP(src="10.0.0.1", dst="192.0.2.1", options=option) / make_udp(2000))
    fragments[1].options = [IPOption_NOP()] * 7
    tenant.lan.send_packets(*fragments)
    tenant.wan.expect_packets(*fragments)


@BOTH_VERSIONS
def test_invalid_fragments_are_dropped(create_slice, version):
    tenant = create_slice(FIREWALL)
    fragments = make_fragments(version, make_udp(4000))
    overlapping = make_fragments(version, make_udp(4000), mtu=1300)
    with tenant.expect_drops("fragment", 3):
        tenant.lan.send_packets(fragments[0], fragments[2], overlapping[1])
    tiny = make_fragments(version, TCP(flags="S") / bytes(4), mtu=28 if version == 4 else 56)
    with tenant.expect_drops("fragment", 3):
        tenant.lan.send_packets(*tiny)
    with tenant.expect_drops("fragment"):
        tenant.lan.send_packets(fragments[0], *fragments)
    tenant.wan.expect_packets(*fragments)


def test_fragments_get_the_verdict_of_their_datagram(create_slice):
    tenant = create_slice(FIREWALL)
    with tenant.expect_drops("policy"):
        tenant.wan.send_packets(*make_fragments(4, make_udp(4000)))


def test_incomplete_datagrams_expire_within_the_memory_limit(create_slice):
    tenant = create_slice(FIREWALL, limits={"fragment_bytes": 100_000})
    segment = make_udp(2000)
    whole = IP(src="10.0.0.1", dst="192.0.2.1") / make_udp(20)
    tenant.lan.send_packets(*(make_fragments(4, segment, index)[0] for index in range(200)), whole)
    tenant.wan.expect_packets(whole)
    held_count = 200 - tenant.get_drop_count("fragment_limit")
    assert 25 <= held_count <= 100_000 // 1514
    with tenant.expect_drops("fragment_timeout", held_count):
        tenant.move_vswitch()
    fragments = make_fragments(4, segment, 0)
    tenant.lan.send_packets(*fragments)
    tenant.wan.expect_packets(*fragments)


@BOTH_VERSIONS
def test_incomplete_datagrams_do_not_block_complete_ones(create_slice, version):
    tenant = create_slice(FIREWALL, limits={"fragment_bytes": 100_000})
    incomplete = (make_fragments(version, make_udp(2000), index)[0] for index in range(1000, 2000))
    tenant.lan.send_packets(*itertools.islice(incomplete, 100))
    for index in range(30):
        fragments = make_fragments(version, make_udp(4000), index)
        for part in fragments:
            tenant.lan.send_packets(part, next(incomplete))
        tenant.wan.expect_packets(*fragments)
    assert tenant.get_drop_count("fragment_limit") > 100


def test_a_meter_and_a_policer_see_one_datagram(create_slice):
    tenant = create_slice({"meter": {}}, {"policer": {
        "from_inside": {"bits_per_s": 1, "burst_bytes": 6 * 4034}}})
    for index, order in enumerate(itertools.permutations(range(3))):
        fragments = make_fragments(4, make_udp(4000), index)
        tenant.lan.send_packets(*(fragments[part] for part in order))
        tenant.wan.expect_packets(*fragments)
    assert [(flow["packets"], flow["bytes"]) for flow in tenant.get_flows()] == [("6", "24204")]
    with tenant.expect_drops("policer"):
        tenant.lan.send_packets(*fragments)
