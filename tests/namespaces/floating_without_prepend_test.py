"""A floating address stays in a leaf-spine underlay whose route-map prepends no AS path."""

import floating_leaf_spine_test
import floating_route_test
from namespace_test_base import run_tests


class RouteMapWithoutPrependTest(floating_leaf_spine_test.LeafSpineBase):
    def test_a_move_aborts_without_loss(self):
        self.start_traffic(floating_route_test.CONFIG_WITHOUT_PREPEND)
        with self.assertRaisesRegex(RuntimeError, "does not send to gateway gw2.*route-map"):
            self.move_attachment(["gw2"])
        self.wait_for_replies()
        self.assertEqual(self.count_losses(), 0)


if __name__ == "__main__":
    run_tests()
