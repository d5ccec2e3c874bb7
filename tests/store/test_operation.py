"""Alarms, backups, the data of version 0.1.0, and etcd's flags."""

import json
import os
import pathlib
import shutil
import subprocess

import pytest

from controller_group import NAMES, PROGRAMS, ControllerGroup
from harness import wait_until

# Written by version 0.1.0: the data directories of c1 to c3 and c1/store.backup, with test/a = 1.
RELEASED_DATA = pathlib.Path(__file__).parent / "data-0.1.0.tar.xz"
# Accepts the flag names of etcd 3.7, and translates them for the installed etcd.
ETCD_WRAPPER = """#!/bin/bash
[[ $* == *--experimental-* ]] && exit 2
"{etcd}" --peer-skip-client-san-verification --version >/dev/null 2>&1 && exec "{etcd}" "$@"
exec "{etcd}" "${{@/--peer-skip/--experimental-peer-skip}}"
"""


@pytest.fixture(name="group")
def create_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        yield group
    shutil.rmtree(tmp_path)


def raise_alarm(group, alarm):
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    activate_alarm(group, alarm)


def activate_alarm(group, alarm):
    member_id = group.call_etcd("c1", "maintenance/status")["header"]["member_id"]
    group.call_etcd("c1", "maintenance/alarm", action="ACTIVATE", alarm=alarm, memberID=member_id)


def test_store_accepts_writes_again_after_nospace(group):
    raise_alarm(group, "NOSPACE")
    group.write_value("c2", "test/a", "1")
    assert any("NOSPACE" in group.read_log(name) for name in NAMES)
    wait_until(lambda: not json.loads(group.send_request("c2", "api", "/v1/status"))["problems"],
               "no problems")
    assert "zinnia_store_alarms 0" in group.send_request("c2", "api", "/metrics")


def test_members_defragment_one_at_a_time(group):
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    # Makes a defragmentation last long enough to overlap a concurrent one.
    for index in range(20):
        group.write_value("c1", f"test/{index}", "a" * (1 << 20))
    activate_alarm(group, "NOSPACE")
    group.write_value("c2", "test/a", "1")
    lines = sorted(line for name in NAMES for line in group.read_log(name).splitlines()
                   if "defragment" in line)
    assert ["defragmented" in line for line in lines] == [False, True] * len(NAMES), lines


def test_status_and_metrics_report_an_alarm(group):
    # Unlike NOSPACE, this alarm stays until an operator acts.
    raise_alarm(group, "CORRUPT")
    status = json.loads(group.send_request("c1", "api", "/v1/status"))
    assert "the store refuses writes: etcd raised the alarm CORRUPT" in status["problems"]
    assert "zinnia_store_alarms 1" in group.send_request("c1", "api", "/metrics")


def restore_backup(group, path):
    backup = shutil.copy(path, group.directory / "restored.backup")
    group.stop_controllers(*group.processes)
    for name in NAMES:
        shutil.rmtree(group.directory / name / "store")
        group.start_controller(name, ["--insecure", "--store-restore", backup])
    group.wait_for_voters()


def test_every_backup_stays_restorable(group):
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    paths = {}
    for value in ("1", "2"):
        group.write_value("c1", "test/a", value)
        reply = json.loads(group.send_request("c1", "api", "/v1/backup", {}))
        paths[value] = pathlib.Path(reply["path"])
    assert (group.directory / "c1/store.backup").read_bytes() == paths["2"].read_bytes()
    for value, path in paths.items():
        assert path.stat().st_mode & 0o777 == 0o600
        restore_backup(group, path)
        assert group.read_values("test/a") == [value] * 3


def test_store_and_backup_of_version_0_1_0_open(group):
    subprocess.run(["tar", "-xf", RELEASED_DATA, "-C", group.directory], check=True)
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert group.read_values("test/a") == ["1"] * 3
    restore_backup(group, group.directory / "c1/store.backup")
    assert group.read_values("test/a") == ["1"] * 3


def test_store_starts_on_an_etcd_without_experimental_flags(group):
    wrapper = group.directory / "etcd"
    wrapper.write_text(ETCD_WRAPPER.format(etcd=shutil.which("etcd")))
    wrapper.chmod(0o755)
    subprocess.run([PROGRAMS / "zinnia", "pki", "init", group.directory / "ca"], check=True)
    for name in NAMES:
        directory = group.directory / f"{name}-tls"
        subprocess.run([PROGRAMS / "zinnia", "pki", "issue", "controller", name, directory,
                        "--ca", group.directory / "ca"], check=True)
        group.start_controller(name, ["--tls-directory", directory],
                               {**os.environ, "PATH": f"{group.directory}:{os.environ['PATH']}"})
    group.wait_for_log("voting in generation", "etcd exited")
    assert all("etcd exited" not in group.read_log(name) for name in NAMES)
