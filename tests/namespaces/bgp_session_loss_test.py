"""A gateway without its BGP session gives up a floating address only if packets are lost."""

import re
import socket
import sys
import time

import floating_order_test
import namespace_lab as lab
from namespace_test_base import run_tests
from tenant_traffic import TenantTraffic

# More than twice the time after which a gateway reports a fault of its underlay.
OBSERVATION_TIME_S = 4
# Sends 20 frames per second for 2 minutes. The arguments are the destination and the VNI.
INGRESS_SENDER = """
import socket, sys, time
header = bytes.fromhex(f"08000000{int(sys.argv[2]):06x}00" "020000000001" "020000000002" "88b5")
sender = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(2400):
    sender.sendto(header + bytes(50), (sys.argv[1], 4789))
    time.sleep(0.05)
"""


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
        for ignores_echo in (1, 0):
            self.tenant.run_command(f"sysctl net.ipv4.icmp_echo_ignore_all={ignores_echo}")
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
    def add_echo_filter(self):
        self.tenant.run_command(
            "nft", "add table ip filter; add chain ip filter input { type filter hook input "
            f"priority 0; ip saddr {floating_order_test.FLOATING_ADDRESS} "
            "icmp type echo-request counter drop; }")

    def stop_bgp_session(self):
        # A stall of gw1 on a loaded machine must not cause a takeover.
        self.cluster.run_cli("cordon", "gw2")
        # gw1 must have noticed its session.
        time.sleep(OBSERVATION_TIME_S / 2)
        self.processes["gw1-bgp"].kill()


class PermanentEchoFilterTest(EchoFilterBase):
    def create_slice(self, *arguments, **options):
        self.add_echo_filter()
        super().create_slice(*arguments, **options)

    def test_an_address_that_never_had_an_echo_reply_reports_no_fault(self):
        self.stop_bgp_session()
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn("lost its BGP session", self.get_lan()["detail"])
        self.assertEqual(self.get_lan()["gateway"], "gw1")


class AnsweredAddressTest(EchoFilterBase):
    def setUp(self):
        super().setUp()
        lab.wait_until(lambda: re.search(
            r"IcmpOutEchoReps +[1-9]", self.tenant.run_command("nstat -asz")), "echo reply")

    def test_a_standby_takes_over_an_address_that_has_never_moved(self):
        self.stop_bgp_session()
        self.set_route("gw2")
        self.cluster.run_cli("uncordon", "gw2")
        lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "takeover")

    def test_echo_replies_have_a_valid_checksum(self):
        def read_counters():
            return re.findall(r"Icmp(InEchoReps|InCsumErrors) +[1-9]",
                              self.gateways["gw1"].run_command("nstat -asz"))

        lab.wait_until(read_counters, "echo reply at gw1")
        self.assertEqual(read_counters(), ["InEchoReps"])

    def test_a_filter_that_ingress_has_followed_is_no_lost_route(self):
        self.cluster.run_cli("cordon", "gw2")
        self.add_echo_filter()
        self.start_command("sender", [
            *self.tenant.prefix, sys.executable, "-c", INGRESS_SENDER,
            floating_order_test.FLOATING_ADDRESS, str(self.floating_port["vxlan"]["vni"])])
        # A verification has 8 requests. Further ones show that gw1 awaits a first reply again.
        lab.wait_until(lambda: re.search(
            r"packets \d\d", self.tenant.run_command("nft list ruleset")), "10 filtered requests")
        self.processes["sender"].kill()
        self.processes["gw1-bgp"].kill()
        time.sleep(OBSERVATION_TIME_S)
        self.assertNotIn("lost its BGP session", self.get_lan()["detail"])
        self.assertEqual(self.get_lan()["gateway"], "gw1")

    def test_a_filter_added_after_the_last_ingress_loses_nothing_in_a_graceful_restart(self):
        traffic = TenantTraffic(self, floating_order_test.FLOATING_ADDRESS)
        self.processes["gw1-bgp"].kill()
        self.add_echo_filter()
        # The router keeps its route to gw1, although gw2 announces the address.
        lab.wait_until(lambda: self.has_address("gw2", floating_order_test.FLOATING_ADDRESS),
                       "suspicion of gw1's route")
        with traffic.check_delivery("ingress", "egress"):
            time.sleep(OBSERVATION_TIME_S)
        lab.wait_until(lambda: self.get_lan()["ready"], "end of the suspicion")
        self.assertEqual(self.get_lan()["gateway"], "gw1")
        # The stale route expires, and only the tenant's frames can prove that of gw2.
        self.set_route("gw2")
        with traffic.send_frames("ingress"):
            lab.wait_until(lambda: self.get_lan()["gateway"] == "gw2", "move")
        with traffic.check_delivery("ingress", "egress"):
            lab.wait_until(lambda: self.get_lan()["ready"], "ready attachment")


if __name__ == "__main__":
    run_tests()
