"""The load balancer on a running cluster, with packets that Scapy builds."""

import collections
import itertools
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment
from scapy.layers.inet6 import (ICMPv6EchoReply, ICMPv6EchoRequest, ICMPv6PacketTooBig,
                                IPv6ExtHdrFragment, fragment6)

from harness import ETHERNET, wait_until
from routing_support import REPLY_ETHERNET, make_error, make_ip

BOTH_VERSIONS = pytest.mark.parametrize("version", [4, 6])
CLIENT = {4: "198.51.100.1", 6: "2001:db8:1::1"}
SERVICE = {4: "192.0.2.1", 6: "2001:db8::1"}
BACKEND_PREFIX = {4: "10.0.0.", 6: "fd00::"}


class Balancer:
    """A slice with one service on port 80, whose backends listen on port 8080."""

    def __init__(self, create_slice, version, protocol, backend_count, timeouts=None, **settings):
        self.client, self.address = CLIENT[version], SERVICE[version]
        self.backends = [f"{BACKEND_PREFIX[version]}{index + 1}" for index in range(backend_count)]
        self.service = {"protocol": protocol, "address": self.address, "port": 80, **settings,
                        "backends": [{"address": host, "port": 8080} for host in self.backends]}
        self.tenant = create_slice(
            {"load_balancer": {"services": [self.service], "timeouts": timeouts or {}}})

    def get_backends(self):
        """Returns the statistics of each backend by its IP address."""
        return {backend["address"].rsplit(":", 1)[0].strip("[]"): backend
                for endpoint in self.tenant.get_statistics()["endpoints"]
                for function in endpoint["statistics"]["functions"]
                for backend in function["backends"]}

    def wait_for_backend(self, address, field, expected):
        wait_until(lambda: self.get_backends()[address][field] == expected, f"{field} {expected}")

    def send_request(self, segment):
        """Sends `segment` from the client, checks its translation and returns its backend."""
        segment = segment.copy()
        segment.dport = 80
        self.tenant.wan.send_packets(make_ip(self.client, self.address) / segment)
        actual = self.tenant.lan.receive_packet()
        segment.dport = 8080
        assert bytes(actual) == bytes(ETHERNET / make_ip(self.client, actual[1].dst) / segment)
        return actual[1].dst

    def send_response(self, backend, segment):
        segment = segment.copy()
        segment.sport = 8080
        self.tenant.lan.send_packets(make_ip(backend, self.client) / segment)
        segment.sport = 80
        self.tenant.wan.expect_packets(make_ip(self.address, self.client) / segment)

    def open_connection(self, port, sequence=100):
        backend = self.send_request(TCP(sport=port, flags="S", seq=sequence))
        self.send_response(backend, TCP(dport=port, flags="SA", seq=500, ack=sequence + 1))
        assert self.send_request(TCP(sport=port, flags="A", seq=sequence + 1, ack=501)) == backend
        return backend

    def drain_backend(self, address):
        self.service["backends"][self.backends.index(address)]["drain"] = True
        self.tenant.apply_spec()

    def expect_reset_after_keep_alive(self, port):
        """Plays the idle client of a connection from open_connection() that has ended."""
        assert bytes(self.tenant.wan.receive_packet()[1]) == bytes(
            make_ip(self.address, self.client)
            / TCP(sport=80, dport=port, flags="A", seq=500, ack=101, window=65535))
        self.tenant.wan.send_packets(make_ip(self.client, self.address)
                                     / TCP(sport=port, dport=80, flags="A", seq=101, ack=501))
        self.tenant.wan.expect_packets(REPLY_ETHERNET / make_ip(self.address, self.client)
                                       / TCP(sport=80, dport=port, flags="R", seq=501, window=0))


