"""Rebuilds with old and unwritable disks."""

import json
import os
import pathlib
import re
import shutil
import subprocess
import time
import zlib

import pytest

from controller_group import NAMES, ControllerGroup, encode_bytes
from harness import start_child, wait_until

RELEASED_DATA = pathlib.Path(__file__).parent / "data-0.2.0.tar.xz"
# In RELEASED_DATA.
SLICE_KEY = "/zinnia/state/slices/fixed"


@pytest.fixture(name="group")
def create_stopped_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c1", "test/a", "1")
        group.stop_controllers(*NAMES)
        yield group
    shutil.rmtree(tmp_path)


def read_force_token(group):
    return wait_until(lambda: re.search(r"rebuild (\d+) ", group.read_log("c1")), "a token")[1]


def start_with_bind_mount(group, monkeypatch, source, target):
    """Starts c1 in its own mount namespace, where `target` is a read-only view of `source`."""
    wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c",
               'mount -o bind,ro "$0" "$1" && shift && exec "$@"', source, target]
    with monkeypatch.context() as patch:
        patch.setattr("controller_group.start_child",
                      lambda arguments, **options: start_child(wrapper + arguments, **options))
        group.start_controllers("c1")


@pytest.mark.parametrize("copy_name", ["before_outage", "during_outage"])
def test_used_token_forces_no_rebuild_from_an_old_disk(group, copy_name):
    store, old_store = group.directory / "c1/store", group.directory / copy_name

    def copy_store(name):
        subprocess.run(["cp", "-a", "--sparse=always", store, group.directory / name], check=True)

    copy_store("before_outage")
    group.start_controllers("c1")
    token = read_force_token(group)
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


def test_token_ends_with_a_reboot(group, monkeypatch):
    group.start_controllers("c1")
    token = read_force_token(group)
    group.stop_controllers("c1")
    boot_id = group.directory / "boot_id"
    boot_id.write_text("another-boot\n")
    start_with_bind_mount(group, monkeypatch, boot_id, "/proc/sys/kernel/random/boot_id")
    assert read_force_token(group) != token


def test_used_token_is_invalid_after_a_rollback_of_the_block_device_without_a_reboot(group):
    store, snapshot = group.directory / "c1/store", group.directory / "snapshot"
    group.start_controllers("c1")
    token = read_force_token(group)
    group.stop_controllers("c1")
    # Hard links keep the inodes, as a snapshot of the block device does.
    subprocess.run(["cp", "-al", store, snapshot], check=True)
    group.start_controller("c1", ["--insecure", "--store-force-rebuild", token])
    group.wait_for_voters()
    group.stop_controllers("c1")
    shutil.rmtree(store)
    snapshot.rename(store)
    group.start_controllers("c1")
    assert read_force_token(group) != token


def test_two_replicas_rebuild_beside_a_read_only_disk(group, monkeypatch):
    start_with_bind_mount(group, monkeypatch, group.directory / "c1", group.directory / "c1")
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


@pytest.mark.parametrize("writer", ["this_version", "version_0_2_0"])
def test_current_disk_outranks_an_abandoned_one_beside_an_empty_one(group, writer):
    def delete_stores(*names):
        for name in names:
            shutil.rmtree(group.directory / name / "store", ignore_errors=True)

    def read_identities(store):
        return {path: json.loads(path.read_text()) for path in store.glob("member-*/cluster.json")}

    delete_stores(*NAMES)
    backup = group.directory / "empty.backup"
    backup.write_text(json.dumps({"format": "zinnia-store-backup", "version": 1, "entries": [],
                                  "checksum": zlib.crc32(b"1:0")}))
    interrupt_creation(group, "--store-restore", backup)
    abandoned_store = (group.directory / "c1/store").rename(group.directory / "abandoned")
    delete_stores(*NAMES)
    subprocess.run(["tar", "-xf", RELEASED_DATA, "-C", group.directory], check=True)
    if writer == "this_version":
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c3", "test/a", "2")
        group.stop_controllers(*NAMES)
    generation = max(identity["generation"]
                     for identity in read_identities(group.directory / "c3/store").values())
    # A cluster of the same generation that never opened, from a creator whose clock was ahead.
    for path, identity in read_identities(abandoned_store).items():
        del identity["checksum"]
        path.write_text(json.dumps({**identity, "generation": generation, "id": 2 ** 52}))
    delete_stores("c1", "c2")
    abandoned_store.rename(group.directory / "c1/store")
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert "kvs" in group.call_etcd("c1", "kv/range", key=encode_bytes(SLICE_KEY))
    if writer == "this_version":
        assert group.read_values("test/a") == ["2"] * 3
