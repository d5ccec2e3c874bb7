"""A floating address moves while the target's leaf router installs its routes late."""

import concurrent.futures
import signal

import floating_leaf_spine_test
import floating_route_test
import namespace_lab as lab
from namespace_test_base import run_tests


class RoutingLoopTest(floating_leaf_spine_test.LeafSpineBase):
    def test_known_bug_gw_23_a_move_loses_packets_in_a_loop(self):
        self.start_traffic(floating_route_test.GATEWAY_CONFIG)
        leaf = self.routers[-1]
        lab.wait_until(lambda: self.get_floating_address(1) in leaf.run_command("ip route"),
                       "route through the spine")
        self.signal_frr(leaf, "zebra", signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.submit(self.cluster.run_cli, "move", "acme/lan", "--to", "gw2")
            lab.wait_until(lambda: self.count_loop_drops() > self.initial_loop_drop_count, "GW-23")
            self.signal_frr(leaf, "zebra", signal.SIGCONT)


if __name__ == "__main__":
    run_tests()