def test_backend_set_change(create_slice):
    balancer = Balancer(create_slice, 4, "udp", 3, drain_timeout_s=3600, timeouts={"udp_s": 3600})
    tenant = balancer.tenant
    # Without a UDP checksum, only the source port differs between these frames.
    template = bytes(ETHERNET / make_ip(CLIENT[4], SERVICE[4]) / UDP(dport=80, chksum=0))

    def find_backends(ports):
        backends = []
        for first in range(0, len(ports), 500):
            batch = ports[first:first + 500]
            tenant.wan.send_packets(*(template[:34] + port.to_bytes(2, "big") + template[36:]
                                      for port in batch))
            backends += [f"10.0.0.{tenant.lan.receive_frame()[33]}" for _ in batch]
        return backends

    ports = range(1000, 11000)
    pinned = find_backends(ports)
    assert all(3100 < count < 3560 for count in collections.Counter(pinned).values())
    balancer.service["backends"].append({"address": "10.0.0.4", "port": 8080})
    for change in (tenant.apply_spec, lambda: balancer.drain_backend("10.0.0.1"),
                   tenant.move_vswitch, tenant.kill_primary):
        change()
        assert find_backends(ports) == pinned
    assert set(find_backends(range(20000, 21000))) == {"10.0.0.2", "10.0.0.3", "10.0.0.4"}
    draining = balancer.get_backends()["10.0.0.1"]
    assert draining["draining"] and int(draining["flow_count"]) == pinned.count("10.0.0.1")
    assert int(draining["bytes"]) == 5 * len(template) * pinned.count("10.0.0.1")
    balancer.service["drain_timeout_s"] = 0.1
    tenant.apply_spec()
    balancer.wait_for_backend("10.0.0.1", "flow_count", "0")
    for before, after in zip(pinned, find_backends(ports)):
        assert (after == before) == (before != "10.0.0.1")


@BOTH_VERSIONS
def test_port_reuse_in_time_wait(create_slice, version):
    balancer = Balancer(create_slice, version, "tcp", 2, timeouts={"tcp_closing_s": 5})
    first = balancer.open_connection(1000)
    balancer.drain_backend(first)
    assert balancer.get_backends()[first]["flow_count"] == "1"
    balancer.send_request(TCP(sport=1000, flags="FA", seq=101, ack=501))
    balancer.send_response(first, TCP(dport=1000, flags="FA", seq=501, ack=102))
    assert balancer.get_backends()[first]["flow_count"] == "0"
    balancer.tenant.move_vswitch()
    second = balancer.open_connection(1000, sequence=900_000)
    assert second != first
    time.sleep(5.5)
    assert balancer.send_request(TCP(sport=1000, flags="A", seq=900_001, ack=501)) == second


def test_an_out_of_window_reset_changes_nothing(create_slice):
    balancer = Balancer(create_slice, 4, "tcp", 2)
    balancer.open_connection(1000)
    balancer.tenant.move_vswitch()
    with balancer.tenant.expect_drops("out_of_window"):
        balancer.tenant.wan.send_packets(
            make_ip(CLIENT[4], SERVICE[4]) / TCP(sport=1000, dport=80, flags="R", seq=1 << 30))
    assert balancer.tenant.get_flows()[0]["state"] == "established"
    balancer.send_request(TCP(sport=1000, flags="R", seq=101))
    assert balancer.tenant.get_flows()[0]["state"] == "reset"


@BOTH_VERSIONS
def test_the_drain_deadline_resets_idle_clients(create_slice, version):
    balancer = Balancer(create_slice, version, "tcp", 2, drain_timeout_s=1)
    backend = balancer.open_connection(1000)
    del balancer.service["backends"][balancer.backends.index(backend)]
    balancer.tenant.apply_spec()
    balancer.tenant.move_vswitch()
    balancer.expect_reset_after_keep_alive(1000)
    wait_until(lambda: backend not in balancer.get_backends(), "the end of the drain")


@BOTH_VERSIONS
def test_fragments_reach_one_backend(create_slice, version):
    balancer = Balancer(create_slice, version, "udp", 8)
    backend = balancer.send_request(UDP(sport=1000))

    def make_fragments(index, destination, port):
        header = make_ip(balancer.client, destination)
        segment = UDP(sport=1000, dport=port) / bytes([index] * 3992)
        if version == 6:
            return fragment6(header / IPv6ExtHdrFragment(id=index) / segment, 1500)
        header.flags, header.id = 0, index
        return fragment(header / segment, 1480)

    datagrams = [[make_fragments(index, balancer.address, 80)[part] for part in order]
                 for index, order in enumerate(itertools.permutations(range(3)))]
    balancer.tenant.wan.send_packets(*(fragments[0] for fragments in datagrams))
    balancer.tenant.move_vswitch()
    for index, fragments in enumerate(datagrams):
        balancer.tenant.wan.send_packets(*fragments[1:])
        balancer.tenant.lan.expect_packets(*make_fragments(index, backend, 8080))


