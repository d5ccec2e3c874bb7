"""Upgrades from the real programs of the previous release, as in docs/upgrades.md."""

import contextlib
import json
import pathlib
import shutil
import subprocess
import tempfile
import time
import types

import pytest

from controller_group import NAMES, PROGRAMS
from harness import wait_until
from nat_support import HOST, POOL, SERVER, make_udp, open_udp_flow
from routing_support import make_routed_spec
from switch_group import SWITCH_NAMES, build_spec
from test_live_updates import run_streams
from upgrade_group import PREVIOUS_PROGRAMS, UpgradeGroup

ROOT = pathlib.Path(__file__).parents[2]
# The highest feature levels of the previous release and of the present one.
PREVIOUS_LEVEL = 4
LEVEL = 5
FLOW_COUNT = 50


class FailoverGroup(UpgradeGroup):
    def move_slices(self, primary, *backups):
        for name in ("nat", "chain", "routed"):
            self.run_command("move", name, "--to", primary, "--backups", ",".join(backups))
        self.wait_for_protection()

    def fail_over(self, primary, *backups):
        self.move_slices(primary, *backups)
        self.switches[primary].kill()
        self.stop_switches(primary)
        wait_until(lambda: not self.get_resource(f"switches/{primary}")["primaries"], "failovers")
        self.start_switches(primary)
        self.wait_for_protection()

    def get_upgrade_status(self):
        return self.get_resource("upgrade")


@pytest.fixture(autouse=True)
def check_previous_programs():
    assert PREVIOUS_PROGRAMS.is_dir(), "run scripts/build-previous-release"


@pytest.fixture(name="group")
def create_group():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with FailoverGroup(pathlib.Path(directory)) as group:
            yield group


@pytest.fixture(name="fabric")
def start_previous_release(group):
    group.install_programs(PREVIOUS_PROGRAMS, *NAMES, *SWITCH_NAMES)
    group.start_controllers(*NAMES)
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_voters()
    group.wait_for_switches()
    firewall = {"firewall": {"rules": [{"action": "allow", "from": "inside"}],
                             "timeouts": {"udp_s": 900, "udp_stream_s": 900}}}
    group.apply_slice(build_spec("nat", "nat-lan",
                                 [firewall, {"nat": {"pool": [POOL], "timeouts": {"udp_s": 900}}}]))
    chain = build_spec("chain", "chain-lan")
    chain["links"][1:] = [{"from": "edge.outside", "to": "limit.inside"},
                          {"from": "limit.outside", "to": "wan"}]
    chain["vswitches"].append({"name": "limit", "functions": [
        {"policer": {"from_inside": {"packets_per_s": 10**6}}}]})
    group.apply_slice(chain)
    routed = {"name": "routed", **make_routed_spec(3)}
    for attachment, gateway in zip(routed["attachments"], ("gw1", "gw2", "gw1")):
        attachment.update(gateway=gateway, stream={"listen": f"unix:./{attachment['name']}"})
    group.apply_slice(routed)
    return group


@contextlib.contextmanager
def check_traffic_and_flows(group):
    """Asserts that the block loses, repeats and reorders no packet, and keeps every NAT flow."""
    tenant = types.SimpleNamespace(lan=group.connect_client("nat-lan"),
                                   wan=group.connect_client("nat-wan"))
    outside_ports = {port: open_udp_flow(tenant, HOST, port)
                     for port in range(1000, 1000 + FLOW_COUNT)}
    with run_streams(*map(group.connect_client, ("chain-lan", "chain-wan")), HOST, SERVER), \
            run_streams(*map(group.connect_client, ("site1", "site2")), "10.1.0.1", "10.2.0.1"):
        yield
    for port, outside_port in outside_ports.items():
        tenant.wan.send_packets(make_udp(SERVER, 53, POOL, outside_port))
        tenant.lan.expect_packets(make_udp(SERVER, 53, HOST, port))
    assert [view["drops"] for view in group.get_resource("switches")["switches"]
            if "tunnel_malformed" in view["drops"]] == []


def test_mixed_releases_fail_over_and_roll_back(fabric, capfd):
    upgraded_names = ("c1", "s1", "s2", "gw1")
    with check_traffic_and_flows(fabric):
        fabric.replace_processes(PROGRAMS, *upgraded_names)
        fabric.fail_over("s1", "s3", "s4")
        fabric.fail_over("s3", "s1", "s2")

        status = fabric.get_upgrade_status()
        assert {process["name"] for process in status["controllers"] + status["switches"]
                if process["max_level"] == LEVEL} == set(upgraded_names)
        assert [blocker.split()[1] for blocker in status["blockers"]] == [
            "c2", "c3", "gw2", "s3", "s4"]
        with pytest.raises(subprocess.CalledProcessError):
            fabric.run_command("upgrade", "finalize")
        assert f"controller c2 supports levels up to {PREVIOUS_LEVEL}" in capfd.readouterr().err
        assert fabric.get_upgrade_status()["active_level"] == PREVIOUS_LEVEL

        fabric.replace_processes(PREVIOUS_PROGRAMS, *reversed(upgraded_names))


