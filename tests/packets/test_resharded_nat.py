"""A running NAT gets `sharding`, and then splits and merges."""

import pytest
from scapy.layers.inet import ICMP, IP, UDP, fragment

from nat_support import POOL, SERVER, make_udp, open_udp_flow
from resharded_slice import run_resharding
from routing_support import REPLY_ETHERNET

HOSTS = [f"10.0.0.{index}" for index in range(1, 17)]


def add_sharding(tenant, nat, pool):
    nat["pool"] = [pool]
    tenant.spec["vswitches"][0]["sharding"] = {"min_shards": 1, "max_shards": 4}
    tenant.apply_spec()


def test_subscribers_keep_their_address_after_the_pool_has_grown(create_slice):
    nat = {"pool": [POOL], "filtering": "FILTERING_ENDPOINT_INDEPENDENT", "static_mappings": [
        {"protocol": "udp", "inside": "10.0.1.1:53", "outside": f"{POOL}:53"}]}
    tenant = create_slice({"meter": {}}, {"nat": nat})
    ports = {host: open_udp_flow(tenant, host, 1000) for host in HOSTS}
    add_sharding(tenant, nat, "203.0.113.0/30")

    def make_fragments(destination, port):
        header = IP(src=SERVER, dst=destination, id=ports.get(destination, port))
        return fragment(header / UDP(dport=port) / bytes(2000))

    for kind, shard_count in (("split", 2), ("split", 4), ("merge", 3), ("merge", 1)):
        for host, port in ports.items():
            tenant.wan.send_packets(make_fragments(POOL, port)[0], make_udp(SERVER, 53, POOL, port))
            tenant.lan.expect_packets(make_udp(SERVER, 53, host, 1000))
        run_resharding(tenant, kind, "edge", shard_count)
        for host, port in ports.items():
            tenant.wan.send_packets(make_fragments(POOL, port)[1])
            tenant.lan.expect_packets(*make_fragments(host, 1000))
            tenant.wan.send_packets(IP(src=SERVER, dst=POOL) / ICMP(type=11) / make_udp(POOL, port))
            tenant.lan.expect_packets(IP(src=SERVER, dst=host) / ICMP(type=11)
                                      / make_udp(host, 1000))
            tenant.lan.send_packets(make_udp(host, 1000, POOL, 53))
            tenant.lan.expect_packets(REPLY_ETHERNET / make_udp(POOL, port, "10.0.1.1", 53))
            open_udp_flow(tenant, host, 2000 + shard_count)
    assert not any(map(int, tenant.get_statistics()["drops"].values()))
    assert tenant.get_counters("nat")["mappings"] == 5 * len(HOSTS)


def test_a_split_is_refused_while_subscribers_use_the_addresses_of_two_buckets(create_slice):
    nat = {"pool": [POOL]}
    tenant = create_slice({"nat": nat})
    ports = {host: open_udp_flow(tenant, host, 1000) for host in HOSTS}
    add_sharding(tenant, nat, "198.51.100.0/30")
    for host in HOSTS:
        tenant.lan.send_packets(make_udp(host, 2000))
        assert tenant.wan.receive_packet()[IP].src != POOL
    with pytest.raises(AssertionError, match="try again when their mappings have ended"):
        run_resharding(tenant, "split", "edge", 4)
    for host, port in ports.items():
        tenant.wan.send_packets(make_udp(SERVER, 53, POOL, port))
        tenant.lan.expect_packets(make_udp(SERVER, 53, host, 1000))
