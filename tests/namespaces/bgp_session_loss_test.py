"""A gateway without its BGP session gives up a floating address only if packets are lost."""

import re
import signal
import socket
import time

import floating_order_test
import namespace_lab as lab
from namespace_test_base import run_tests
from tenant_traffic import TenantTraffic

# More than twice the time after which a gateway reports a fault of its underlay.
OBSERVATION_TIME_S = 4


class SessionLossTest(floating_order_test.RoutedUnderlayBase):
    def setUp(self):
        super().setUp()
        # The target of a move has noticed its session.
        self.set_route("gw2")
        self.move_lan()
        self.wait_for_standbys(["gw1"])
        self.processes["gw2-bgp"].kill()

    def has_taken_over(self):
        return self.get_lan()["gateway"] == "gw1"

    def test_a_graceful_restart_causes_no_takeover_until_the_route_is_removed(self):
        # A stall of gw2 on a loaded machine must not cause the takeover.
        self.cluster.run_cli("cordon", "gw1")
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn("lost its BGP session", self.get_lan()["detail"])
        self.assertFalse(self.has_taken_over())
        self.cluster.run_cli("uncordon", "gw1")
        self.set_route("gw1")
        lab.wait_until(self.has_taken_over, "takeover")

    def test_a_restart_in_place_keeps_the_loss_of_the_session(self):
        lab.restart_gateway(self.processes["gw2"].pid, self.directory / "gw2.log")
        self.set_route("gw1")
        lab.wait_until(self.has_taken_over, "takeover")

    def test_a_standby_takes_over_if_the_next_hop_is_unreachable(self):
        self.set_standby_connected(False)
        lab.wait_until(self.has_taken_over, "takeover")

    def test_a_standby_takes_over_if_the_firewall_drops_egress(self):
        self.gateways["gw2"].run_command(
            "nft", "add table ip filter; add chain ip filter output "
            "{ type filter hook output priority 0; oifname underlay drop; }")
        client = self.enterContext(socket.socket(socket.AF_UNIX))
        client.connect("/run/acme-wan-gw1")
        record = bytes.fromhex("00000040" "020000000001" "020000000002" "88b5") + bytes(50)
        lab.wait_until(lambda: client.sendall(record) or self.has_taken_over(), "takeover")


class EchoFilterBase(floating_order_test.RoutedUnderlayBase):
    def add_input_filter(self, condition):
        self.tenant.run_command("nft", "add table ip filter; add chain ip filter input "
                                f"{{ type filter hook input priority 0; {condition} drop; }}")

    def add_probe_filter(self, source=floating_order_test.FLOATING_ADDRESS):
        """The remote endpoint accepts only VXLAN from `source`."""
        self.add_input_filter(f"udp dport 4789 accept; ip saddr {source}")

    def stop_bgp_session(self):
        # gw1 must have noticed its session.
        time.sleep(OBSERVATION_TIME_S / 2)
        self.processes["gw1-bgp"].kill()

    def check_no_move_starts(self, traffic):
        with traffic.check_delivery("egress"):
            time.sleep(OBSERVATION_TIME_S)
        self.assertEqual(self.cluster.run_cli("get", "moves")["moves"], [])

    def check_repair_of_lost_route(self, traffic):
        # The stale route expires, and only the tenant's frames can prove that of gw2.
        self.set_route("gw2")
        with traffic.send_frames("ingress"):
            lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "move")
        with traffic.check_delivery("ingress", "egress"):
            lab.wait_until(lambda: self.get_lan()["ready"], "ready attachment")

    def check_unknown_route(self):
        traffic = TenantTraffic(self, floating_order_test.FLOATING_ADDRESS)
        lab.wait_until(lambda: self.get_lan()["detail"], "report of the silence")
        self.check_no_move_starts(traffic)
        self.assertIn("the route to vxlan.listen is unknown", self.get_lan()["detail"])
        self.assertEqual(self.get_lan()["health"], "HEALTH_DEGRADED")
        with traffic.check_delivery("ingress", "egress"):
            lab.wait_until(lambda: self.get_lan()["ready"], "proof of the route")


class PermanentFilterTest(EchoFilterBase):
    def create_slice(self, *arguments, **options):
        self.add_probe_filter()
        super().create_slice(*arguments, **options)

    def test_an_address_that_never_had_a_reply_moves_only_on_request(self):
        self.stop_bgp_session()
        self.check_unknown_route()
        self.set_route("gw2")
        self.move_lan("--allow-unverified")


class PermanentEchoFilterTest(EchoFilterBase):
    def create_slice(self, *arguments, **options):
        self.tenant.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1 net.ipv4.icmp_ratelimit=0")
        super().create_slice(*arguments, **options)

    def test_an_address_that_never_had_an_echo_reply_moves_only_when_its_route_is_lost(self):
        traffic = TenantTraffic(self, floating_order_test.FLOATING_ADDRESS)
        self.stop_bgp_session()
        self.check_no_move_starts(traffic)
        self.assertEqual(self.get_lan()["detail"], "")
        self.check_repair_of_lost_route(traffic)


