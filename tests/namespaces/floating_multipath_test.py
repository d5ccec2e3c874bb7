"""A floating address moves behind a router that spreads it over both gateways by ECMP."""

import floating_route_test
import namespace_lab as lab
from namespace_test_base import run_tests
from numbered_flows import NumberedFlows


class MultipathMoveTest(floating_route_test.BgpTest):
    def test_moves_lose_nothing(self):
        self.router.run_command("sysctl net.ipv4.fib_multipath_hash_policy=3 "
                                "net.ipv4.fib_multipath_hash_fields=0x37")
        for host in self.gateways.values():
            self.connect_underlay(host)
            self.start_gateway_frr(host, floating_route_test.GATEWAY_CONFIG)
        self.start_frr(self.router, floating_route_test.ROUTER_CONFIG.format(
            *map(self.get_underlay_address, self.gateways.values()), number=65000)
            + " bgp bestpath as-path multipath-relax\n")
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
        self.assertEqual(flows.find_gaps(), {})
        self.assertEqual(flows.find_inversions(), {})


if __name__ == "__main__":
    run_tests()
