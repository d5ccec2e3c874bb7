"""Rebuilds with old and unwritable disks."""

import re
import shutil
import subprocess
import time

import pytest

from controller_group import NAMES, ControllerGroup
from harness import TIMEOUT_S, start_child, wait_until
from known_bugs import check_promise, mark_known_bug


@pytest.fixture(name="group")
def create_stopped_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c1", "test/a", "1")
        group.stop_controllers(*NAMES)
        yield group
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("copy_name", [
    "before_outage", pytest.param("during_outage", marks=mark_known_bug("RST-16"))])
def test_used_token_forces_no_rebuild_from_an_old_disk(group, copy_name):
    store, old_store = group.directory / "c1/store", group.directory / copy_name

    def copy_store(name):
        subprocess.run(["cp", "-a", "--sparse=always", store, group.directory / name], check=True)

    copy_store("before_outage")
    group.start_controllers("c1")
    token = wait_until(lambda: re.search(r"rebuild (\d+) ", group.read_log("c1")), "a token")[1]
    options = ["--insecure", "--store-force-rebuild", token]
    group.stop_controllers("c1")
    copy_store("during_outage")
    group.start_controller("c1", options)
    group.wait_for_voters()
    group.start_controllers("c2", "c3")
    group.wait_for_voters()
    group.write_value("c1", "test/a", "2")
    group.stop_controllers(*NAMES)
    shutil.rmtree(store)
    old_store.rename(store)
    group.start_controller("c1", options)
    group.wait_for_log("waiting for c2, c3", "voting in generation")
    # A valid token takes effect after 2 s. The expected failure must also show under load.
    deadline = time.monotonic() + (TIMEOUT_S if copy_name == "during_outage" else 6)
    while time.monotonic() < deadline:
        time.sleep(0.1)
        check_promise("voting in generation" not in group.read_log("c1"),
                      "the used token forced a second rebuild")
    group.start_controllers("c2", "c3")
    group.wait_for_voters()
    assert group.read_values("test/a") == ["2"] * 3


def test_two_replicas_rebuild_beside_a_read_only_disk(group, monkeypatch):
    wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c",
               'mount -o bind,ro "$0" "$0" && exec "$@"', group.directory / "c1"]
    with monkeypatch.context() as patch:
        patch.setattr("controller_group.start_child",
                      lambda arguments, **options: start_child(wrapper + arguments, **options))
        group.start_controllers("c1")
    group.start_controllers("c2", "c3")
    for name in ("c2", "c3"):
        wait_until(lambda: "voting in generation" in group.read_log(name), f"{name} votes")
    group.stop_controllers("c1")
    assert group.read_values("test/a") == ["1"] * 2
