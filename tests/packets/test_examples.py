"""Each slice file in examples/ does what its comment says. tests/namespaces runs linux-hosts."""

import json
import os
import pathlib
import subprocess

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.inet6 import IPv6

from harness import ETHERNET, wait_until
from nat_support import make_tcp, make_udp

EXAMPLES_DIRECTORY = pathlib.Path(__file__).parents[2] / "examples"


@pytest.fixture(name="create_example")
def provide_example_factory(create_slice):
    def create_example(name):
        """Creates the slice, with its sockets in the cluster's directory, and moves it."""
        program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
        output = subprocess.check_output(
            [program, "validate", "-o", "json", "-f", EXAMPLES_DIRECTORY / f"{name}.yaml"])
        tenant = create_slice(**json.loads(output)["slices"][0])
        for vswitch in tenant.spec["vswitches"]:
            tenant.move_vswitch(vswitch["name"])
        return tenant

    return create_example


def pass_packet(sender, receiver, packet, hop_count=0):
    sender.send_packets(packet)
    expected = packet.copy()
    if hop_count:
        setattr(expected, "ttl" if IP in expected else "hlim", 64 - hop_count)
    receiver.expect_packets(expected)


def receive_request(attachment, client):
    """Returns the next packet from `client`, and discards the health checks before it."""
    while (packet := attachment.receive_packet()[1]).src != client:
        pass
    return packet


def test_firewall(create_example):
    tenant = create_example("firewall")
    pass_packet(tenant.lan, tenant.wan, make_tcp("10.0.0.1", 1000, "192.0.2.1", 22, "S"))
    pass_packet(tenant.wan, tenant.lan, make_tcp("192.0.2.1", 22, "10.0.0.1", 1000, "SA", ack=2))
    pass_packet(tenant.wan, tenant.lan, make_tcp("192.0.2.1", 1000, "10.0.1.5", 443, "S"))
    with tenant.expect_drops("policy", 3):
        tenant.lan.send_packets(make_tcp("10.0.0.1", 1000, "192.0.2.1", 25, "S"))
        tenant.wan.send_packets(make_tcp("192.0.2.1", 1000, "10.0.0.1", 443, "S"),
                                make_tcp("192.0.2.1", 1000, "10.0.1.5", 22, "S"))


def test_meter(create_example):
    tenant = create_example("meter")
    request, reply = make_udp("10.0.0.1", 1000), make_udp("192.0.2.1", 53, "10.0.0.1", 1000)
    pass_packet(tenant.customers, tenant.uplink, request)
    pass_packet(tenant.uplink, tenant.customers, reply)
    assert [(flow["packets"], int(flow["bytes"])) for flow in tenant.get_flows()
            if flow["vswitch"] == "usage"] == [("2", 2 * len(ETHERNET / request))]


def test_nat(create_example):
    tenant = create_example("nat")
    tenant.subscribers.send_packets(make_udp("100.64.0.9", 1000))
    translated = tenant.internet.receive_packet()[IP]
    tenant.internet.send_packets(make_udp("192.0.2.1", 53, translated.src, translated.sport),
                                 make_tcp("192.0.2.1", 1000, "203.0.113.1", 80, "S"))
    tenant.subscribers.expect_packets(make_udp("192.0.2.1", 53, "100.64.0.9", 1000),
                                      make_tcp("192.0.2.1", 1000, "100.64.0.5", 8080, "S"))
    pass_packet(tenant.subscribers, tenant.internet, make_udp("100.64.0.9", 1000, "172.16.0.1"))


def test_policer(create_example):
    tenant = create_example("policer")
    frame = bytes(ETHERNET / make_udp("100.64.0.1", 1000) / bytes(1400))

    def exceed_rate():
        tenant.subscribers.send_packets(*[frame] * 500)
        return tenant.get_drop_count("policer")

    wait_until(exceed_rate, "a drop by the policer")
    tenant.subscribers.send_packets(make_udp("100.64.0.2", 1000))
    while (actual := tenant.internet.receive_frame()) == frame:
        pass
    assert actual == bytes(ETHERNET / make_udp("100.64.0.2", 1000))


def test_router(create_example):
    tenant = create_example("router")
    pass_packet(tenant.office, tenant.lab, make_udp("10.1.0.1", 1000, "10.2.0.1"), 1)
    pass_packet(tenant.lab, tenant.uplink, IPv6(src="fd00:2::1", dst="2001:db8::1") / UDP(), 1)
    tenant.office.send_packets(make_udp("10.1.0.1", 1000, "10.3.0.1"),
                               make_udp("10.1.0.1", 1000, "198.51.100.1", flags="DF") / bytes(1400))
    errors = [tenant.office.receive_packet()[ICMP] for _ in range(2)]
    assert [(error.type, error.code) for error in errors] == [(3, 0), (3, 4)]
    assert errors[1].nexthopmtu == 1400


def test_load_balancer(create_example):
    tenant = create_example("load-balancer")
    backends = set()
    for port in range(1000, 1060):
        tenant.clients.send_packets(make_tcp("198.51.100.1", port, "192.0.2.10", 80, "S"))
        request = receive_request(tenant.servers, "198.51.100.1")
        backends.add((request.dst, request.dport))
    assert backends == {("10.0.0.11", 8080), ("10.0.0.12", 8080)}
    tenant.clients.send_packets(IPv6(src="2001:db8::1", dst="2001:db8::53") / UDP(dport=53))
    assert receive_request(tenant.servers, "2001:db8::1").dst in ("fd00::11", "fd00::12")


def test_multi_site(create_example):
    tenant = create_example("multi-site")
    pass_packet(tenant.east, tenant.west, make_udp("10.1.0.1", 1000, "10.2.0.1"), 1)
    pass_packet(tenant.west, tenant.east, make_udp("10.2.0.1", 1000, "10.1.0.1"), 1)
    tenant.east.send_packets(make_tcp("10.1.0.1", 1000, "10.9.1.1", 443, "S"))
    backend = receive_request(tenant.servers, "10.1.0.1").dst
    assert backend in ("10.9.0.11", "10.9.0.12")
    tenant.servers.send_packets(make_tcp(backend, 443, "10.1.0.1", 1000, "SA", ack=2))
    tenant.east.expect_packets(IP(src="10.9.1.1", dst="10.1.0.1", ttl=63)
                               / TCP(sport=443, dport=1000, flags="SA", seq=1, ack=2))
