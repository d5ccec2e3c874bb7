"""Entries last as long as their timeouts say, through transfers and backlogs."""

import contextlib
import time

from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from harness import serialize_frame, wait_until
from lane_client import LaneClient
from resharded_slice import run_resharding
from test_gateway_moves import pause_switch

HOSTS = [f"10.0.0.{index}" for index in range(1, 33)]
GATEWAYS = ["gw1", "gw2"]


def make_request(host):
    return IP(src=host, dst="192.0.2.1") / UDP(sport=1000, dport=7000) / host.encode()


def test_idle_flows_keep_a_reverted_raise_in_a_new_shard(create_slice):
    """FN-851."""
    meter = {"idle_timeout_s": 6}
    tenant = create_slice(vswitches=[{
        "name": "edge", "functions": [{"meter": meter}],
        "sharding": {"min_shards": 1, "max_shards": 2, "automatic": False}}])
    tenant.lan.send_packets(*map(make_request, HOSTS))
    tenant.wan.expect_packets(*map(make_request, HOSTS))
    meter["idle_timeout_s"] = 600
    tenant.apply_spec()
    time.sleep(6)
    run_resharding(tenant, "split", "edge", 2)
    meter["idle_timeout_s"] = 6
    tenant.apply_spec()
    assert sorted(flow["source"] for flow in tenant.get_flows()) == sorted(HOSTS)


def test_a_sharded_nat_keeps_its_mappings_behind_a_backlog_in_lanes(cluster):
    """FN-861."""
    sides = ("lan", "wan")
    nat = {"pool": ["203.0.113.0/30"], "timeouts": {"udp_s": 3}}
    cluster.call_api("PUT", "slices/backlog", {
        "name": "backlog",
        "attachments": [{"name": side, "gateways": GATEWAYS, "all_active": True,
                         "stream": {"listen": f"unix:{cluster.directory}/{side}-{{gateway}}"}}
                        for side in sides],
        "vswitches": [{"name": "edge", "functions": [{"nat": nat}],
                       "sharding": {"min_shards": 2, "max_shards": 2}}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
    lan, wan = (LaneClient({name: f"{cluster.directory}/{side}-{name}" for name in GATEWAYS})
                for side in sides)
    requests = [serialize_frame(make_request(host)) for host in HOSTS]
    received = []

    def exchange_frames():
        list(lan.poll_connections())
        received.extend(frame for _, frame in wan.poll_connections())
        return all(client.list_started_gateways() == GATEWAYS for client in (lan, wan))

    def send_requests(round_count):
        for _ in range(round_count):
            for index, frame in enumerate(requests):
                lan.send_frame(index, frame)
            exchange_frames()
            time.sleep(0.1)

    wait_until(exchange_frames, "the lanes")
    send_requests(5)
    with contextlib.ExitStack() as pauses:
        for switch in cluster.get_switches():
            if not switch["gateway"]:
                pauses.enter_context(pause_switch(cluster, switch["name"]))
        send_requests(70)
    send_requests(5)
    wait_until(lambda: exchange_frames() and len(received) == 80 * len(HOSTS), "all packets")
    assert len({bytes(Ether(frame)[IP]) for frame in received}) == len(HOSTS)
