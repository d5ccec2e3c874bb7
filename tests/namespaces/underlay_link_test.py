"""An underlay link's MTU, MAC address or firewall differs from what a VXLAN attachment had."""

import time

import namespace_lab as lab
import tenant_path_test
from namespace_test_base import run_tests
from tenant_traffic import TenantTraffic

FLOATING_ADDRESS = "172.16.0.100"
# For the default vxlan.mtu.
FULL_FRAME_SIZE = 1464
# Longer than the gratuitous ARP of a new address.
ANNOUNCEMENT_TIME_S = 5


class UnderlayLinkTest(tenant_path_test.TenantPathBase):
    def start_traffic(self, frame_size=FULL_FRAME_SIZE):
        self.create_slice(self.floating_port, function={"meter": {}})
        return TenantTraffic(self, FLOATING_ADDRESS, frame_size)

    def test_a_move_needs_the_mtu_that_the_source_has(self):
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.standby.configure_network("link set underlay mtu 1400")
            self.check_move_fails("gw2 has an MTU of 1400 .* need 1500")
            self.standby.configure_network("link set underlay mtu 1500")
            lab.run_command(f"ip link set veth{self.standby.index} mtu 1400".split())
            self.check_move_fails("path from gateway gw2 .* MTU")
        for gateway in self.gateways.values():
            gateway.configure_network("link set underlay mtu 1400")
        self.move_lan()

    def test_a_source_with_a_small_mtu_still_needs_that_mtu_on_the_targets_path(self):
        for gateway in self.gateways.values():
            gateway.configure_network("link set underlay mtu 1460")
        lab.run_command(f"ip link set veth{self.standby.index} mtu 1300".split())
        with self.start_traffic(1400).check_delivery("ingress", "egress"):
            self.check_move_fails("path from gateway gw2 .* MTU")

    def add_vxlan_filter(self, hook):
        self.standby.run_command(
            "nft", f"add table ip filter; add chain ip filter {hook} "
            f"{{ type filter hook {hook} priority 0; udp dport 4789 counter drop; }}")

    def test_a_move_aborts_if_the_targets_firewall_drops_egress(self):
        self.add_vxlan_filter("output")
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.check_move_fails("firewall of gateway gw2")
            self.standby.run_command("nft flush ruleset")
            self.move_lan()

    def test_a_move_aborts_if_the_targets_firewall_drops_ingress(self):
        self.add_vxlan_filter("input")
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.check_move_fails("firewall of gateway gw2")
            self.standby.run_command("nft flush ruleset")
            self.move_lan()

    def add_input_allowlist(self, gateway, condition):
        gateway.run_command(
            "nft", "flush ruleset; add table ip filter; add chain ip filter input "
            "{ type filter hook input priority 0; iif lo accept; ct state established accept; "
            "ct state invalid drop; fib daddr type != local drop; "
            f"{condition} udp dport 4789 accept; udp dport 4789 drop; }}")

    def test_a_stateful_firewall_must_allow_the_remote_endpoint_on_its_interface(self):
        self.tenant.run_command(
            "nft", "add table netdev capture; add chain netdev capture ingress { type filter hook "
            f"ingress device underlay priority 0; ip saddr {self.tenant_address} counter; }}")
        self.add_input_allowlist(self.standby, "ip saddr 192.0.2.1")
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.check_move_fails("firewall of gateway gw2")
            self.add_input_allowlist(self.standby, f"iif underlay ip saddr {self.tenant_address} "
                                                   f"ip daddr {FLOATING_ADDRESS}")
            self.move_lan()
        self.assertIn("packets 0 ", self.tenant.run_command("nft list ruleset"),
                      "a probe has left its gateway")
        for name in self.gateways:
            self.assertNotIn("vxlan_malformed",
                             self.cluster.run_cli("get", "switch", name)["drops"])

    def test_a_move_commits_if_both_firewalls_drop_only_the_probe(self):
        for gateway in self.gateways.values():
            self.add_input_allowlist(gateway, "ip ttl > 0")
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.move_lan()

    def test_a_new_mac_address_is_announced(self):
        traffic = self.start_traffic()
        # Only gratuitous ARP then changes the tenant's neighbor entry.
        self.tenant.run_command("sysctl net.ipv4.neigh.underlay.delay_first_probe_time=1000")
        with traffic.check_delivery("ingress"):
            time.sleep(ANNOUNCEMENT_TIME_S)
        self.gateways["gw1"].configure_network("link set underlay address 02:00:00:00:77:01")
        lab.wait_until(lambda: "02:00:00:00:77:01" in self.tenant.run_command(
            f"ip neighbor show {FLOATING_ADDRESS}"), "announcement")
        with traffic.check_delivery("ingress"):
            self.assertEqual(self.get_lan()["gateway"], "gw1")

    def test_a_router_with_a_smaller_mtu_fragments_egress(self):
        router, self.tenant = self.tenant, lab.Host("tenant", self.host_cpus)
        router.run_command("sysctl net.ipv4.ip_forward=1")
        router.configure_network(f"""
            link add narrow mtu 1400 up type veth peer name underlay netns {self.tenant.name}
            address add 172.17.0.1/24 dev narrow""")
        self.tenant.configure_network("""
            address add 172.17.0.2/24 dev underlay
            link set underlay mtu 1400 up
            route add 172.16.0.0/24 via 172.17.0.1""")
        for gateway in self.gateways.values():
            gateway.configure_network(f"route add 172.17.0.0/24 via {self.tenant_address}")
        self.floating_port["vxlan"]["remote"] = "172.17.0.2"
        with self.start_traffic().check_delivery("ingress", "egress"):
            self.move_lan()


if __name__ == "__main__":
    run_tests()
