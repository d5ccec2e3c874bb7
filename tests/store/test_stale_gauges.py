"""A controller exports no gauge from a report that can no longer be renewed."""

from controller_group import NAMES
from harness import wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec


def test_metrics_omit_the_gauges_of_a_disconnected_primary(tmp_path):
    with SwitchGroup(tmp_path) as group:
        def has_gauge():
            return "zinnia_function_flows{" in group.send_request("c1", "api", "/metrics")

        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        group.apply_slice(build_spec("acme", "acme-lan"))
        wait_until(has_gauge, "the gauges of the primary")
        group.stop_switches(*SWITCH_NAMES)
        wait_until(lambda: not has_gauge(), "the removal of the gauges")
