"""The NAT against RFC 4787, 5382, 5508, 6888 and 7857, on a running cluster."""

import time

import pytest
from scapy.layers.inet import (ICMP, IP, TCP, UDP, IPOption_LSRR, IPOption_Router_Alert, defragment,
                               fragment)

from harness import ETHERNET, wait_until
from nat_support import (HOST, ONE_PORT, POOL, SERVER, expect_error, make_tcp, make_udp,
                         open_udp_flow)
from routing_support import REPLY_ETHERNET, make_ip

ALL_PROTOCOLS = pytest.mark.parametrize("layer", [UDP, TCP, ICMP])
OTHER_SERVER = "192.0.2.2"
ROUTER = {"router": {"ports": [{"name": "inside", "addresses": ["203.0.113.254/24"]},
                               {"name": "outside", "addresses": ["192.0.2.254/24"], "mtu": 1400}]}}


def make_request(layer, source, port, destination=SERVER, **ip_fields):
    header = ICMP(id=port) if layer is ICMP else layer(sport=port, dport=7000)
    return IP(src=source, dst=destination, **ip_fields) / header


def make_reply(layer, destination, port, source=SERVER):
    header = {UDP: UDP(sport=7000, dport=port), TCP: TCP(sport=7000, dport=port, flags="SA", ack=1),
              ICMP: ICMP(type=0, id=port)}[layer]
    return IP(src=source, dst=destination) / header


def open_session(tenant, layer, source=HOST, port=1000, destination=SERVER):
    """Returns the outside address and port."""
    tenant.lan.send_packets(make_request(layer, source, port, destination))
    actual = tenant.wan.receive_packet()[IP]
    outside = (actual.src, actual[ICMP].id if layer is ICMP else actual.sport)
    assert bytes(actual) == bytes(make_request(layer, *outside, destination))
    return outside


def pass_outbound_segment(tenant, flags, seq=2, ack=2):
    tenant.lan.send_packets(make_tcp(HOST, 1000, SERVER, 80, flags, seq, ack))
    tenant.wan.expect_packets(make_tcp(POOL, 5000, SERVER, 80, flags, seq, ack))


def pass_inbound_segment(tenant, flags, seq=2, ack=2):
    tenant.wan.send_packets(make_tcp(SERVER, 80, POOL, 5000, flags, seq, ack))
    tenant.lan.expect_packets(make_tcp(SERVER, 80, HOST, 1000, flags, seq, ack))


def get_session(tenant):
    (session,) = tenant.get_flows()
    return session


def check_timer(tenant, start_time, state, timeout_s):
    """Asserts that the only session has `state`, and got `timeout_s` after `start_time`."""
    session = get_session(tenant)
    assert session["state"] == state
    assert (timeout_s - (time.monotonic() - start_time)
            <= session["expires_in_s"] <= timeout_s * 1.04 + 1)


@ALL_PROTOCOLS
def test_mapping_is_endpoint_independent(create_slice, layer):
    tenant = create_slice({"nat": {"pool": ["203.0.113.0/28"]}})
    outside = open_session(tenant, layer)
    tenant.move_vswitch()
    assert open_session(tenant, layer, destination=OTHER_SERVER) == outside
    assert open_session(tenant, layer, source="10.0.0.2") != outside
    for server in (SERVER, OTHER_SERVER):
        tenant.wan.send_packets(make_reply(layer, *outside, server))
        tenant.lan.expect_packets(make_reply(layer, HOST, 1000, server))


def test_a_subscriber_keeps_one_address_of_a_non_contiguous_pool(create_slice):
    tenant = create_slice({"nat": {"pool": ["203.0.113.8/31", "198.51.100.7"]}})
    addresses = {f"10.0.0.{index}": open_session(tenant, UDP, f"10.0.0.{index}")[0]
                 for index in range(1, 61)}
    assert set(addresses.values()) == {"203.0.113.8", "203.0.113.9", "198.51.100.7"}
    tenant.kill_primary()
    for host, address in addresses.items():
        assert {open_session(tenant, layer, host, 2000)[0] for layer in (TCP, ICMP)} == {address}


@pytest.mark.parametrize("mode, admitted_count", [("ENDPOINT_INDEPENDENT", 3),
                                                  ("ADDRESS_DEPENDENT", 2),
                                                  ("ADDRESS_AND_PORT_DEPENDENT", 1)])
