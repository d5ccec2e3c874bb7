"""A floating address moves between gateways that are behind different leaf routers."""

import os
import re
import signal

import floating_route_test
import namespace_lab as lab
from namespace_test_base import FIREWALL, run_tests

# Each ping process sends up to 500 packets/s.
PING_NAMES = [f"ping{index}" for index in range(4)]


class LeafSpineBase(floating_route_test.BgpTest):
    def connect_through_leaf(self, gateway, gateway_config):
        leaf = lab.Host("router", self.host_cpus)
        leaf.run_command("sysctl net.ipv4.ip_forward=1")
        self.connect_underlay(leaf)
        self.connect_underlay(gateway, leaf)
        # A leaf without a BGP route must drop the packet, so that it does not count as a loop.
        leaf.configure_network(f"route add blackhole {self.floating_subnet}.0/24")
        self.start_gateway_frr(gateway, gateway_config)
        self.start_frr(leaf, floating_route_test.ROUTER_CONFIG.format(
            f"172.16.{leaf.index}.1", self.get_underlay_address(gateway),
            number=65000 + leaf.index))
        return leaf

    def start_traffic(self, gateway_config):
        leaves = [self.connect_through_leaf(gateway, gateway_config)
                  for gateway in self.gateways.values()]
        self.start_frr(self.router, floating_route_test.ROUTER_CONFIG.format(
            *map(self.get_underlay_address, leaves), number=65000))
        self.start_cluster()
        client, _, _ = self.create_path("acme", "vxlan", [FIREWALL])
        client.run_command("sh -c", "until ping -c 1 -W 1 192.0.2.11; do :; done")
        self.routers = [self.router, *leaves]
        self.initial_loop_drop_count = self.count_loop_drops()
        for name in PING_NAMES:
            self.start_process(client, name, "ping -n -i 0.002 -w 900 192.0.2.11")
        self.wait_for_replies()

    def signal_frr(self, host, daemon, signal_number):
        os.kill(int((self.directory / f"{host.name}-frr/{daemon}.pid").read_text()), signal_number)

    def list_replies(self, name):
        log = (self.directory / f"{name}.log").read_text()
        return list(map(int, re.findall(r"icmp_seq=(\d+) ttl", log)))

    def wait_for_replies(self):
        counts = {name: len(self.list_replies(name)) for name in PING_NAMES}
        lab.wait_until(lambda: all(len(self.list_replies(name)) > count + 200
                                   for name, count in counts.items()), "echo replies")

    def move_attachment(self, targets):
        for target in targets:
            self.cluster.run_cli("move", "acme/lan", "--to", target)
            self.wait_for_replies()

    def count_loop_drops(self):
        """Returns the number of packets whose TTL has expired in the underlay."""
        return sum(int(router.run_command("nstat -asz IpInHdrErrors").split()[2])
                   for router in self.routers)

    def count_losses(self):
        """Also asserts that no reply is duplicated or reordered."""
        steps = [(second - first) % 2 ** 16 for replies in map(self.list_replies, PING_NAMES)
                 for first, second in zip(replies, replies[1:])]
        self.assertEqual([step for step in steps if not 0 < step < 2 ** 15], [])
        return sum(steps) - len(steps)


class LeafSpineTest(LeafSpineBase):
    def test_moves_lose_nothing(self):
        self.start_traffic(floating_route_test.GATEWAY_CONFIG)
        self.move_attachment(("gw2", "gw1") * 2)
        self.assertEqual(self.count_losses(), 0)

        # gw2 then has both attachments.
        self.move_attachment(["gw2"])
        self.signal_frr(self.gateways["gw1"], "bgpd", signal.SIGKILL)
        lab.wait_until(lambda: ":179 " not in self.gateways["gw1"].run_command(
            "ss -Htn state established"), "end of the BGP session")
        # A gateway caches the state of its sessions for 0.1 s.
        self.wait_for_replies()
        with self.assertRaisesRegex(RuntimeError, "gw1 has no BGP session"):
            self.move_attachment(["gw1"])
        self.wait_for_replies()
        self.assertEqual(self.count_losses(), 0)


if __name__ == "__main__":
    run_tests()