def test_a_finalized_upgrade_keeps_every_flow_and_excludes_the_previous_release(fabric):
    with check_traffic_and_flows(fabric):
        fabric.replace_processes(PROGRAMS, *NAMES, *SWITCH_NAMES)
        wait_until(lambda: not fabric.get_upgrade_status()["blockers"], "no blocker")
        assert fabric.get_upgrade_status()["active_level"] == PREVIOUS_LEVEL
        backup = fabric.write_backup()
        assert fabric.run_command("upgrade", "finalize") == f"feature level {LEVEL} is active\n"
        assert [event["type"] for event in fabric.get_resource("events")["events"]
                ].count("FeatureLevelActivated") == 1
        fabric.fail_over("s1", "s2", "s3")

        fabric.install_programs(PREVIOUS_PROGRAMS, "gw1", "c3")
        assert (f"levels up to {PREVIOUS_LEVEL}, but level {LEVEL} is active"
                in fabric.restart_in_place("gw1").stderr)
        fabric.stop_controllers("c3")
        fabric.start_controller("c3")
        fabric.wait_for_voters()
        wait_until(lambda: "makes no decisions" in (fabric.send_request("c3", "api", "/v1/status")
                                                    or ""), "c3 stops its decisions")
        fabric.install_programs(PROGRAMS, "gw1", "c3")

        fabric.restart_with_empty_disks("--store-restore", backup)
        wait_until(lambda: fabric.get_upgrade_status()["active_level"] == LEVEL, f"level {LEVEL}")
        fabric.wait_for_protection()


def test_a_new_cluster_starts_at_the_highest_level(group, capfd):
    group.install_programs(PROGRAMS, *NAMES)
    group.install_programs(PREVIOUS_PROGRAMS, "s1")
    group.start_switches("s1")
    group.start_controllers(*NAMES)
    wait_until(lambda: f"level {LEVEL} is active; upgrade the switch" in capfd.readouterr().err,
               "s1 logs its refusal")
    status = json.loads(group.run_command("upgrade", "status", "-o", "json"))
    assert (status["active_level"], status["switches"]) == (LEVEL, [])


def test_a_running_cluster_below_the_previous_level_is_refused_unchanged(group, capfd):
    step = "install release 0.3.1 everywhere and run its `zinnia upgrade finalize`"
    subprocess.run(["tar", "-xf", ROOT / "tests/store/data-0.3.0.tar.xz", "-C", group.directory],
                   check=True)
    group.install_programs(PREVIOUS_PROGRAMS, *NAMES, *SWITCH_NAMES)
    group.start_controllers(*NAMES)
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_voters()
    group.wait_for_switches()
    group.run_command("release", "_unknown")
    group.apply_slice(build_spec("chain", "chain-lan"))

    def wait_for_refusal(description):
        wait_until(lambda: step in capfd.readouterr().err, description)

    with run_streams(*map(group.connect_client, ("chain-lan", "chain-wan")), HOST, SERVER):
        with pytest.raises(subprocess.CalledProcessError):
            group.run_command("rollout", "--all", "--exec", "true")
        wait_for_refusal("the rollout's refusal")

        group.install_programs(PROGRAMS, "gw1", "s5", *NAMES)
        assert group.restart_in_place("gw1").returncode != 0
        wait_for_refusal("the gateway's refusal")
        group.start_switches("s5")
        wait_for_refusal("the switch's refusal")
        group.stop_switches("s5")

        for name in NAMES:
            group.stop_controllers(name)
            group.start_controller(name)
            group.wait_for_voters()
        # Exceeds the time after which the controllers raise the store of a stopped cluster.
        time.sleep(6)
        assert step in group.send_request("c1", "api", "/v1/status")
        assert group.get_upgrade_status()["active_level"] == 3

        group.install_programs(PREVIOUS_PROGRAMS, *NAMES)
        group.stop_controllers(*NAMES)
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        assert group.send_request("c1", "api", "/v1/upgrade/finalize", {})
        wait_until(lambda: group.get_upgrade_status()["active_level"] == PREVIOUS_LEVEL, "level 4")
        group.replace_processes(PROGRAMS, "c1", "gw1")


def test_the_rolling_restart_scenario_passes_as_an_upgrade(tmp_path):
    """It moves attachments between gateways of both releases, under the lab's checker."""
    shutil.copy(PROGRAMS / "zinnia-lab", tmp_path)
    for name in ("zinnia-controller", "zinnia-switch"):
        # $2 is the process's name. Only its first start runs the previous release.
        (tmp_path / name).write_text(
            f'#!/bin/sh\nmkdir "{tmp_path}/previous-$2" && exec "{PREVIOUS_PROGRAMS / name}" "$@"\n'
            f'rmdir "{tmp_path}/previous-$2" && exec "{PROGRAMS / name}" "$@"\n')
        (tmp_path / name).chmod(0o700)
    subprocess.run([tmp_path / "zinnia-lab", "run", ROOT / "scenarios/ci/rolling-restart.yaml",
                    "--report", "report.json", "--keep-logs"], cwd=tmp_path, check=True)
    packets = json.loads((tmp_path / "report.json").read_text())["packets"]
    assert int(packets["delivered"]) == int(packets["sent"]) > 0
    assert not list(tmp_path.glob("previous-*"))