class AnsweredAddressTest(EchoFilterBase):
    def test_a_standby_takes_over_an_address_that_has_never_moved(self):
        self.stop_bgp_session()
        self.set_route("gw2")
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "takeover")

    def test_a_lost_route_is_repaired_without_a_controller(self):
        address = floating_order_test.FLOATING_ADDRESS
        traffic = TenantTraffic(self, address)
        self.stop_bgp_session()
        self.processes["c1"].send_signal(signal.SIGSTOP)
        self.set_route("gw2")
        with traffic.send_frames("ingress"):
            lab.wait_until(lambda: traffic.received["ingress"], "ingress through gw2")
        with traffic.check_delivery("ingress", "egress"):
            self.processes["c1"].send_signal(signal.SIGCONT)
            lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "report of the takeover")

    def test_a_lost_route_is_repaired_by_a_standby_with_a_smaller_mtu(self):
        self.standby.configure_network("link set underlay mtu 1400")
        self.stop_bgp_session()
        self.tenant.configure_network(
            f"route replace blackhole {floating_order_test.FLOATING_ADDRESS}")
        lab.wait_until(lambda: self.has_address("gw2", floating_order_test.FLOATING_ADDRESS),
                       "announcement of gw2")
        self.set_route("gw2")
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "move")

    def test_the_route_is_unknown_if_the_replies_to_every_address_stop(self):
        self.stop_bgp_session()
        self.add_probe_filter("0.0.0.0/0")
        self.check_unknown_route()

    def test_the_route_is_unknown_if_only_the_pings_of_the_floating_address_are_dropped(self):
        self.stop_bgp_session()
        self.tenant.run_command("sysctl net.ipv4.icmp_ratelimit=0")
        self.add_input_filter(
            f"ip saddr {floating_order_test.FLOATING_ADDRESS} icmp type echo-request")
        self.check_unknown_route()

    def test_echo_replies_have_a_valid_checksum(self):
        def read_counters():
            return re.findall(r"Icmp(InEchoReps|InCsumErrors) +[1-9]",
                              self.gateways["gw1"].run_command("nstat -asz"))

        self.stop_bgp_session()
        lab.wait_until(read_counters, "echo reply at gw1")
        self.assertEqual(read_counters(), ["InEchoReps"])

    def test_a_filter_added_after_the_last_ingress_loses_nothing_in_a_graceful_restart(self):
        address = floating_order_test.FLOATING_ADDRESS
        traffic = TenantTraffic(self, address)
        self.stop_bgp_session()
        self.add_probe_filter()

        def read_announcement():
            return self.standby.run_command("ip address show zinnia0")

        lab.wait_until(lambda: address in read_announcement(), "suspicion of gw1's route")
        with traffic.check_delivery("ingress", "egress"):
            # A router that followed gw2 would drop the egress of gw1 in a reverse-path filter.
            self.assertIn("metric 1", read_announcement())
            time.sleep(OBSERVATION_TIME_S / 2)
            self.assertNotIn("metric 1", self.read_announcement())
            lab.wait_until(lambda: "stopped: the underlay does not send to gateway gw2" in
                           (self.directory / "c1.log").read_text(), "abort of the move")
            lab.wait_until(lambda: self.get_lan()["ready"], "end of the suspicion")
        self.assertEqual(self.get_lan()["gateway"], "gw1")
        self.check_repair_of_lost_route(traffic)


class FilteredTenantBehindRouterTest(EchoFilterBase):
    def create_slice(self, port, **options):
        """`self.tenant` becomes the router."""
        endpoint = lab.Host("tenant", self.host_cpus)
        self.tenant.run_command("sysctl net.ipv4.ip_forward=1 net.ipv4.icmp_ratelimit=0")
        self.tenant.configure_network(f"""
            link add downlink up type veth peer name underlay netns {endpoint.name}
            address add 172.17.0.1/24 dev downlink""")
        endpoint.run_command("sysctl net.ipv4.icmp_echo_ignore_all=1")
        endpoint.configure_network("address add 172.17.0.2/24 dev underlay\nlink set underlay up")
        for gateway in self.gateways.values():
            gateway.configure_network(f"route add 172.17.0.0/24 via {self.tenant_address}")
        super().create_slice({"vxlan": {**port["vxlan"], "remote": "172.17.0.2"}}, **options)

    def test_a_route_is_suspected_only_once_the_first_router_has_lost_it(self):
        self.stop_bgp_session()
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn("lost its BGP session", self.get_lan()["detail"])
        self.assertEqual(self.cluster.run_cli("get", "moves")["moves"], [])
        self.set_route("gw2")
        lab.wait_until(lambda: self.has_address("gw2", floating_order_test.FLOATING_ADDRESS),
                       "announcement of gw2")


if __name__ == "__main__":
    run_tests()