def test_filtering_is_per_protocol_and_the_same_when_ports_run_out(create_slice, mode,
                                                                   admitted_count):
    tenant = create_slice({"nat": {**ONE_PORT, "filtering": f"FILTERING_{mode}"}})
    open_udp_flow(tenant, HOST, 1000)
    with tenant.expect_drops("nat_ports_exhausted"):
        tenant.lan.send_packets(make_udp(HOST, 1001))
    expect_error(tenant.lan, POOL, 1, make_udp(HOST, 1001))
    remotes = [(SERVER, 53), (SERVER, 54), (OTHER_SERVER, 53)]
    with (tenant.expect_drops("nat_filtered", 3 - admitted_count),
          tenant.expect_drops("nat_no_mapping")):
        tenant.wan.send_packets(*(make_udp(*remote, POOL, 5000) for remote in remotes),
                                make_tcp(SERVER, 53, POOL, 5000, "S"))
    tenant.lan.expect_packets(*(make_udp(*remote, HOST, 1000)
                                for remote in remotes[:admitted_count]))


@pytest.mark.parametrize("layer, timeout_s", [(UDP, 300), (ICMP, 60)])
def test_only_outbound_packets_refresh_a_mapping(create_slice, layer, timeout_s):
    tenant = create_slice({"nat": ONE_PORT})
    start_time = time.monotonic()
    open_session(tenant, layer)
    check_timer(tenant, start_time, "mapped", timeout_s)

    # A lowered timeout applies from the next refresh on, so any refresh shows in the deadline.
    tenant.spec["vswitches"][0]["functions"] = [
        {"nat": {**ONE_PORT, "timeouts": {"udp_s": 30, "icmp_s": 30}}}]
    tenant.apply_spec()
    header = ICMP(type=3, code=3)
    tenant.wan.send_packets(
        IP(src=SERVER, dst=POOL) / header / bytes(make_request(layer, POOL, 5000)),
        make_reply(layer, POOL, 5000))
    tenant.lan.expect_packets(
        IP(src=SERVER, dst=HOST) / header / bytes(make_request(layer, HOST, 1000)),
        make_reply(layer, HOST, 1000))
    tenant.lan.send_packets(
        IP(src=HOST, dst=SERVER) / header / bytes(make_reply(layer, HOST, 1000)))
    tenant.wan.expect_packets(
        IP(src=POOL, dst=SERVER) / header / bytes(make_reply(layer, POOL, 5000)))
    check_timer(tenant, start_time, "mapped", timeout_s)
    start_time = time.monotonic()
    open_session(tenant, layer)
    check_timer(tenant, start_time, "mapped", 30)


def test_a_simultaneous_open_passes_through_all_tcp_timers(create_slice):
    tenant = create_slice({"nat": {**ONE_PORT, "filtering": "FILTERING_ADDRESS_DEPENDENT"}})
    start_time = time.monotonic()
    for flags, seq, state, timeout_s in [("S", 1, "opening", 240), ("SA", 1, "established", 7440),
                                         ("FA", 2, "closing", 240)]:
        pass_outbound_segment(tenant, flags, seq)
        pass_inbound_segment(tenant, flags, seq)
        check_timer(tenant, start_time, state, timeout_s)


