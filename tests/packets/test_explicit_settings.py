"""An explicit zero or empty string in a function's settings applies literally or is refused."""

import pytest
from scapy.layers.inet import UDP

from harness import wait_until
from nat_support import HOST, ONE_PORT, open_udp_flow
from routing_support import make_ip, make_routed_spec


def make_rule(**settings):
    return {"firewall": {"rules": [{"action": "ACTION_ALLOW", **settings}]}}


def make_nat(**settings):
    return {"nat": {**ONE_PORT, **settings}}


def make_service(**settings):
    return {"load_balancer": {"services": [
        {"protocol": "udp", "address": "192.0.2.1", "port": 80, **settings}]}}


@pytest.mark.parametrize("field, function", [
    ("from", make_rule(**{"from": ""})),
    ("protocol", make_rule(protocol="")),
    ("udp_s", {"firewall": {"timeouts": {"udp_s": 0}}}),
    ("idle_timeout_s", {"meter": {"idle_timeout_s": 0}}),
    ("ports", make_nat(ports="")),
    ("icmp_s", make_nat(timeouts={"icmp_s": 0})),
    ("destination", make_nat(exemptions=[{"destination": "", "ports": "53"}])),
    ("ports", make_nat(exemptions=[{"destination": "192.0.2.0/24", "ports": ""}])),
    *((field, make_nat(**{field: 0}))
      for field in ("ports_per_subscriber", "sessions_per_subscriber", "log_records")),
    *((field, {"policer": {"from_inside": {"packets_per_s": 9, "bits_per_s": 9, field: 0}}})
      for field in ("packets_per_s", "bits_per_s", "burst_packets", "burst_bytes")),
    ("mtu", {"router": {"ports": [{"name": "inside", "mtu": 0}, {"name": "outside"}]}}),
    ("backend_port", {"load_balancer": {"backend_port": ""}}),
    ("udp_s", {"load_balancer": {"timeouts": {"udp_s": 0}}}),
    ("protocol", make_service(health_check={"protocol": ""})),
    *((field, make_service(backends=[{"address": HOST, field: 0}]))
      for field in ("port", "weight")),
    *((field, make_service(health_check={field: 0}))
      for field in ("port", "interval_s", "rise", "fall"))])
def test_a_value_without_a_literal_meaning_is_refused(create_slice, field, function):
    with pytest.raises(RuntimeError, match=rf"(?s)400.*functions\[0\]\S*\.{field}: "):
        create_slice(function)


def test_a_drain_timeout_of_zero_ends_flows_at_once(create_slice):
    backends = [{"address": "10.0.0.1"}]
    tenant = create_slice(make_service(backends=backends, drain_timeout_s=0))

    def find_backend():
        tenant.wan.send_packets(make_ip("198.51.100.1", "192.0.2.1") / UDP(sport=1000, dport=80))
        return tenant.lan.receive_packet()[1].dst

    assert find_backend() == "10.0.0.1"
    backends[:] = [{"address": "10.0.0.1", "drain": True}, {"address": "10.0.0.2"}]
    tenant.apply_spec()
    wait_until(lambda: find_backend() == "10.0.0.2", "the flow on the other backend")


@pytest.mark.parametrize("settings", [{"timeouts": {"udp_s": 0.1, "port_hold_s": 0}},
                                      {"timeouts": {"udp_s": 0.1}, "max_held_ports": 0}])
def test_zero_disables_the_port_hold(create_slice, settings):
    tenant = create_slice(make_nat(**settings))
    assert open_udp_flow(tenant, HOST, 1000) == 5000
    wait_until(lambda: not any(map(tenant.get_counters("nat").__getitem__,
                                   ("flow_count", "held_ports"))), "a free port")
    assert open_udp_flow(tenant, "10.0.0.2", 1000) == 5000


def test_an_icmp_error_rate_of_zero_sends_no_errors(create_slice):
    spec = make_routed_spec(2)
    spec["vswitches"][0]["functions"][0]["router"]["icmp_errors_per_s"] = 0
    tenant = create_slice(**spec)
    with tenant.expect_drops("no_route"):
        tenant.site1.send_packets(make_ip("10.1.0.1", "10.9.0.1") / UDP())
    assert tenant.get_counters("router")["icmp_errors_suppressed"] == 1