def test_fragmented_replies_of_two_backends_get_distinct_identifications(create_slice):
    balancer = Balancer(create_slice, 4, "udp", 2)
    ports = {balancer.send_request(UDP(sport=port)): port for port in range(1000, 1040)}

    def make_fragments(source, source_port, port, identification):
        return fragment(IP(src=source, dst=balancer.client, id=identification)
                        / UDP(sport=source_port, dport=port) / bytes(2000))

    identifications = set()
    for backend, port in ports.items():
        balancer.tenant.lan.send_packets(*make_fragments(backend, 8080, port, 7))
        actual = [balancer.tenant.wan.receive_packet()[IP] for _ in range(2)]
        expected = make_fragments(balancer.address, 80, port, actual[0].id)
        assert list(map(bytes, actual)) == list(map(bytes, expected))
        identifications.add(actual[0].id)
    assert len(identifications) == 2


@BOTH_VERSIONS
def test_client_affinity_lasts_until_a_drain_or_its_timeout(create_slice, version):
    balancer = Balancer(create_slice, version, "udp", 2, affinity_timeout_s=3600)
    tenant, ports = balancer.tenant, itertools.count(1000)

    def open_flows():
        return {balancer.send_request(UDP(sport=next(ports))) for _ in range(20)}

    (first,) = open_flows()
    balancer.service["backends"].append(
        {"address": f"{BACKEND_PREFIX[version]}9", "port": 8080, "weight": 10})
    for change in (tenant.apply_spec, tenant.move_vswitch, tenant.kill_primary):
        change()
        assert open_flows() == {first}
    balancer.drain_backend(first)
    (second,) = open_flows()
    assert second != first
    balancer.service.update(affinity_timeout_s=0.01, backends=[
        {**backend, "weight": 1 if backend["address"] == second else 1000}
        for backend in balancer.service["backends"]])
    tenant.apply_spec()
    assert balancer.send_request(UDP(sport=next(ports))) == second
    time.sleep(0.3)
    assert open_flows() != {second}


@BOTH_VERSIONS
def test_icmp_errors_follow_their_flow_after_a_move(create_slice, version):
    balancer = Balancer(create_slice, version, "tcp", 8)
    tenant, client, service = balancer.tenant, balancer.client, balancer.address
    backend = balancer.open_connection(1000)
    tenant.move_vswitch()
    header = ICMP(type=3, code=4, nexthopmtu=1400) if version == 4 else ICMPv6PacketTooBig(mtu=1400)
    router = "203.0.113.1" if version == 4 else "2001:db8:2::1"

    def make_too_big(sender, source, source_port, destination, destination_port):
        cause = (make_ip(source, destination) / TCP(sport=source_port, dport=destination_port)
                 / bytes(1440))
        return make_error(sender, header, cause, ETHERNET)

    tenant.wan.send_packets(make_too_big(router, service, 80, client, 1000))
    tenant.lan.expect_packets(make_too_big(router, backend, 8080, client, 1000))
    tenant.lan.send_packets(make_too_big(router, client, 1000, backend, 8080))
    tenant.wan.expect_packets(make_too_big(service, client, 1000, service, 80))
    with tenant.expect_drops("no_service"):
        tenant.wan.send_packets(make_too_big(router, service, 80, client, 1001))
    assert balancer.send_request(TCP(sport=1000, flags="A", seq=101, ack=501)) == backend


@BOTH_VERSIONS
def test_a_backend_reaches_its_own_service(create_slice, version):
    balancer = Balancer(create_slice, version, "udp", 1)
    lan, service, backend = balancer.tenant.lan, balancer.address, balancer.backends[0]
    lan.send_packets(make_ip(backend, service) / UDP(sport=1000, dport=80))
    request = lan.receive_packet()
    port = request[UDP].sport
    assert bytes(request) == bytes(
        REPLY_ETHERNET / make_ip(service, backend) / UDP(sport=port, dport=8080))
    balancer.tenant.move_vswitch()
    lan.send_packets(make_ip(backend, service) / UDP(sport=8080, dport=port))
    lan.expect_packets(REPLY_ETHERNET / make_ip(service, backend) / UDP(sport=80, dport=1000))


def test_a_computed_udp_checksum_of_zero_is_sent_as_ffff(create_slice):
    balancer = Balancer(create_slice, 4, "udp", 1)
    translated = make_ip(CLIENT[4], "10.0.0.1") / UDP(sport=1000, dport=8080)
    payload = bytes(translated / bytes(2))[26:28]
    assert bytes(translated / payload)[26:28] == b"\xff\xff"
    balancer.send_request(UDP(sport=1000) / payload)
    balancer.send_request(UDP(sport=1000, chksum=0) / payload)