def test_only_an_rst_of_the_connection_starts_the_closing_timer(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    start_time = time.monotonic()
    pass_outbound_segment(tenant, "S", 1)
    pass_inbound_segment(tenant, "SA", 1)
    pass_outbound_segment(tenant, "A")
    for relocate_vswitch in (tenant.wait_until_protected, tenant.move_vswitch, tenant.kill_primary):
        relocate_vswitch()
        pass_inbound_segment(tenant, "R", 1 << 30)
        check_timer(tenant, start_time, "established", 7440)
    start_time = time.monotonic()
    pass_outbound_segment(tenant, "R")
    check_timer(tenant, start_time, "closing", 240)
    tenant.spec["vswitches"][0]["functions"] = [
        {"nat": {**ONE_PORT, "timeouts": {"tcp_closing_s": 30}}}]
    tenant.apply_spec()
    pass_outbound_segment(tenant, "R")
    check_timer(tenant, start_time, "closing", 240)


def test_tcp_hairpins_with_the_outside_source(create_slice):
    static = {"protocol": "tcp", "inside": "10.0.0.2:8080", "outside": f"{POOL}:80"}
    tenant = create_slice({"nat": {**ONE_PORT, "static_mappings": [static]}})
    tenant.lan.send_packets(make_tcp(HOST, 1000, POOL, 80, "S"))
    tenant.lan.expect_packets(REPLY_ETHERNET / make_tcp(POOL, 5000, "10.0.0.2", 8080, "S"))
    tenant.move_vswitch()
    tenant.lan.send_packets(make_tcp("10.0.0.2", 8080, POOL, 5000, "SA", ack=2))
    tenant.lan.expect_packets(REPLY_ETHERNET / make_tcp(POOL, 80, HOST, 1000, "SA", ack=2))


def test_outside_addresses_answer_echo_requests_from_both_sides(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    # The second request from the inside finds the session of the first.
    for attachment, source in ((tenant.lan, HOST), (tenant.lan, HOST), (tenant.wan, SERVER)):
        attachment.send_packets(IP(src=source, dst=POOL) / ICMP(id=7, seq=3) / b"data")
        attachment.expect_packets(
            REPLY_ETHERNET / make_ip(POOL, source) / ICMP(type=0, id=7, seq=3) / b"data")
    with tenant.expect_drops("nat_no_mapping", 3):
        tenant.wan.send_packets(IP(src=SERVER, dst="203.0.113.2") / ICMP(),
                                IP(src="224.0.0.1", dst=POOL) / ICMP(),
                                IP(src=SERVER, dst=POOL) / ICMP(chksum=1))


def test_an_echo_reply_of_zeros_has_a_valid_checksum(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    open_session(tenant, ICMP, port=0)
    expected = make_reply(ICMP, HOST, 0)
    assert bytes(expected)[20:] == bytes.fromhex("0000ffff00000000")
    tenant.wan.send_packets(make_reply(ICMP, POOL, 5000))
    tenant.lan.expect_packets(expected)


@ALL_PROTOCOLS
def test_errors_with_quoted_options_checksums_and_extensions(create_slice, layer):
    tenant = create_slice({"nat": ONE_PORT})
    open_session(tenant, layer)
    # An RFC 4884 extension with one MPLS label follows a quote of 32 words.
    extension = bytes.fromhex("2000cdf4" "00080101" "00011101")

    def make_error(source, port, payload=b"", **ip_fields):
        cause = make_request(layer, source, port, options=IPOption_Router_Alert(), **ip_fields)
        # The quoted transport checksum does not match a `payload` that is not zero.
        quote = (bytes(cause / bytes(len(payload)))[:len(cause)] + payload).ljust(128, b"\0")
        return IP(src="198.51.100.1", dst=source) / ICMP(type=11, length=32) / (quote + extension)

    for payload in (b"", b"damaged!"):
        tenant.wan.send_packets(make_error(POOL, 5000, payload))
        tenant.lan.expect_packets(make_error(HOST, 1000, payload))
    with tenant.expect_drops("bad_checksum"):
        tenant.wan.send_packets(make_error(POOL, 5000, chksum=1))


def test_source_routes_and_other_icmp_types_are_dropped(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    open_session(tenant, ICMP)
    with (tenant.expect_drops("unsupported_header"),
          tenant.expect_drops("nat_unsupported_protocol", 3)):
        tenant.lan.send_packets(
            make_request(ICMP, HOST, 1000, options=IPOption_LSRR(routers=["10.0.0.9"])),
            *(IP(src=HOST, dst=SERVER) / ICMP(type=kind) for kind in (4, 5, 15)))


def test_a_router_behind_the_nat_fragments_and_reports_an_expired_ttl(create_slice):
    tenant = create_slice({"nat": ONE_PORT}, ROUTER)
    tenant.lan.send_packets(make_udp(HOST, 1000) / bytes(1465))
    first = tenant.wan.receive_packet()
    expected = fragment(make_udp(POOL, 5000, id=first.id, ttl=63) / bytes(1465), 1376)
    assert bytes(first) == bytes(ETHERNET / expected[0])
    tenant.wan.expect_packets(expected[1])
    probe = make_udp(HOST, 1000, ttl=1, id=77)
    tenant.lan.send_packets(probe)
    tenant.lan.expect_packets(
        REPLY_ETHERNET / make_ip("203.0.113.254", HOST) / ICMP(type=11) / bytes(probe))


def test_quotas_refuse_one_subscriber_and_evict_nothing(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL], "ports_per_subscriber": 2,
                                   "sessions_per_subscriber": 3}})
    sessions = [(layer, port, open_session(tenant, layer, port=port))
                for layer, port in ((UDP, 1000), (UDP, 1001))]

    def expect_refusal(packet):
        with tenant.expect_drops("nat_quota"):
            tenant.lan.send_packets(packet)
        expect_error(tenant.lan, POOL, 1, packet)

    tenant.move_vswitch()
    expect_refusal(make_request(UDP, HOST, 1002))
    sessions.append((TCP, 1000, open_session(tenant, TCP)))
    expect_refusal(make_request(TCP, HOST, 1000, OTHER_SERVER))
    open_session(tenant, UDP, "10.0.0.2")
    for layer, port, outside in sessions:
        tenant.wan.send_packets(make_reply(layer, *outside))
        tenant.lan.expect_packets(make_reply(layer, HOST, port))


def test_exempt_destinations_and_ports_pass_untranslated(create_slice):
    tenant = create_slice({"nat": {**ONE_PORT, "exemptions": [{"destination": "172.16.0.0/12"},
                                                              {"ports": "5060"}]}})
    for remote in (("172.16.0.1", 53), (SERVER, 5060)):
        request, reply = make_udp(HOST, 1000, *remote), make_udp(*remote, HOST, 1000)
        tenant.lan.send_packets(request)
        tenant.wan.expect_packets(request)
        tenant.wan.send_packets(reply)
        tenant.lan.expect_packets(reply)
    assert open_udp_flow(tenant, HOST, 1000) == 5000


def test_the_number_of_held_ports_is_limited(create_slice):
    settings = {"pool": [POOL], "ports": "5000-5007", "max_held_ports": 3,
                "timeouts": {"tcp_closing_s": 0.1, "port_hold_s": 3600}}
    tenant = create_slice({"nat": settings})
    for port in range(1000, 1008):
        open_session(tenant, TCP, port=port)
        tenant.lan.send_packets(make_tcp(HOST, port, SERVER, 7000, "R"))
        tenant.wan.receive_frame()
    wait_until(lambda: tenant.get_counters("nat")["mappings"] == 0, "the release of 8 ports")
    assert tenant.get_counters("nat")["held_ports"] == 3
    assert len({open_session(tenant, TCP, port=port) for port in range(2000, 2005)}) == 5
    with tenant.expect_drops("nat_ports_exhausted"):
        tenant.lan.send_packets(make_request(TCP, HOST, 2005))


def test_fragments_of_two_subscribers_cannot_be_joined(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL]}})
    fragments = []
    payloads = [bytes([index]) * 2000 for index in range(60)]
    for index, payload in enumerate(payloads):
        if index in (20, 40):
            (tenant.move_vswitch if index == 20 else tenant.kill_primary)()
        datagram = IP(src=f"10.0.0.{index % 2 + 1}", dst=SERVER, id=7) / UDP(dport=7000) / payload
        tenant.lan.send_packets(*fragment(datagram))
        fragments += [tenant.wan.receive_packet()[IP] for _ in range(2)]
    assert len({part.id for part in fragments}) == len(payloads)
    # The receiver gets all first fragments before any other.
    datagrams = defragment(fragments[::2] + fragments[:0:-2])
    assert sorted(bytes(datagram[UDP].payload) for datagram in datagrams) == payloads


def test_only_packets_that_may_be_fragmented_get_a_new_identification(create_slice):
    tenant = create_slice({"nat": ONE_PORT})
    for size, flags, distinct_count in ((576, 0, 1), (577, 0, 3), (1500, "DF", 1)):
        identifications = set()
        for _ in range(3):
            tenant.lan.send_packets(make_udp(HOST, 1000, flags=flags) / bytes(size - 35))
            actual = tenant.wan.receive_packet()[IP]
            assert bytes(actual) == bytes(
                make_udp(POOL, 5000, flags=flags, id=actual.id) / bytes(size - 35))
            identifications.add(actual.id)
        assert len(identifications) == distinct_count
