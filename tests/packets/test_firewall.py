"""The firewall on a running cluster, with packets that Scapy builds."""

import pytest
from scapy.contrib.mpls import MPLS
from scapy.layers.inet import ICMP, IP, TCP, UDP, IPOption_LSRR, fragment
from scapy.layers.inet6 import (ICMPv6DestUnreach, ICMPv6ND_NA, ICMPv6ND_NS, ICMPv6ND_RA,
                                ICMPv6ND_Redirect, ICMPv6PacketTooBig, IPv6, IPv6ExtHdrDestOpt,
                                IPv6ExtHdrHopByHop, IPv6ExtHdrRouting)
from scapy.layers.l2 import ARP, LLC, SNAP, Dot1AD, Dot1Q, Ether
from scapy.layers.ppp import PPP, PPPoE

from harness import ETHERNET, wait_until

OUTBOUND = {"name": "outbound", "action": "ACTION_ALLOW", "from": "inside"}
BOTH_VERSIONS = pytest.mark.parametrize("version", [4, 6])
ADDRESSES = {4: ("10.0.0.1", "192.0.2.1"), 6: ("fd00::1", "2001:db8::1")}


def make_firewall(*rules, **timeouts):
    return {"firewall": {"rules": [*rules, OUTBOUND], "timeouts": timeouts}}


def make_ip(version, is_reply=False):
    source, destination = ADDRESSES[version][::-1 if is_reply else 1]
    return (IP if version == 4 else IPv6)(src=source, dst=destination)


def make_too_big(version, quoted):
    """An error from a router beyond the outside port."""
    if version == 4:
        header = IP(src="198.51.100.9", dst="10.0.0.1") / ICMP(type=3, code=4, nexthopmtu=1400)
    else:
        header = IPv6(src="2001:db8:9::9", dst="fd00::1") / ICMPv6PacketTooBig(mtu=1400)
    return header / bytes(quoted)[:28 if version == 4 else 1000]


def pass_outbound(tenant, *packets):
    tenant.lan.send_packets(*packets)
    tenant.wan.expect_packets(*packets)


def pass_inbound(tenant, *packets):
    tenant.wan.send_packets(*packets)
    tenant.lan.expect_packets(*packets)


class Connection:
    """The segments of a TCP connection without payload that a host on `lan` opens."""

    def __init__(self, version=4, port=1000, sequence=5000):
        self.version = version
        self.port = port
        self.client_sequence = sequence
        self.server_sequence = sequence + 3_000_000_000

    def make_request(self, flags):
        return make_ip(self.version) / TCP(
            sport=self.port, dport=7000, flags=flags, seq=self.client_sequence - ("S" in flags),
            ack=self.server_sequence)

    def make_reply(self, flags, sequence_error=0):
        return make_ip(self.version, True) / TCP(
            sport=7000, dport=self.port, flags=flags, ack=self.client_sequence,
            seq=self.server_sequence - ("S" in flags) + sequence_error)

    def open_connection(self, tenant):
        pass_outbound(tenant, self.make_request("S"))
        pass_inbound(tenant, self.make_reply("SA"))
        pass_outbound(tenant, self.make_request("A"))
        return self


def get_state(tenant, port):
    return next((flow["state"] for flow in tenant.get_flows() if flow["source_port"] == port), None)


def wait_for_closing_timeout(tenant):
    """Returns once a connection that is reset now has expired."""
    pass_inbound(tenant, Connection(port=9).open_connection(tenant).make_reply("R"))
    wait_until(lambda: get_state(tenant, 9) is None, "expiry of the reset connection")


def test_state_and_rule_counters_survive_a_move_and_a_failover(create_slice):
    tenant = create_slice(make_firewall({"action": "ACTION_DROP", "destination_ports": ["25"]}))
    reply = make_ip(4, True) / UDP(sport=7000, dport=1000) / b"reply"
    with tenant.expect_drops("policy", 3):
        tenant.wan.send_packets(reply)
        tenant.lan.send_packets(*[make_ip(4) / TCP(dport=25)] * 2)
    pass_outbound(tenant, make_ip(4) / UDP(sport=1000, dport=7000) / b"request")
    for relocate_vswitch in (tenant.move_vswitch, tenant.kill_primary):
        relocate_vswitch()
        pass_inbound(tenant, reply)
        counters = tenant.get_counters("firewall")
        assert (counters["rules[0]"], counters["rule:outbound"]) == (2, 1)
        assert counters["flow_count"] == len(tenant.get_flows()) == 1


