"""A rebuild outlasts transient failures of the exports, a failing creator and a stalled learner."""

import os
import shutil

import pytest

from controller_group import NAMES, ControllerGroup
from harness import wait_until

# Runs `prologue` before each etcd that has `flag`. The arguments start with --name and --data-dir.
ETCD_WRAPPER = """#!/bin/bash
MARKER=${{0%/*}}/${{1#*=}}.marker
if [[ $* == *{flag}* ]]; then
  {prologue}
fi
exec "{etcd}" "$@"
"""
CREATOR_FLAG = "--initial-cluster-token"
LEARNER_FLAG = "--initial-cluster-state=existing"
STALL_MESSAGE = "the learner wrote nothing"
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


def start_with_prologue(group, prologue, flag="--force-new-cluster"):
    wrapper = group.directory / "etcd"
    wrapper.write_text(ETCD_WRAPPER.format(prologue=prologue, flag=flag, etcd=shutil.which("etcd")))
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


def expect_rebuild_without(group, faulty_name):
    wait_until(lambda: all("voting in generation" in group.read_log(name)
                           for name in NAMES if name != faulty_name), "two voters")
    group.stop_controllers(faulty_name)
    assert group.read_values("test/a") == ["1"] * 2


def test_another_replica_replaces_a_creator_whose_etcd_cannot_start(group):
    start_with_prologue(group, "[[ $1 == --name=c1 ]] && exit 1", CREATOR_FLAG)
    expect_rebuild(group)
    assert "etcd exited" in group.read_log("c1")


@pytest.mark.parametrize("log_text", ["isLearner", "zinnia-store/generation"])
def test_another_replica_replaces_a_creator_whose_etcd_fails_after_every_start(group, log_text):
    # The wrapper's process becomes etcd, and is killed once its write-ahead log has `log_text`.
    # No third member joins the cluster of that creator in time.
    start_with_prologue(group, f"""
        directory=${{2#*=}}
        if [[ $* == *{CREATOR_FLAG}* ]]; then
          echo "${{1#*=}}" >{group.directory}/creator
          [[ $1 == --name=c1 ]] && while kill -0 $$; do
            head -qc 1M "$directory"/member/wal/*.wal | grep -qa {log_text} && break
            sleep 0.05
          done 2>/dev/null && sleep 0.5 && kill -9 $$ &
        elif [[ $* == *--initial-cluster=*,*,* && $(<{group.directory}/creator) == c1 ]]; then
          sleep 2; exit 1
        fi""", "--name")
    expect_rebuild(group)
    wait_until(lambda: (group.directory / "creator").read_text() != "c1\n", "another creator")
    assert group.read_values("test/a") == ["1"] * 3


def test_majority_rebuilds_beside_a_replica_whose_etcd_hangs(group):
    start_with_prologue(group, "[[ $1 == --name=c3 ]] && exec sleep 600", "--name")
    expect_rebuild_without(group, "c3")
    assert "etcd neither served nor wrote" in group.read_log("c3")


def test_creator_replaces_an_etcd_that_hangs(group):
    start_with_prologue(group, 'mkdir "$MARKER" && exec sleep 600', CREATOR_FLAG)
    expect_rebuild(group)
    assert "etcd neither served nor wrote" in group.read_log("c1")


def test_majority_opens_the_store_if_the_creator_cannot_mark_its_directory(group):
    start_with_prologue(group, '[[ $1 == --name=c1 ]] && mkdir "${2#*=}/cluster.tmp"', CREATOR_FLAG)
    expect_rebuild(group)
    assert "cannot write" in group.read_log("c1")


def start_with_learner_fault(group, command):
    """Runs `command` before every learner of the replica that joins first, and returns its name."""
    link = group.directory / "first-learner"
    start_with_prologue(
        group,
        f'ln -sT "${{1#*=}}" "{link}"; [[ $1 == --name=$(readlink "{link}") ]] && {command}',
        LEARNER_FLAG)
    wait_until(link.is_symlink, "a learner")
    return os.readlink(link)


def test_majority_opens_the_store_beside_a_stalled_learner(group):
    name = start_with_learner_fault(group, "exec sleep 600")
    wait_until(lambda: STALL_MESSAGE in group.read_log(name), "the learner's timeout")
    expect_rebuild_without(group, name)


def test_slow_learner_that_writes_is_not_stopped(group):
    name = start_with_learner_fault(
        group, 'while ((SECONDS < 14)); do echo >"${2#*=}/progress"; sleep 0.5; done')
    expect_rebuild(group)
    assert STALL_MESSAGE not in group.read_log(name)


def test_slow_learner_that_writes_nothing_joins_after_its_timeout(group):
    name = start_with_learner_fault(group, "while ((SECONDS < 18)); do sleep 0.5; done")
    wait_until(lambda: STALL_MESSAGE in group.read_log(name), "the learner's timeout")
    expect_rebuild(group)
