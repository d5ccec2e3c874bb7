"""Attachments move and fail over between gateways behind a router, by FRR's BGP."""

import os
import pwd

import floating_test_base
import namespace_lab as lab
from namespace_test_base import run_tests

CONFIG_WITHOUT_PREPEND = """
route-map floating permit 10
 match interface zinnia0
router bgp {number}
 no bgp ebgp-requires-policy
 neighbor {router} remote-as external
 address-family ipv4 unicast
  redistribute connected route-map floating
"""
# As in docs/gateways.md.
GATEWAY_CONFIG = """
route-map floating permit 5
 match interface zinnia0
 match metric 1
 set as-path prepend {number}
""" + CONFIG_WITHOUT_PREPEND
ROUTER_CONFIG = """
router bgp {number}
 no bgp ebgp-requires-policy
 neighbor {0} remote-as external
 neighbor {1} remote-as external
"""


class BgpTest(floating_test_base.FloatingTest):
    floating_interface = "zinnia0"
    floating_subnet = "172.31.0"

    def setUp(self):
        super().setUp()
        # FRR's user must be in the group frrvty. The mount is private to the sandbox.
        groups = self.directory / "group"
        groups.write_text(f"frrvty:x:{os.getegid()}:{pwd.getpwuid(os.geteuid()).pw_name}\n")
        lab.run_command(["mount", "-n", "--bind", str(groups), "/etc/group"])
        self.router = lab.Host("router", self.host_cpus)
        self.router.run_command("sysctl net.ipv4.ip_forward=1")

    def get_underlay_address(self, host):
        return f"172.16.{host.index}.2"

    def connect_underlay(self, host, router=None):
        (router or self.router).configure_network(f"""
            link add veth{host.index} up type veth peer name underlay netns {host.name}
            address add 172.16.{host.index}.1/24 dev veth{host.index}""")
        host.configure_network(f"""
            address add {self.get_underlay_address(host)}/24 dev underlay
            link set underlay up
            route add 172.16.0.0/12 via 172.16.{host.index}.1""")

    def add_router_filter(self, gateway):
        self.router.run_command(
            "nft", "add table ip filter; add chain ip filter forward { type filter hook forward "
            f"priority 0; oifname veth{gateway.index} udp dport 4789 drop; }}")

    def start_frr(self, host, config):
        directory = self.directory / f"{host.name}-frr"
        directory.mkdir()
        (directory / "zebra.conf").write_text(f"router-id 10.255.0.{host.index}\n")
        (directory / "bgpd.conf").write_text(config)
        for daemon in ("zebra", "bgpd"):
            self.start_process(
                host, f"{host.name}-{daemon}",
                f"taskset -c {','.join(map(str, os.sched_getaffinity(0)))} "
                f"/usr/lib/frr/{daemon} -u {pwd.getpwuid(os.geteuid()).pw_name} -g frrvty -P 0 "
                f"-f {directory}/{daemon}.conf -i {directory}/{daemon}.pid -z {directory}/zserv "
                f"--vty_socket {directory} --log stdout")
            lab.wait_until((directory / f"{daemon}.vty").exists, f"start of {daemon}")

    def start_gateway_frr(self, host, config):
        host.configure_network("link add zinnia0 arp off up type bridge")
        self.start_frr(host, config.format(number=65000 + host.index,
                                           router=f"172.16.{host.index}.1"))


class RoutedUnderlayTest(BgpTest):
    def test_moves_lose_nothing_and_connections_survive_takeovers(self):
        for host in self.gateways.values():
            self.connect_underlay(host)
            self.start_gateway_frr(host, GATEWAY_CONFIG)
        self.start_frr(self.router, ROUTER_CONFIG.format(
            *map(self.get_underlay_address, self.gateways.values()), number=65000))
        self.start_cluster()
        self.check_move_avoids_router_filter()
        self.check_moves_and_takeovers()

    def check_move_avoids_router_filter(self):
        client, _, _ = self.create_path("filtered", "vxlan", [{"meter": {}}])
        client.run_command("sh -c", "until ping -c 1 -W 1 192.0.2.11; do :; done")
        self.add_router_filter(self.gateways["gw2"])
        with self.assertRaisesRegex(RuntimeError, "the router of gateway gw2 returns no datagram"):
            self.cluster.run_cli("move", "filtered/lan", "--to", "gw2")
        self.router.run_command("nft flush ruleset")
        self.cluster.run_cli("delete", "slice", "filtered")
        self.cluster.run_cli("release", "filtered")


if __name__ == "__main__":
    run_tests()
