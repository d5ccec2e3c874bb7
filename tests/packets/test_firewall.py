"""The firewall on a running cluster, with packets that Scapy builds."""

from scapy.layers.inet import IP, UDP

FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}}


def test_replies_pass_after_a_move_and_a_failover(create_slice):
    tenant = create_slice(FIREWALL)
    request = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=7000) / b"request"
    reply = IP(src="192.0.2.1", dst="10.0.0.1") / UDP(sport=7000, dport=1000) / b"reply"
    with tenant.expect_drops("policy"):
        tenant.wan.send_packets(reply)
    tenant.lan.send_packets(request)
    tenant.wan.expect_packets(request)
    for relocate_vswitch in (tenant.move_vswitch, tenant.kill_primary):
        relocate_vswitch()
        tenant.wan.send_packets(reply)
        tenant.lan.expect_packets(reply)
    assert tenant.get_counters("firewall")["flow_count"] == len(tenant.get_flows()) == 1
