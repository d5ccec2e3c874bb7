"""A trace predicts the pool address of a new subscriber."""

from scapy.layers.inet import IP, UDP

from monitoring_support import run_zinnia


def test_a_new_subscriber_gets_the_traced_address(cluster, create_slice):
    tenant = create_slice({"nat": {"pool": ["203.0.113.0/24"]}})
    addresses = set()
    for index in range(1, 9):
        trace = run_zinnia(cluster, "trace", tenant.spec["name"], "--from", "lan", "udp",
                           f"10.0.0.{index}:1000", "192.0.2.1:7000")
        tenant.lan.send_packets(IP(src=f"10.0.0.{index}", dst="192.0.2.1")
                                / UDP(sport=1000, dport=7000))
        address = tenant.wan.receive_packet()[IP].src
        assert f"Delivered to wan: udp {address}:" in trace
        addresses.add(address)
    assert len(addresses) > 1


def test_the_traced_address_applies_after_a_move(cluster, create_slice):
    tenant = create_slice({"nat": {"pool": ["198.51.100.0/24"]}})
    trace = run_zinnia(cluster, "trace", tenant.spec["name"], "--from", "lan", "udp",
                       "10.0.0.1:1000", "192.0.2.1:7000")
    tenant.move_vswitch()
    tenant.lan.send_packets(IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=7000))
    assert f"Delivered to wan: udp {tenant.wan.receive_packet()[IP].src}:" in trace
