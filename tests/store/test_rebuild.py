"""Rebuilds with old and unwritable disks."""

import json
import os
import re
import shutil
import subprocess
import time

import pytest

from controller_group import NAMES, ControllerGroup
from harness import start_child, wait_until


@pytest.fixture(name="group")
def create_stopped_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c1", "test/a", "1")
        group.stop_controllers(*NAMES)
        yield group
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("copy_name", ["before_outage", "during_outage"])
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
    # A valid token takes effect after 2 s.
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        time.sleep(0.1)
        assert "voting in generation" not in group.read_log("c1")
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


# An etcd with which no member can join a cluster.
NON_JOINING_ETCD = """#!/bin/bash
[[ $* != *--initial-cluster-state=existing* ]] && exec "{etcd}" "$@"
"""


def interrupt_creation(group, *options):
    """Stops the controllers after one has created a cluster, and before any has joined it."""
    wrapper = group.directory / "etcd"
    wrapper.write_text(NON_JOINING_ETCD.format(etcd=shutil.which("etcd")))
    wrapper.chmod(0o755)
    for name in NAMES:
        group.start_controller(name, ["--insecure", *options],
                               {**os.environ, "PATH": f"{group.directory}:{os.environ['PATH']}"})
    wait_until(lambda: "waiting for more voters" in "".join(map(group.read_log, NAMES)),
               "a new cluster")
    group.stop_controllers(*NAMES)


def test_interrupted_restore_keeps_the_keys_of_the_backup(group):
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    reply = wait_until(lambda: group.send_request("c1", "api", "/v1/backup", {}), "a backup")
    group.stop_controllers(*NAMES)
    for name in NAMES:
        shutil.rmtree(group.directory / name / "store")
    interrupt_creation(group, "--store-restore", json.loads(reply)["path"])
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert group.read_values("test/a") == ["1"] * 3


def test_disk_of_interrupted_rebuilds_does_not_outrank_later_writes(group):
    for _ in range(3):
        interrupt_creation(group)
    creator = next(name for name in NAMES if "waiting for more voters" in group.read_log(name))
    store, replaced_store = group.directory / creator / "store", group.directory / "replaced"
    store.rename(replaced_store)
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    group.write_value("c1", "test/a", "2")
    group.stop_controllers(*NAMES)
    shutil.rmtree(store)
    replaced_store.rename(store)
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert group.read_values("test/a") == ["2"] * 3


def test_current_disk_outranks_an_abandoned_one_beside_an_empty_one(group):
    store, abandoned_store = group.directory / "c1/store", group.directory / "abandoned"
    store.rename(abandoned_store)
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    group.write_value("c3", "test/a", "2")
    generation = int(group.read_values("zinnia-store/generation")[0])
    group.stop_controllers(*NAMES)
    # A cluster of the same generation that never opened, from a creator whose clock was ahead.
    (abandoned_store / "opened-cluster").unlink(missing_ok=True)
    for path in abandoned_store.glob("member-*/cluster.json"):
        identity = json.loads(path.read_text())
        del identity["checksum"]
        path.write_text(json.dumps({**identity, "generation": generation, "id": 2 ** 52}))
    shutil.rmtree(store)
    abandoned_store.rename(store)
    shutil.rmtree(group.directory / "c2/store")
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert group.read_values("test/a") == ["2"] * 3
