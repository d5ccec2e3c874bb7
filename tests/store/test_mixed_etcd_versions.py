"""A rebuild while one controller has an older etcd, which a cluster of a newer one refuses."""

import os
import pathlib
import shutil
import subprocess

import pytest

from controller_group import NAMES, ControllerGroup
from known_bugs import check_promise, mark_known_bug


def install_older_etcd(directory):
    """Writes a copy of etcd whose version string has the preceding minor version."""
    version = subprocess.check_output(["etcd", "--version"]).split()[2]
    major, minor, patch = version.split(b".")
    directory.mkdir()
    program = pathlib.Path(shutil.copy(shutil.which("etcd"), directory))
    program.write_bytes(program.read_bytes().replace(
        version, b"%s.%d.%s" % (major, int(minor) - 1, patch)))


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_older_etcd_votes_after_a_rebuild(tmp_path, is_disk_empty):
    install_older_etcd(tmp_path / "bin")
    environment = {**os.environ, "PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}"}
    with ControllerGroup(tmp_path) as group:
        for name in NAMES:
            group.start_controller(name, environment=environment)
        group.wait_for_voters()
        # Each value fills a page of the transfer.
        values = {f"test/{letter}": letter * (1 << 20) for letter in "ab"}
        for key, value in values.items():
            group.write_value("c1", key, value)
            assert group.read_values(key) == [value] * len(NAMES)
        group.stop_controllers(*NAMES)
        if is_disk_empty:
            shutil.rmtree(tmp_path / "c3")
        group.start_controllers("c1", "c2")
        group.start_controller("c3", environment=environment)
        group.wait_for_voters()
        for key, value in values.items():
            assert group.read_values(key) == [value] * len(NAMES)


@mark_known_bug("RST-57", depends_on_race=True)
def test_last_older_etcd_joins_after_every_restart(tmp_path):
    install_older_etcd(tmp_path / "bin")
    environment = {**os.environ, "PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}"}
    with ControllerGroup(tmp_path) as group:
        for name in NAMES:
            group.start_controller(name, environment=environment)
        group.wait_for_voters()
        for name in ("c1", "c2"):
            group.stop_controllers(name)
            group.start_controllers(name)
            group.wait_for_voters()
        for _ in range(20):
            group.stop_controllers("c3")
            group.start_controller("c3", environment=environment)
            group.wait_for_log("voting in generation", "incompatible with")
            check_promise("incompatible with" not in group.read_log("c3"), "c3 cannot join")


def test_refused_older_etcd_names_the_cause(tmp_path):
    install_older_etcd(tmp_path / "bin")
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.stop_controllers("c3")
        group.start_controller(
            "c3", environment={**os.environ, "PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}"})
        group.wait_for_log("voting in generation", "etcd exited")
        assert 'etcd exited with "incompatible with current running' in group.read_log("c3")
