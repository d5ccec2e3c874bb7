"""A floating address moves between gateways that are behind different leaf routers."""

import re

import floating_route_test
import namespace_lab as lab
from namespace_test_base import FIREWALL, run_tests

# As in docs/gateways.md.
GATEWAY_CONFIG = """
route-map floating permit 5
 match interface zinnia0
 match metric 1
 set as-path prepend {number} {number} {number} {number}
""" + floating_route_test.GATEWAY_CONFIG


class LeafSpineTest(floating_route_test.BgpTest):
    def connect_through_leaf(self, gateway):
        leaf = lab.Host("router", self.host_cpus)
        leaf.run_command("sysctl net.ipv4.ip_forward=1")
        self.connect_underlay(leaf)
        self.connect_underlay(gateway, leaf)
        self.start_gateway_frr(gateway, GATEWAY_CONFIG)
        self.start_frr(leaf, floating_route_test.ROUTER_CONFIG.format(
            f"172.16.{leaf.index}.1", self.get_underlay_address(gateway),
            number=65000 + leaf.index))
        return leaf

    def test_moves_lose_nothing(self):
        leaves = [self.connect_through_leaf(gateway) for gateway in self.gateways.values()]
        self.start_frr(self.router, floating_route_test.ROUTER_CONFIG.format(
            *map(self.get_underlay_address, leaves), number=65000))
        self.start_cluster()
        client, _, _ = self.create_path("acme", "vxlan", [FIREWALL])
        client.run_command("sh -c", "until ping -c 1 -W 1 192.0.2.11; do :; done")
        self.start_process(client, "ping", "ping -n -i 0.002 192.0.2.11")

        def list_replies():
            log = (self.directory / "ping.log").read_text()
            return list(map(int, re.findall(r"icmp_seq=(\d+) ttl", log)))

        def wait_for_replies():
            count = len(list_replies())
            lab.wait_until(lambda: len(list_replies()) > count + 200, "echo replies")

        for target in ("gw2", "gw1") * 2:
            wait_for_replies()
            self.cluster.run_cli("move", "acme/lan", "--to", target)
        wait_for_replies()
        replies = list_replies()
        self.assertEqual([pair for pair in zip(replies, replies[1:]) if pair[1] != pair[0] + 1], [])


if __name__ == "__main__":
    run_tests()