@BOTH_VERSIONS
def test_icmp_checks_and_their_replicated_results(create_slice, version):
    balancer = Balancer(create_slice, version, "udp", 0, health_check={"interval_s": 3600})
    balancer.service["backends"] = [{"address": f"{BACKEND_PREFIX[version]}{host}", "port": 8080}
                                    for host in (1, 2)]
    balancer.tenant.apply_spec()
    for _ in range(2):
        check = balancer.tenant.lan.receive_packet()[1]
        fields = {"id": check.payload.id, "seq": check.payload.seq}
        request, reply = ((ICMP(type=8, **fields), ICMP(type=0, **fields)) if version == 4
                          else (ICMPv6EchoRequest(**fields), ICMPv6EchoReply(**fields)))
        assert bytes(check) == bytes(make_ip(balancer.address, check.dst) / request)
    balancer.tenant.move_vswitch()
    balancer.tenant.lan.send_packets(make_ip(check.dst, check.src) / reply)
    balancer.wait_for_backend(check.dst, "health", "healthy")
    balancer.tenant.kill_primary()
    assert {balancer.send_request(UDP(sport=port)) for port in range(1000, 1020)} == {check.dst}


def test_failed_tcp_checks_reset_the_clients_of_that_backend(create_slice):
    balancer = Balancer(create_slice, 4, "tcp", 2)
    lan = balancer.tenant.lan
    dead_backend = balancer.open_connection(1000)
    balancer.service["health_check"] = {"interval_s": 0.5, "fall": 2}
    balancer.tenant.apply_spec()

    def answer_check():
        check = lan.receive_packet()[1]
        if check[TCP].flags == "S":
            assert (check.src, check.dport) == (balancer.address, 8080)
            lan.send_packets(make_ip(check.dst, check.src) / TCP(
                sport=8080, dport=check.sport, ack=check.seq + 1,
                flags="RA" if check.dst == dead_backend else "SA"))
        return balancer.tenant.get_counters("load_balancer")["flows_ended"] == 1

    wait_until(answer_check, "an ended flow")
    assert balancer.get_backends()[dead_backend]["health"] == "unhealthy"
    balancer.expect_reset_after_keep_alive(1000)


@pytest.mark.parametrize("is_established", [False, True])
def test_a_new_syn_from_a_reused_port_avoids_a_removed_backend(create_slice, is_established):
    balancer = Balancer(create_slice, 4, "tcp", 2)
    first_syn = TCP(sport=1000, flags="S", seq=100)
    removed = balancer.open_connection(1000) if is_established else balancer.send_request(first_syn)
    del balancer.service["backends"][balancer.backends.index(removed)]
    balancer.tenant.apply_spec()
    balancer.tenant.move_vswitch()
    assert (balancer.send_request(first_syn) == removed) == is_established
    assert balancer.open_connection(1000, sequence=9000) != removed


def test_the_first_of_two_syn_acks_can_be_acknowledged(create_slice):
    balancer = Balancer(create_slice, 4, "tcp", 1)
    backend = balancer.send_request(TCP(sport=1000, flags="S", seq=100))
    for sequence in (500, 1 << 30):
        balancer.send_response(backend, TCP(dport=1000, flags="SA", seq=sequence, ack=101))
    assert balancer.send_request(TCP(sport=1000, flags="A", seq=101, ack=501)) == backend


@BOTH_VERSIONS
@pytest.mark.parametrize("step", [1, -1], ids=["direct_first", "service_first"])
def test_one_client_port_reaches_a_backend_directly_and_by_its_service(create_slice, version, step):
    balancer = Balancer(create_slice, version, "udp", 1)
    tenant, client, backend = balancer.tenant, balancer.client, balancer.backends[0]
    destinations = {}
    for address, port in [(backend, 8080), (balancer.address, 80)][::step]:
        tenant.wan.send_packets(make_ip(client, address) / UDP(sport=1000, dport=port))
        destinations[tenant.lan.receive_packet().sport] = address, port
    assert len(destinations) == 2 and next(iter(destinations)) == 1000
    tenant.move_vswitch()
    for client_port, (address, port) in destinations.items():
        tenant.lan.send_packets(make_ip(backend, client) / UDP(sport=8080, dport=client_port))
        tenant.wan.expect_packets(make_ip(address, client) / UDP(sport=port, dport=1000))
