"""Addresses and packets that the tests of the NAT share."""

from scapy.layers.inet import ICMP, IP, TCP, UDP

from harness import ETHERNET
from routing_support import REPLY_ETHERNET

HOST = "10.0.0.1"
POOL = "203.0.113.1"
SERVER = "192.0.2.1"
# With one port, the whole translation is known in advance.
ONE_PORT = {"pool": [POOL], "ports": "5000"}


def make_udp(source, source_port, destination=SERVER, destination_port=53, **ip_fields):
    return (IP(src=source, dst=destination, **ip_fields)
            / UDP(sport=source_port, dport=destination_port) / b"payload")


def make_tcp(source, source_port, destination, destination_port, flags, seq=1, ack=0):
    return (IP(src=source, dst=destination)
            / TCP(sport=source_port, dport=destination_port, flags=flags, seq=seq, ack=ack))


def open_udp_flow(tenant, source, source_port):
    """Returns the outside port."""
    tenant.lan.send_packets(make_udp(source, source_port))
    translated = tenant.wan.receive_packet()
    assert bytes(translated) == bytes(ETHERNET / make_udp(POOL, translated.sport))
    return translated.sport


def expect_error(attachment, source, code, cause):
    error = attachment.receive_packet()
    expected = (REPLY_ETHERNET / IP(src=source, dst=cause.src, id=error.id, flags=error[IP].flags,
                                    tos=error.tos)
                / ICMP(type=3, code=code) / bytes(cause))
    assert bytes(error) == bytes(expected)
