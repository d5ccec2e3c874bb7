"""The steps of a floating move in a routed underlay, whose route the test sets itself."""

import concurrent.futures
import re
import socket
import sys

import namespace_lab as lab
import tenant_path_test
import vni_release_test
from namespace_test_base import run_tests

FLOATING_ADDRESS = "172.31.0.100"
# A gateway takes this connection for a BGP session.
BGP_CONNECTION = """
import signal, socket
listener = socket.create_server(("127.0.0.1", 179))
client = socket.create_connection(("127.0.0.1", 179))
signal.pause()
"""


class RoutedUnderlayBase(tenant_path_test.TenantPathBase):
    def setUp(self):
        super().setUp()
        for name, host in self.gateways.items():
            self.start_command(f"{name}-bgp", [*host.prefix, sys.executable, "-c", BGP_CONNECTION])
            lab.wait_until(lambda: host.run_command("ss -Htn dport = 179"), "BGP connection")
            host.configure_network("link add zinnia0 arp off up type bridge")
        self.set_route("gw1")
        self.create_slice({"vxlan": {**self.floating_port["vxlan"], "listen": FLOATING_ADDRESS,
                                     "floating_interface": "zinnia0"}}, function={"meter": {}})

    def set_route(self, gateway_name):
        next_hop = self.get_underlay_address(self.gateways[gateway_name])
        self.tenant.configure_network(f"route replace {FLOATING_ADDRESS} via {next_hop}")


class RoutedMoveTest(RoutedUnderlayBase):
    def test_a_silent_tenant_moves_only_if_the_route_follows(self):
        self.check_move_fails("the underlay does not send to gateway gw2")
        self.set_route("gw2")
        self.move_lan()

    def test_a_silent_tenant_moves_to_a_gateway_whose_firewall_drops_icmp(self):
        self.check_move_with_filter("ip protocol icmp")

    def test_a_silent_tenant_moves_if_the_firewall_drops_icmp_to_the_floating_address(self):
        self.check_move_with_filter(f"ip protocol icmp ip daddr {FLOATING_ADDRESS}")

    def check_move_with_filter(self, condition):
        self.standby.run_command("nft", "add table ip filter; add chain ip filter input "
                                 f"{{ type filter hook input priority 0; {condition} drop; }}")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.move_lan)
            lab.wait_until(lambda: move.done() or not self.has_address("gw1", FLOATING_ADDRESS),
                           "withdrawal")
            self.set_route("gw2")
            move.result()

    def test_known_bug_gw_59_a_strict_reverse_path_filter_drops_egress_during_a_move(self):
        self.start_process(self.tenant, "receiver", sys.executable, "-c", vni_release_test.RECEIVER)
        self.tenant.wait_for_listener(4789)
        self.tenant.run_command("sysctl net.ipv4.conf.all.rp_filter=1 "
                                "net.ipv4.conf.underlay.rp_filter=1")
        self.tenant.configure_network(f"""
            link add uplink up type veth peer name uplink netns {self.standby.name}
            address add 172.17.0.1/24 dev uplink""")
        self.standby.configure_network(f"""
            address add 172.17.0.2/24 dev uplink
            link set uplink up
            route add {self.tenant_address} via 172.17.0.1""")
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect("/run/acme-wan-gw1")
        # The start record.
        client.recv(16, socket.MSG_WAITALL)
        header = bytes.fromhex("00000040" "020000000001" "020000000002" "88b5")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.move_lan)
            lab.wait_until(lambda: self.has_address("gw2", FLOATING_ADDRESS), "announcement")
            self.tenant.configure_network(f"route replace {FLOATING_ADDRESS} via 172.17.0.2")
            client.sendall(header + b"during".ljust(50))
            move.result()
        client.sendall(header + b"after".ljust(50))
        log_path = self.directory / "receiver.log"
        lab.wait_until(lambda: "after" in log_path.read_text(), "egress of gw2")
        if "during" in log_path.read_text():
            self.skipTest("GW-59 did not show: the frame may have followed the handoff")
        self.assertRegex(self.tenant.run_command("nstat -asz TcpExtIPReversePathFilter"),
                         r"TcpExtIPReversePathFilter +[1-9]")

    def test_the_source_raises_its_metric_only_after_the_target_has_announced_the_address(self):
        self.set_route("gw2")
        # One socket receives the events of both gateways' namespaces, in order.
        self.start_command("monitor", ["ip", "-oneline", "monitor", "address", "all-nsid"])

        def list_announcements():
            """Returns the namespace and the metric of each."""
            return re.findall(
                rf"nsid (\d+)\]\d.* inet {FLOATING_ADDRESS}/32 (metric 1)? ?scope link dynamic",
                (self.directory / "monitor.log").read_text())

        lab.wait_until(list_announcements, "renewal")
        self.move_lan()
        lab.wait_until(lambda: len(set(list_announcements())) == 3, "announcements")
        source, target, yielding_source = dict.fromkeys(list_announcements())
        self.assertNotEqual(target[0], source[0])
        self.assertEqual(yielding_source, (source[0], "metric 1"))


if __name__ == "__main__":
    run_tests()
