"""`zinnia trace` predicts what a slice does, and changes nothing."""

import base64

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP
from scapy.layers.l2 import Ether

from harness import ETHERNET, serialize_frame
from monitoring_support import FIREWALL, NAT, make_request, run_zinnia, run_zinnia_json


def trace_packet(tenant, attachment, packet):
    return run_zinnia_json(tenant.cluster, "trace", tenant.spec["name"], "--from", attachment,
                           "--hex", serialize_frame(packet).hex())


def get_deliveries(trace):
    return [(packet["peer"], base64.b64decode(packet["frame"])) for packet in trace["deliveries"]]


def read_state(tenant):
    statistics = tenant.get_statistics()
    for endpoint in statistics["endpoints"]:
        for name in ("replication_lag_bytes", "retransmitted_bytes"):
            del endpoint["statistics"][name]
    flows = [{**flow, "expires_in_s": 0} for flow in tenant.get_flows()]
    mappings = tenant.cluster.call_api("GET", f"{tenant.path}/mappings")["end_sequence"]
    return statistics, flows, mappings


def test_trace_reads_the_live_state_and_changes_none(create_slice):
    tenant = create_slice({"meter": {}}, FIREWALL, NAT)
    tenant.lan.send_packets(make_request(1000))
    translated = tenant.wan.receive_packet()
    tenant.move_vswitch()
    reply = IP(src="192.0.2.1", dst="203.0.113.1") / UDP(sport=7000, dport=translated.sport)
    state = read_state(tenant)

    trace = trace_packet(tenant, "lan", make_request(1000))
    assert get_deliveries(trace) == [("wan", bytes(translated))]
    assert {stage["flow_count_change"] for stage in trace["hops"][0]["stages"]} == {"0"}
    (hop,) = trace_packet(tenant, "lan", make_request(1001))["hops"]
    assert [(stage["function"], stage["flow_count_change"]) for stage in hop["stages"]] == [
        ("meter", "1"), ("firewall", "1"), ("nat", "1")]
    assert hop["stages"][1]["counter_changes"] == {"flows_created": "1", "rule:egress": "1"}
    stranger = IP(src="192.0.2.2", dst="203.0.113.1") / UDP(sport=7000, dport=translated.sport)
    trace = trace_packet(tenant, "wan", stranger)
    assert trace["deliveries"] == [] and trace["hops"][0]["stages"][-1]["function"] == "firewall"
    (reason,) = trace["drops"]
    ((attachment, predicted_reply),) = get_deliveries(trace_packet(tenant, "wan", reply))
    assert read_state(tenant) == state

    # The real packets do what the traces predicted, and no traced packet precedes them.
    tenant.wan.send_packets(reply)
    tenant.attachments[attachment].expect_packets(predicted_reply)
    tenant.lan.send_packets(make_request(1000) / b"last")
    assert tenant.wan.receive_frame().endswith(b"last")
    with tenant.expect_drops(reason):
        tenant.wan.send_packets(stranger)
    assert read_state(tenant) != state


def test_trace_applies_the_flow_limit(create_slice):
    tenant = create_slice(FIREWALL, limits={"flows": 2})
    for port in (1000, 1001):
        assert trace_packet(tenant, "lan", make_request(1002))["drops"] == {}
        tenant.lan.send_packets(make_request(port))
        tenant.wan.receive_frame()
    assert trace_packet(tenant, "lan", make_request(1002))["drops"] == {"table_full": "1"}
    assert trace_packet(tenant, "lan", make_request(1001))["drops"] == {}


def test_trace_predicts_the_backend(create_slice):
    service = {"protocol": "udp", "address": "192.0.2.1", "port": 7000,
               "backends": [{"address": f"10.0.1.{host}"} for host in range(1, 9)]}
    tenant = create_slice({"load_balancer": {"services": [service]}})
    for port in range(1000, 1010):
        ((_, predicted),) = get_deliveries(trace_packet(tenant, "wan", make_request(port)))
        tenant.wan.send_packets(make_request(port))
        tenant.lan.expect_packets(predicted)


