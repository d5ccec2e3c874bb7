"""A gateway holds no flow state, so its restart costs only the attachment's connection."""

from scapy.layers.inet import IP, UDP

from harness import Attachment, wait_until

FIREWALL = {"firewall": {"rules": [{"action": "ACTION_ALLOW", "from": "inside"}]}}


def test_flows_survive_the_restart_of_each_gateway(cluster, create_slice):
    tenant = create_slice(FIREWALL)
    request = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=7000)
    reply = IP(src="192.0.2.1", dst="10.0.0.1") / UDP(sport=7000, dport=1000)
    tenant.lan.send_packets(request)
    tenant.wan.expect_packets(request)
    for attachment in tenant.spec["attachments"]:
        gateway, name = attachment["gateway"], attachment["name"]
        tenant.attachments[name].close_socket()
        arguments = cluster.kill_switch(gateway)
        wait_until(lambda: tenant.get_view()["health"] != "HEALTH_PROTECTED", "a lost gateway")
        cluster.start_switch(gateway, arguments)
        tenant.wait_until_protected()
        tenant.attachments[name] = Attachment(tenant.get_socket_path(attachment))
        # A packet from the attachment shows that the gateway has accepted the new connection.
        exchanges = [(tenant.lan, tenant.wan, request / name),
                     (tenant.wan, tenant.lan, reply / name)]
        for sender, receiver, packet in exchanges if name == "lan" else reversed(exchanges):
            sender.send_packets(packet)
            receiver.expect_packets(packet)
        assert tenant.get_counters("firewall")["flow_count"] == 1
