"""Packets through every function while a move is under way, on a running cluster."""

import concurrent.futures
import random

from scapy.layers.inet import IP, UDP

from harness import ETHERNET
from nat_support import HOST, POOL, SERVER, make_tcp

MAX_IP_PACKET_SIZE = 9220


def repeat_during_move(tenant, exchange_packets, **move_options):
    """Calls `exchange_packets` from before the start of a move until after its end."""
    exchange_packets()
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        move = pool.submit(tenant.move_vswitch, **move_options)
        while not move.done():
            exchange_packets()
        move.result()
    exchange_packets()


def test_a_slow_copy_changes_no_mapping(create_slice):
    tenant = create_slice({"nat": {"pool": [POOL]}})
    tenant.lan.send_packets(*(make_tcp(HOST, port, SERVER, 80, "S") for port in range(1, 1001)))
    ports = {port: tenant.wan.receive_packet().sport for port in range(1, 1001)}
    sent, expected = (
        [bytes(ETHERNET / make_tcp(SERVER, 80, address, port, "SA", ack=2)) for port in port_list]
        for address, port_list in ((POOL, ports.values()), (HOST, ports)))

    def exchange_packets():
        tenant.wan.send_packets(*sent)
        tenant.lan.expect_packets(*expected)

    # The state has about 150 KB.
    repeat_during_move(tenant, exchange_packets, copy_bytes_per_s=70_000)
    assert tenant.get_statistics()["drops"] == {}


def test_the_largest_packet_passes_every_function_during_moves(create_slice):
    service = {"protocol": "udp", "address": "198.51.100.1", "port": 53,
               "backends": [{"address": SERVER}]}
    tenant = create_slice(
        {"policer": {"from_inside": {"packets_per_s": 1_000_000}}},
        {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}},
        {"load_balancer": {"backend_port": "outside", "services": [service]}},
        {"nat": {"pool": [POOL], "ports": "5000"}}, {"meter": {}},
        {"router": {"ports": [{"name": "inside"}, {"name": "outside"}],
                    "routes": [{"prefixes": ["0.0.0.0/0"], "port": "outside"}]}})
    payloads = [random.Random(index).randbytes(MAX_IP_PACKET_SIZE - 28) for index in range(8)]
    sent, expected = (
        [bytes(ETHERNET / IP(src=source, dst=destination, flags="DF", ttl=ttl)
               / UDP(sport=port, dport=53) / payload) for payload in payloads]
        for source, port, destination, ttl in ((HOST, 1000, service["address"], 64),
                                               (POOL, 5000, SERVER, 63)))

    def exchange_packets():
        tenant.lan.send_packets(*sent)
        tenant.wan.expect_packets(*expected)

    for _ in range(10):
        repeat_during_move(tenant, exchange_packets)
    with tenant.expect_drops("malformed"):
        tenant.lan.send_packets(sent[0] + bytes(1))