def test_answer_from_a_later_vswitch_finds_the_traced_flow(cluster, create_slice):
    reject = {"firewall": {"rules": [{"action": "ACTION_REJECT"}]}}
    tenant = create_slice(
        vswitches=[{"name": "edge", "functions": [FIREWALL, NAT]},
                   {"name": "core", "functions": [reject]}],
        links=[{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "core.inside"},
               {"from": "core.outside", "to": "wan"}])
    syn = IP(src="10.0.0.1", dst="192.0.2.1") / TCP(sport=1000, dport=80, flags="S")
    trace = trace_packet(tenant, "lan", syn)
    assert [(hop["vswitch"], hop["input"]["port"]) for hop in trace["hops"]] == [
        ("edge", "inside"), ("core", "inside"), ("edge", "outside")]
    ((attachment, reset),) = get_deliveries(trace)
    tenant.lan.send_packets(syn)
    tenant.attachments[attachment].expect_packets(reset)
    text = run_zinnia(cluster, "trace", tenant.spec["name"], "--from", "lan",
                      "tcp", "10.0.0.1:1001", "192.0.2.1:80")
    assert "Delivered to lan: tcp 192.0.2.1:80 > 10.0.0.1:1001 flags RA" in text, text


@pytest.mark.parametrize(("arguments", "layer"), [
    (["udp", "10.0.0.1:1000", "192.0.2.1:53"], UDP),
    (["tcp", "[fd00::1]:1000", "[2001:db8::1]:80", "--vlan", 7], TCP),
    (["icmp", "10.0.0.1", "192.0.2.1"], ICMP)])
def test_built_packets_are_valid(cluster, create_slice, arguments, layer):
    tenant = create_slice(FIREWALL)
    trace = run_zinnia_json(cluster, "trace", tenant.spec["name"], "--from", "lan", *arguments)
    ((_, frame),) = get_deliveries(trace)
    packet = Ether(frame)
    del packet[layer].chksum
    assert bytes(packet) == frame


def test_bad_input_is_refused(cluster, create_slice):
    name = create_slice(FIREWALL).spec["name"]
    for arguments, exit_code, message in [
            (["lam", "icmp", "10.0.0.1", "10.0.0.2"], 3, "lan"),
            (["lan", "udp", "10.0.0.1", "10.0.0.2:1"], 2, "ADDRESS:PORT"),
            (["lan", "icmp", "10.0.0.1", "::1"], 2, "both"),
            (["lan", "--hex", "0g"], 2, "hexadecimal"),
            (["lan", "--hex", "00"], 2, "bytes, not 1")]:
        assert message in run_zinnia(cluster, "trace", name, "--from", *arguments,
                                     exit_code=exit_code)


def test_routed_attachments_apply_their_routes_and_mtu(cluster, create_slice):
    tenant = create_slice(FIREWALL, attachments=[
        {"name": "lan", "addresses": ["10.0.0.1/24"]},
        {"name": "wan", "addresses": ["192.0.2.1/24"], "mtu": 576}])

    def trace_packet(*arguments):
        trace = run_zinnia_json(cluster, "trace", tenant.spec["name"], "--from", "lan", *arguments)
        return [packet["peer"] for packet in trace["deliveries"]], trace["drops"]

    assert trace_packet("icmp", "10.0.0.2", "192.0.2.9") == (["wan"], {})
    assert trace_packet("icmp", "10.0.0.2", "198.51.100.1") == ([], {"no_route": "1"})
    assert trace_packet("icmp", "10.0.0.2", "10.0.0.1") == (["lan"], {})
    assert trace_packet("icmp", "10.0.0.2", "192.0.2.9", "--vlan", 5) == (
        [], {"not_for_gateway": "1"})
    frame = ETHERNET / IP(src="10.0.0.2", dst="192.0.2.9", flags="DF") / UDP() / bytes(600)
    assert trace_packet("--hex", bytes(frame).hex()) == (["lan"], {"too_big": "1"})
