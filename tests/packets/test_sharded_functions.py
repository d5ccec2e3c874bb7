"""The functions of a sharded vswitch on a running cluster, with packets that Scapy builds."""

import os
import signal

from scapy.layers.inet import ICMP, IP, UDP, fragment

from harness import serialize_frame, wait_until
from nat_support import SERVER, make_udp
from routing_support import REPLY_ETHERNET

HOSTS = [f"10.0.0.{index}" for index in range(1, 25)]
SHARDING = {"min_shards": 4, "max_shards": 4}
PUBLISHED = "203.0.113.1"


def create_sharded_slice(create_slice, *functions, **spec):
    return create_slice(
        vswitches=[{"name": "edge", "sharding": SHARDING, "functions": list(functions)}], **spec)


def expect_in_any_order(attachment, packets):
    expected = sorted(map(serialize_frame, packets))
    assert sorted(attachment.receive_frame() for _ in expected) == expected


def test_mappings_hairpinning_and_fragments_survive_updates_moves_and_failovers(create_slice):
    nat = {"pool": ["203.0.113.0/29"]}
    tenant = create_sharded_slice(create_slice, {"nat": nat})
    outside = {}
    for host in HOSTS:
        tenant.lan.send_packets(make_udp(host, 1000))
        translated = tenant.wan.receive_packet()
        outside[host] = (translated[IP].src, translated.sport)
    nat["pool"].append("198.51.100.0/28")
    nat["static_mappings"] = [
        {"protocol": "udp", "inside": f"{host}:53", "outside": f"{PUBLISHED}:{100 + index}"}
        for index, host in enumerate(HOSTS)]

    def insert_vswitch():
        tenant.spec["vswitches"].append(
            {"name": "meter", "sharding": SHARDING, "functions": [{"meter": {}}]})
        tenant.spec["links"][:1] = [{"from": "lan", "to": "meter.inside"},
                                    {"from": "meter.outside", "to": "edge.inside"}]
        tenant.apply_spec()

    def make_fragments(destination, port):
        return fragment(IP(src=SERVER, dst=destination) / UDP(dport=port) / bytes(20000), 1400)

    for change in (tenant.apply_spec, insert_vswitch, tenant.move_vswitch, tenant.kill_primary):
        change()
        tenant.wan.send_packets(*(make_udp(SERVER, 53, *outside[host]) for host in HOSTS))
        expect_in_any_order(tenant.lan, (make_udp(SERVER, 53, host, 1000) for host in HOSTS))
        tenant.lan.send_packets(*(make_udp(host, 1000, *outside[HOSTS[0]]) for host in HOSTS))
        expect_in_any_order(tenant.lan, (REPLY_ETHERNET / make_udp(*outside[host], HOSTS[0], 1000)
                                         for host in HOSTS))
        for index, host in enumerate(HOSTS[:8]):
            tenant.wan.send_packets(*reversed(make_fragments(PUBLISHED, 100 + index)))
            tenant.lan.expect_packets(*make_fragments(host, 53))
    assert not tenant.get_statistics()["drops"]


def test_all_shards_follow_the_health_checks_of_one(create_slice):
    backends = HOSTS[:2]
    tenant = create_sharded_slice(create_slice, {"load_balancer": {"services": [{
        "protocol": "udp", "address": SERVER, "port": 53,
        "health_check": {"interval_s": 0.3, "rise": 1, "fall": 2},
        "backends": [{"address": host} for host in backends]}]}})

    def send_requests(live_backend):
        """Returns the backends of one request per client."""
        tenant.wan.send_packets(*(make_udp(f"198.51.100.{index}", 1000) for index in range(1, 41)))
        destinations = []
        while len(destinations) < 40:
            packet = tenant.lan.receive_packet()[IP]
            if ICMP not in packet:
                destinations.append(packet.dst)
            elif packet.dst == live_backend:
                tenant.lan.send_packets(IP(src=packet.dst, dst=packet.src)
                                        / ICMP(type=0, id=packet[ICMP].id, seq=packet.seq))
        return set(destinations)

    for backend in backends:
        wait_until(lambda: send_requests(backend) == {backend}, f"all flows at {backend}")
        tenant.move_vswitch()


def test_the_flow_limit_covers_all_shards(create_slice):
    tenant = create_sharded_slice(create_slice, {"meter": {}}, limits={"flows": 20})
    flows = [make_udp(HOSTS[0], port) for port in range(1000, 1020)]
    tenant.lan.send_packets(*flows)
    tenant.wan.expect_packets(*flows)
    tenant.move_vswitch()
    with tenant.expect_drops("table_full", len(HOSTS)):
        tenant.lan.send_packets(*(make_udp(host, 2000) for host in HOSTS))


def test_a_removal_without_a_drain_counts_the_undelivered_outputs(create_slice, cluster):
    tenant = create_sharded_slice(create_slice, {"meter": {}})
    tenant.lan.send_packets(make_udp(HOSTS[0], 1000))
    tenant.wan.expect_packets(make_udp(HOSTS[0], 1000))
    process_id, _ = cluster.find_process("gw2")
    os.kill(process_id, signal.SIGSTOP)
    try:
        tenant.lan.send_packets(*(make_udp(host, 1000) for host in HOSTS))
        wait_until(lambda: len(tenant.get_flows()) == len(HOSTS), "all flows")
        tenant.spec["vswitches"][0]["name"] = "next"
        tenant.spec["links"] = [{"from": "lan", "to": "next.inside"},
                                {"from": "next.outside", "to": "wan"}]
        cluster.call_api("PUT", f"{tenant.path}?allow_packet_loss=true", tenant.spec)
        wait_until(lambda: tenant.get_drop_count("link_reset") >= len(HOSTS), "link_reset")
    finally:
        os.kill(process_id, signal.SIGCONT)