def test_slices_with_the_same_tuple_share_nothing(create_slice):
    first, second = create_slice(make_firewall()), create_slice(make_firewall())
    request = make_ip(4) / UDP(sport=1000, dport=7000) / b"first"
    pass_outbound(first, request)
    second_view = second.get_view()

    def make_reply(marker):
        return make_ip(4, True) / UDP(sport=7000, dport=1000) / (marker * 500)

    for change_first_slice in (first.move_vswitch, None):
        first_fragments, second_fragments = (fragment(make_reply(marker))
                                             for marker in (b"first ", b"second"))
        with second.expect_drops("policy", 2), second.expect_drops("no_state"):
            for index in range(3):
                second.wan.send_packets(second_fragments[index])
                first.wan.send_packets(first_fragments[index])
            second.wan.send_packets(make_reply(b"2"), make_too_big(4, request))
        first.lan.expect_packets(*first_fragments)
        pass_inbound(first, make_reply(b"1"), make_too_big(4, request))
        if change_first_slice:
            change_first_slice()

    connection = Connection(port=2000).open_connection(second)
    # A function with another name starts without state.
    first.spec["vswitches"][0]["functions"][0]["name"] = "flushed"
    first.apply_spec()
    assert first.get_flows() == []
    pass_inbound(second, connection.make_reply("A"))
    assert [flow["source_port"] for flow in second.get_flows()] == [2000]
    assert second.get_view()["generation"] == second_view["generation"]


@BOTH_VERSIONS
def test_only_an_rst_within_the_window_closes_a_connection(create_slice, version):
    tenant = create_slice(make_firewall(tcp_reset_s=1, tcp_closing_s=1))
    connections = [Connection(version, 1000 + index).open_connection(tenant) for index in range(3)]
    relocations = (tenant.wait_until_protected, tenant.move_vswitch, tenant.kill_primary)
    for connection, relocate_vswitch in zip(connections, relocations):
        relocate_vswitch()
        with tenant.expect_drops("out_of_window", 3):
            tenant.wan.send_packets(connection.make_reply("R", 1_000_000),
                                    connection.make_reply("RA", -1_000_000),
                                    connection.make_reply("FA", 1_000_000))
        wait_for_closing_timeout(tenant)
        assert get_state(tenant, connection.port) == "established"
        pass_inbound(tenant, connection.make_reply("A") / b"data", connection.make_reply("R", 4))
        wait_until(lambda: get_state(tenant, connection.port) is None, "expiry after the RST")


def test_a_liberal_window_refuses_only_rsts(create_slice):
    tenant = create_slice({"firewall": {"rules": [OUTBOUND], "liberal_window": True}})
    connection = Connection().open_connection(tenant)
    with tenant.expect_drops("out_of_window"):
        tenant.wan.send_packets(connection.make_reply("R", 1_000_000))
    pass_inbound(tenant, connection.make_reply("A", 1_000_000),
                 connection.make_reply("FA", 1_000_000))
    assert get_state(tenant, connection.port) == "established"


def test_invalid_packets_make_no_state(create_slice):
    tenant = create_slice(make_firewall())
    with (tenant.expect_drops("invalid_tcp", 4), tenant.expect_drops("bad_checksum", 3),
          tenant.expect_drops("no_state"), tenant.expect_drops("malformed", 2)):
        tenant.lan.send_packets(
            *(make_ip(4) / TCP(flags=flags) for flags in ("", "SF", "SR", "F", "A")),
            make_ip(4) / TCP(chksum=1), make_ip(6) / UDP(chksum=0),
            IP(src="10.0.0.1", dst="192.0.2.1", chksum=1) / TCP(),
            make_ip(4) / TCP(dataofs=15), make_ip(4) / UDP(len=100))
    assert tenant.get_flows() == []


@pytest.mark.parametrize("reason, limits", [("memory_limit", {"memory_bytes": 4800}),
                                            ("new_flow_rate", {"new_flows_per_s": 1})])
def test_a_limit_refuses_only_new_flows(create_slice, reason, limits):
    tenant = create_slice(make_firewall(udp_s=600), limits=limits)
    packets = [make_ip(4) / UDP(sport=1000 + index, dport=7000) for index in range(200)]
    pass_outbound(tenant, packets[0])
    tenant.lan.send_packets(*packets[1:], packets[0])
    admitted_count = 0
    while tenant.wan.receive_packet().sport != 1000:
        admitted_count += 1
    assert admitted_count < 100
    assert tenant.get_drop_count(reason) == 199 - admitted_count


