"""A floating address moves behind a router that spreads it over both gateways by ECMP."""

import re

import floating_leaf_spine_test
import floating_route_test
import namespace_lab as lab
from namespace_test_base import run_tests
from numbered_flows import NumberedFlows


class MultipathMoveTest(floating_leaf_spine_test.LeafSpineBase):
    def start_multipath_router(self, neighbors):
        self.router.run_command("sysctl net.ipv4.fib_multipath_hash_policy=3 "
                                "net.ipv4.fib_multipath_hash_fields=0x37")
        self.start_frr(self.router, floating_route_test.ROUTER_CONFIG.format(
            *map(self.get_underlay_address, neighbors), number=65000)
            + " bgp bestpath as-path multipath-relax\n")

    def connect_gateways(self, config=floating_route_test.GATEWAY_CONFIG):
        for host in self.gateways.values():
            self.connect_underlay(host)
            self.start_gateway_frr(host, config)
        self.start_multipath_router(self.gateways.values())

    def connect_leaves(self):
        self.start_multipath_router([
            self.connect_through_leaf(gateway, floating_route_test.GATEWAY_CONFIG)
            for gateway in self.gateways.values()])

    def filter_probes(self):
        self.router.run_command(
            "nft", "add table ip filter; add chain ip filter forward { type filter hook forward "
            "priority 0; tcp dport 4789 drop; }")

    def test_moves_lose_nothing_behind_a_leaf(self):
        self.connect_gateways()
        self.check_moves()

    def test_moves_lose_nothing_with_a_silent_endpoint(self):
        self.connect_gateways()
        self.filter_probes()
        self.check_moves()

    def test_moves_lose_nothing_behind_a_spine(self):
        self.connect_leaves()
        self.check_moves()

    def test_known_bug_gw_515_ecmp_at_a_later_router_is_not_found_without_resets(self):
        self.connect_leaves()
        self.filter_probes()
        flows = self.run_moves()
        self.assertEqual(flows.find_inversions(), {})
        with self.assertRaises(AssertionError, msg="GW-515 no longer shows"):
            self.assertEqual(flows.find_gaps(), {})

    def test_a_move_does_not_wait_for_an_ignored_metric(self):
        self.connect_gateways(floating_route_test.CONFIG_WITHOUT_PREPEND)
        self.router.run_command(
            "nft", "add table ip probes; add chain ip probes forward { type filter hook forward "
            "priority 0; tcp dport 4789 counter; }")
        self.check_moves()
        # A probe that runs until its deadline sends 800 SYNs, in each of the four moves.
        rules = self.router.run_command("nft list table ip probes")
        self.assertLess(int(re.search(r"packets (\d+)", rules)[1]), 1000)

    def check_moves(self):
        flows = self.run_moves()
        self.assertEqual(flows.find_gaps(), {})
        self.assertEqual(flows.find_inversions(), {})

    def run_moves(self):
        self.start_cluster()
        client, server, _ = self.create_path("acme", "vxlan", [{"meter": {}}])
        client.run_command("sh -c", "until ping -c 1 -W 1 192.0.2.11; do :; done")
        # The source often gets no frame for 5 ms, although it still has half of the flows.
        flows = NumberedFlows(self, "acme", client, server, "192.0.2.11", interval_s=0.004)
        flows.wait_for_progress()
        for target in ("gw2", "gw1") * 2:
            lab.wait_until(lambda: self.cluster.run_cli("get", "slice", "acme")["attachments"][0]
                           ["standbys"] == [target], "standby")
            self.cluster.run_cli("move", "acme/lan", "--to", target)
        flows.wait_for_progress()
        return flows


if __name__ == "__main__":
    run_tests()
