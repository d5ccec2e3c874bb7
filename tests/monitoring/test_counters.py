"""Counters and rates include every packet."""

import concurrent.futures

from harness import wait_until
from monitoring_support import FIREWALL, make_request, run_zinnia, sum_metric


def test_a_switch_that_is_safe_to_stop_has_reported_its_counters(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    labels = f'slice="{tenant.spec["name"]}",endpoint="edge"'
    # One round may coincide with a periodic report.
    for round_count in range(1, 5):
        tenant.wan.send_packets(make_request(1000))
        tenant.lan.send_packets(make_request(2000))
        reply = tenant.wan.receive_packet().payload
        reply.src, reply.dst, reply.sport, reply.dport = reply.dst, reply.src, 7000, 2000
        tenant.wan.send_packets(reply)
        tenant.lan.receive_frame()
        primary = tenant.get_vswitch()["primary"]
        assert "is safe to stop" in run_zinnia(cluster, "drain", primary)
        cluster.start_switch(primary, cluster.kill_switch(primary))
        run_zinnia(cluster, "uncordon", primary)
        assert tenant.get_drop_count("policy") == round_count
        assert sum_metric(cluster, f"zinnia_drops_total{{{labels}.*}}") == round_count
        assert sum_metric(cluster, f'zinnia_packets_total{{{labels}.*"in"}}') == 3 * round_count


def test_statistics_have_the_flows_throughout_moves(create_slice):
    tenant = create_slice(FIREWALL)
    tenant.lan.send_packets(make_request(1000))
    tenant.wan.receive_frame()

    def read_flow_counts():
        flow_counts = set()
        while not moves.done():
            if statistics := tenant.get_statistics()["endpoints"][0].get("statistics"):
                flow_counts.add(statistics["entry_count"])
        return flow_counts

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        moves = pool.submit(lambda: [tenant.move_vswitch() for _ in range(30)])
        readers = [pool.submit(read_flow_counts) for _ in range(3)]
        moves.result()
        assert set().union(*(reader.result() for reader in readers)) == {"1"}


def test_the_rate_of_a_gateway_includes_its_egress(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    batch = [make_request(1000)] * 20

    def has_similar_rates():
        tenant.lan.send_packets(*batch)
        tenant.wan.expect_packets(*batch)
        rates = {view["name"]: view["packets_per_s"] for view in cluster.get_switches()}
        return 0 < rates["gw1"] / 1.5 < rates["gw2"] < rates["gw1"] * 1.5

    wait_until(has_similar_rates, "the same rate at the ingress and the egress gateway")