def test_a_closed_tuple_is_reused_under_the_present_rules(create_slice):
    tenant = create_slice(make_firewall())
    for port in (1000, 1001):
        connection = Connection(port=port).open_connection(tenant)
        pass_outbound(tenant, connection.make_request("FA"))
        pass_inbound(tenant, connection.make_reply("FA"))
        assert get_state(tenant, port) == "time_wait"
    tenant.spec["vswitches"][0]["functions"] = [make_firewall(
        {"action": "ACTION_DROP", "source_ports": ["1001"]}, tcp_reset_s=1, tcp_closing_s=1)]
    tenant.apply_spec()
    tenant.move_vswitch()
    assert get_state(tenant, 1000) == "time_wait"
    with tenant.expect_drops("policy"):
        tenant.lan.send_packets(Connection(port=1001, sequence=90_000_000).make_request("S"))
    connection = Connection(sequence=90_000_000).open_connection(tenant)
    wait_for_closing_timeout(tenant)
    pass_inbound(tenant, connection.make_reply("A"))


def test_a_full_table_refuses_new_flows_and_keeps_established_ones(create_slice):
    tenant = create_slice(make_firewall(tcp_opening_s=30), limits={"flows": 10_000})
    neighbor = create_slice(make_firewall())
    connections = [Connection(port=1000 + index).open_connection(tenant) for index in range(100)]
    # Exchanging equal amounts between two 16-bit fields keeps the checksum that Scapy computed.
    templates = [bytes(ETHERNET / IP(src=f"10.1.0.{host}", dst="192.0.2.1")
                       / TCP(sport=0, dport=60_000)) for host in range(2)]
    flood = [template[:34] + port.to_bytes(2, "big") + (60_000 - port).to_bytes(2, "big")
             + template[38:] for template in templates for port in range(50_000)]
    with tenant.expect_drops("table_full", 100_000 - 9_900):
        for start in range(0, 100_000, 5000):
            barrier = connections[0].make_request("A")
            tenant.lan.send_packets(*flood[start:start + 5000], barrier)
            tenant.wan.expect_packets(*flood[:9_900][start:start + 5000], barrier)
    tenant.move_vswitch()
    assert tenant.get_counters("firewall")["flow_count"] == 10_000
    Connection(port=5).open_connection(neighbor)
    pass_inbound(tenant, *(connection.make_reply("A") for connection in connections))
    pass_outbound(tenant, *(connection.make_request("A") for connection in connections))
    wait_until(lambda: tenant.get_counters("firewall")["flow_count"] == 100, "expiry of the SYNs")
    Connection(port=5).open_connection(tenant)


@BOTH_VERSIONS
def test_icmp_errors_pass_only_for_their_flow(create_slice, version):
    tenant = create_slice(make_firewall())
    connection = Connection(version).open_connection(tenant)
    tenant.move_vswitch()
    error = make_too_big(version, connection.make_request("A") / bytes(1440))
    with tenant.expect_drops("no_state"), tenant.expect_drops("bad_checksum"):
        tenant.wan.send_packets(make_too_big(version, Connection(version, 2).make_request("A")),
                                bytes(ETHERNET / error)[:-1] + b"\xff")
    misdirected = error.copy()
    misdirected.dst = "10.0.0.2" if version == 4 else "fd00::2"
    with tenant.expect_drops("malformed"):
        tenant.wan.send_packets(misdirected)
    pass_inbound(tenant, error)
    assert get_state(tenant, 1000) == "established"


@BOTH_VERSIONS
def test_reject_answers_the_sender(create_slice, version):
    tenant = create_slice(make_firewall({"action": "ACTION_REJECT", "from": "outside"}))
    datagram = make_ip(version, True) / UDP(sport=7000, dport=1000) / b"data"
    with tenant.expect_drops("policy", 2):
        tenant.wan.send_packets(make_ip(version, True) / TCP(sport=7000, dport=22, seq=41),
                                datagram)
    error = ICMP(type=3, code=13) if version == 4 else ICMPv6DestUnreach(code=1)
    for segment in (TCP(sport=22, dport=7000, flags="RA", seq=0, ack=42, window=0),
                    error / bytes(datagram)):
        actual = tenant.wan.receive_packet()
        assert (actual.dst, actual.payload.src, actual.payload.dst) == (ETHERNET.src,
                                                                        *ADDRESSES[version])
        assert bytes(actual.payload.payload) == bytes(
            (Ether(bytes(ETHERNET / make_ip(version) / segment))).payload.payload)


