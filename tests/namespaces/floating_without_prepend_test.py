"""A floating address moves in a leaf-spine underlay whose route-map prepends no AS path."""

import floating_leaf_spine_test
import floating_route_test
from namespace_test_base import run_tests

MAX_ROUND_TRIP_COUNT = 20


class RouteMapWithoutPrependTest(floating_leaf_spine_test.LeafSpineBase):
    def test_known_bug_gw_23_a_move_loses_packets(self):
        self.start_traffic(floating_route_test.GATEWAY_CONFIG)
        # The leaf lacks a route for about 50 ms, which a descheduled sender can miss.
        for _ in range(MAX_ROUND_TRIP_COUNT):
            self.move_attachment(("gw2", "gw1"))
            if self.count_losses() > 0:
                break
        self.assertGreater(self.count_losses(), 0, "GW-23")


if __name__ == "__main__":
    run_tests()
