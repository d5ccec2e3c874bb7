"""A floating address stays in a leaf-spine underlay whose route-map prepends no AS path."""

import signal

import floating_leaf_spine_test
import floating_route_test
import namespace_lab as lab
from namespace_test_base import run_tests


class RouteMapWithoutPrependTest(floating_leaf_spine_test.LeafSpineBase):
    def test_a_move_aborts_without_loss_until_the_source_has_lost_its_route(self):
        self.start_traffic(floating_route_test.CONFIG_WITHOUT_PREPEND)
        with self.assertRaisesRegex(RuntimeError, "does not send to gateway gw2.*route-map"):
            self.move_attachment(["gw2"])
        self.wait_for_replies()
        self.assertEqual(self.count_losses(), 0)

        # Without gw1's route, the routers prefer that of gw2.
        self.signal_frr(self.gateways["gw1"], "bgpd", signal.SIGTERM)
        lab.wait_until(lambda: self.cluster.run_cli(
            "get", "slice", "acme")["attachments"][0]["gateway"] == "gw2", "automatic move")
        self.wait_for_replies()


if __name__ == "__main__":
    run_tests()