def test_only_address_resolution_passes_without_a_rule(create_slice):
    tenant = create_slice(make_firewall())
    inner = make_ip(4, True) / UDP(sport=7000, dport=1000)
    with tenant.expect_drops("not_ip", 3), tenant.expect_drops("unsupported_header", 2):
        tenant.wan.send_packets(
            ETHERNET / MPLS() / inner, ETHERNET / PPPoE() / PPP() / inner,
            bytes(ETHERNET)[:12] + b"\x00\x24" + bytes(LLC() / SNAP() / inner),
            ETHERNET / Dot1AD() / Dot1Q() / inner, ETHERNET / Dot1Q() / Dot1Q() / inner)
    with tenant.expect_drops("policy"):
        tenant.wan.send_packets(ETHERNET / Dot1Q(vlan=5) / inner)
    pass_inbound(
        tenant, ARP(hwsrc=ETHERNET.src, psrc="10.0.0.9", pdst="10.0.0.1"),
        IPv6(src="fd00::9", dst="ff02::1:ff00:1", hlim=255) / ICMPv6ND_NS(tgt="fd00::1"),
        IPv6(src="fd00::9", dst="fd00::1", hlim=255) / ICMPv6ND_NA(tgt="fd00::9"))


def test_extension_headers_do_not_hide_ports_or_destinations(create_slice):
    tenant = create_slice(make_firewall({"action": "ACTION_DROP", "destination_ports": ["25"]}))
    headers = make_ip(6) / IPv6ExtHdrHopByHop() / IPv6ExtHdrDestOpt()
    with tenant.expect_drops("policy"), tenant.expect_drops("unsupported_header", 2):
        tenant.lan.send_packets(
            headers / TCP(dport=25),
            make_ip(6) / IPv6ExtHdrRouting(addresses=["2001:db8::2"]) / TCP(),
            IP(src="10.0.0.1", dst="192.0.2.1", options=IPOption_LSRR(routers=["192.0.2.2"]))
            / TCP())
    pass_outbound(tenant, headers / TCP(dport=80))


def test_router_advertisements_and_redirects_need_a_rule(create_slice):
    router_rule = {"action": "ACTION_ALLOW", "protocol": "icmp", "source": ["fe80::1"]}
    tenant = create_slice(make_firewall(router_rule))
    for message in (ICMPv6ND_RA(), ICMPv6ND_Redirect(tgt="fe80::9", dst="2001:db8::1")):
        unlisted, listed = (IPv6(src=source, dst="fd00::1", hlim=255) / message
                            for source in ("fe80::9", "fe80::1"))
        with tenant.expect_drops("policy"):
            tenant.wan.send_packets(unlisted)
            pass_inbound(tenant, listed)
        pass_outbound(tenant, unlisted)
    assert tenant.get_flows() == []


@pytest.mark.parametrize("first_flags, settings", [
    ("S", ["liberal_window"]), ("S", ["midstream_pickup"]),
    ("S", ["liberal_window", "midstream_pickup"]), ("SA", ["liberal_window", "midstream_pickup"])])
def test_a_handshake_that_is_seen_in_one_direction(create_slice, first_flags, settings):
    tenant = create_slice({"firewall": {"rules": [OUTBOUND], **dict.fromkeys(settings, True)}})
    pass_outbound(tenant, make_ip(4) / TCP(sport=1000, flags=first_flags, seq=100, ack=1 << 31),
                  make_ip(4) / TCP(sport=1000, flags="A", seq=101, ack=1 << 31) / b"data",
                  make_ip(4) / UDP())
    assert get_state(tenant, 1000) == "established"


@pytest.mark.parametrize("selected", [1 << 28, 2 << 28, 3 << 28])
def test_any_of_several_syn_acks_can_be_acknowledged(create_slice, selected):
    tenant = create_slice(make_firewall())
    pass_outbound(tenant, make_ip(4) / TCP(sport=1000, flags="S", seq=100))
    for sequence in (1 << 28, 2 << 28, 3 << 28):
        pass_inbound(tenant, make_ip(4, True)
                     / TCP(sport=80, dport=1000, flags="SA", seq=sequence - 1, ack=101))
    tenant.move_vswitch()
    with tenant.expect_drops("out_of_window"):
        tenant.lan.send_packets(make_ip(4) / TCP(sport=1000, flags="A", seq=101, ack=4 << 28))
    pass_outbound(tenant, make_ip(4) / TCP(sport=1000, flags="A", seq=101, ack=selected),
                  make_ip(4) / UDP())
    pass_inbound(tenant,
                 make_ip(4, True) / TCP(sport=80, dport=1000, flags="A", seq=selected, ack=101))
    assert get_state(tenant, 1000) == "established"
