"""The steps of a floating move in a routed underlay, whose route the test sets itself."""

import concurrent.futures
import re
import sys

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests
from tenant_traffic import TenantTraffic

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

    def read_announcement(self):
        return self.gateways["gw1"].run_command("ip address show zinnia0")

    def move_with_route(self, *options):
        """The route follows the source's metric, as with the route-map of docs/gateways.md."""
        with concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.move_lan, *options)
            lab.wait_until(lambda: move.done() or "metric 1" in self.read_announcement(), "metric")
            self.set_route("gw2")
            move.result()


class RoutedMoveTest(RoutedUnderlayBase):
    def test_a_silent_tenant_moves_only_if_the_route_follows(self):
        self.check_move_fails("the underlay does not send to gateway gw2")
        self.move_with_route()

    def test_a_move_whose_route_does_not_follow_aborts_without_loss(self):
        traffic = TenantTraffic(self, FLOATING_ADDRESS)
        with traffic.check_delivery("ingress"), concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.check_move_fails, "the underlay does not send to gateway gw2")
            lab.wait_until(lambda: move.done() or FLOATING_ADDRESS not in self.read_announcement(),
                           "withdrawal or end of the move")
            if not move.done():
                self.tenant.configure_network(f"route replace {FLOATING_ADDRESS} via 172.16.0.250")
            move.result()
            self.set_route("gw1")

    def test_the_target_keeps_its_route_while_nothing_shows_where_the_underlay_sends(self):
        traffic = TenantTraffic(self, FLOATING_ADDRESS)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.move_lan)
            lab.wait_until(lambda: move.done() or self.has_address("gw2", FLOATING_ADDRESS),
                           "announcement")
            self.tenant.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1")
            self.set_route("gw2")
            lab.wait_until(lambda: move.done() or "is unknown" in self.get_lan()["detail"],
                           "timeout of the proof")
            with traffic.check_delivery("ingress"):
                move.result()
        self.assertEqual(traffic.received["ingress"][:20], list(range(20)))

    def test_a_silent_tenant_that_answers_no_ping_moves_only_with_an_option(self):
        self.tenant.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1")
        self.check_move_fails("answers no ping.*--allow-unverified")
        self.move_lan("--allow-unverified")
        self.cluster.run_cli("drain", "gw2", "--allow-unverified")
        self.assertEqual(self.get_lan()["gateway"], "gw1")

    def test_the_frames_of_a_tenant_that_answers_no_ping_prove_only_the_route(self):
        self.tenant.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1")
        with TenantTraffic(self, FLOATING_ADDRESS).check_delivery("ingress", "egress"):
            self.check_move_fails("answers no ping")
            self.move_with_route("--allow-unverified")

    def test_a_silent_tenant_moves_to_a_gateway_whose_firewall_drops_icmp(self):
        self.check_move_with_filter("ip protocol icmp")

    def test_a_silent_tenant_moves_if_the_firewall_drops_icmp_to_the_floating_address(self):
        self.check_move_with_filter(f"ip protocol icmp ip daddr {FLOATING_ADDRESS}")

    def check_move_with_filter(self, condition):
        self.standby.run_command("nft", "add table ip filter; add chain ip filter input "
                                 f"{{ type filter hook input priority 0; {condition} drop; }}")
        self.move_with_route()

    def test_a_strict_reverse_path_filter_aborts_a_move_without_loss(self):
        traffic = TenantTraffic(self, FLOATING_ADDRESS)
        self.tenant.run_command("sysctl net.ipv4.conf.all.rp_filter=1 "
                                "net.ipv4.conf.underlay.rp_filter=1")
        self.tenant.configure_network(f"""
            link add uplink up type veth peer name uplink netns {self.standby.name}
            address add 172.17.0.1/24 dev uplink""")
        self.standby.configure_network(f"""
            address add 172.17.0.2/24 dev uplink
            link set uplink up
            route add {self.tenant_address} via 172.17.0.1""")
        with traffic.check_delivery("egress"), concurrent.futures.ThreadPoolExecutor() as pool:
            move = pool.submit(self.check_move_fails, "gw2 .* strict reverse-path filter")
            lab.wait_until(lambda: move.done() or self.has_address("gw2", FLOATING_ADDRESS),
                           "announcement or end of the move")
            if not move.done():
                self.tenant.configure_network(f"route replace {FLOATING_ADDRESS} via 172.17.0.2")
        move.result()
        self.tenant.run_command("sysctl net.ipv4.conf.all.rp_filter=2")
        with traffic.check_delivery("egress"):
            self.move_with_route()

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
