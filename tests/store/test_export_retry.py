"""A rebuild outlasts transient failures of the exports."""

import os
import shutil

import pytest

from controller_group import NAMES, ControllerGroup

# Runs `prologue` before the etcd of each export. The first argument is --name=NAME.
ETCD_WRAPPER = """#!/bin/bash
MARKER=${{0%/*}}/${{1#*=}}.marker
if [[ $* == *--force-new-cluster* ]]; then
  {prologue}
fi
exec "{etcd}" "$@"
"""
# Succeeds only if no socket reserves the port.
BIND_PORT = "import socket, sys; socket.socket().bind(('127.0.0.1', int(sys.argv[1])))"


@pytest.fixture(name="group")
def create_stopped_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c1", "test/a", "1")
        group.stop_controllers(*NAMES)
        yield group
    shutil.rmtree(tmp_path)


def start_with_prologue(group, prologue):
    wrapper = group.directory / "etcd"
    wrapper.write_text(ETCD_WRAPPER.format(prologue=prologue, etcd=shutil.which("etcd")))
    wrapper.chmod(0o755)
    for name in NAMES:
        group.start_controller(name, environment={
            **os.environ, "PATH": f"{group.directory}:{os.environ['PATH']}"})


def expect_rebuild(group):
    group.wait_for_voters()
    assert group.read_values("test/a") == ["1"] * 3


def test_one_failure_does_not_exclude_a_replica_from_the_comparison(group):
    start_with_prologue(group, 'mkdir "$MARKER" && exit 1')
    expect_rebuild(group)
    for name in NAMES:
        assert "exported" in group.read_log(name)
        assert "restore a backup" not in group.read_log(name)


def test_rebuild_continues_once_the_cause_of_the_failures_is_gone(group):
    start_with_prologue(group, '[[ -e $MARKER ]] || exit 1')
    group.wait_for_log("no replica can read a current database")
    (group.directory / "c2.marker").touch()
    expect_rebuild(group)


def test_no_other_process_gets_the_port_of_an_export(group):
    start_with_prologue(
        group, f'/usr/bin/python3 -c "{BIND_PORT}" "${{3##*:}}" 2>"$MARKER"')
    expect_rebuild(group)
    for name in NAMES:
        assert "Address already in use" in (group.directory / f"{name}.marker").read_text()
