"""The set of replica names is fixed."""

from controller_group import NAMES, ControllerGroup
from harness import wait_until


def test_a_replica_refuses_a_shortened_cluster_and_rejoins_with_the_full_one(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.stop_controllers("c1")
        group.start_controller("c1", members=["c1"])
        wait_until(lambda: group.processes["c1"].poll() is not None
                   or "voting in generation" in group.read_log("c1"), "the exit or vote of c1")
        assert "--cluster names c1, but" in group.read_log("c1")
        assert group.processes["c1"].returncode > 0
        group.write_value("c2", "test/a", "value")
        group.start_controller("c1", members=NAMES[::-1])
        group.wait_for_voters()
        assert group.read_values("test/a") == ["value"] * 3
