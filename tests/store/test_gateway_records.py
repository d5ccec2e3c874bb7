"""What gateways keep on disk starts a stopped cluster, and completes a restored store."""

import pathlib
import shutil
import subprocess
import tempfile
from collections.abc import Iterator

import pytest
from scapy.layers.inet import IP, UDP

from controller_group import NAMES
from harness import TIMEOUT_S, wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec

PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=5000, dport=6000)


@pytest.fixture(name="fabric")
def start_fabric() -> Iterator[SwitchGroup]:
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with SwitchGroup(pathlib.Path(directory)) as group:
            group.recording_gateways = {"gw1", "gw2", "gw3"}
            group.start_controllers(*NAMES)
            group.start_switches(*SWITCH_NAMES)
            group.wait_for_voters()
            group.wait_for_switches()
            group.apply_slice(build_spec("acme", "port1"))
            yield group


def kill_switches(fabric: SwitchGroup, *names: str) -> None:
    for name in names:
        fabric.switches[name].kill()
        fabric.switches.pop(name).wait(TIMEOUT_S)


def list_reserved_slices(fabric: SwitchGroup) -> set[str]:
    return {entry["slice"] for entry in fabric.get_resource("reservations")["reservations"]}


def create_and_delete_slice(fabric: SwitchGroup, gateway: str = "gw1") -> None:
    spec = build_spec("later", "port2")
    spec["attachments"][0]["gateway"] = gateway
    fabric.apply_slice(spec)
    fabric.run_command("delete", "slice", "later")
    wait_until(lambda: not (fabric.directory / "port2").exists(), "a closed socket")


def restore_backup(fabric: SwitchGroup, backup: pathlib.Path) -> None:
    fabric.restart_with_empty_disks("--store-restore", backup)
    fabric.wait_for_switches()


@pytest.mark.parametrize("has_records", [True, False])
def test_a_cluster_starts_by_itself_after_a_power_failure(fabric: SwitchGroup,
                                                          has_records: bool) -> None:
    """RST-1620."""
    for _ in range(2):
        kill_switches(fabric, *SWITCH_NAMES)
        fabric.stop_controllers(*NAMES)
        if not has_records:
            shutil.rmtree(fabric.directory / "gateways")
        fabric.start_switches(*SWITCH_NAMES)
        fabric.start_controllers(*NAMES)
        fabric.wait_for_voters()
        fabric.wait_for_switches()
        fabric.wait_for_health("acme")
        wan, lan = map(fabric.connect_client, ("acme-wan", "port1"))
        lan.send_packets(PACKET)
        wan.expect_packets(PACKET)
        assert not list_reserved_slices(fabric)


def test_a_restore_reserves_exactly_the_addresses_of_restarted_gateways(
        fabric: SwitchGroup) -> None:
    backup = fabric.write_backup()
    create_and_delete_slice(fabric)
    kill_switches(fabric, "gw1", "gw2")
    fabric.stop_controllers(*NAMES)
    fabric.start_switches("gw1", "gw2")
    restore_backup(fabric, backup)
    wait_until(lambda: list_reserved_slices(fabric) == {"later"}, "the end of _unknown")
    fabric.apply_slice(build_spec("acme", "port1"))
    fabric.apply_slice(build_spec("other", "port3"))
    with pytest.raises(subprocess.CalledProcessError):
        fabric.apply_slice(build_spec("next", "port2"))
    fabric.run_command("release", "later")
    # The record still has that address.
    kill_switches(fabric, "gw1")
    fabric.start_switches("gw1")
    fabric.wait_for_switches()
    fabric.apply_slice(build_spec("next", "port2"))


@pytest.mark.parametrize("gap", ["lost record", "stopped later gateway"])
def test_a_gap_in_the_records_leaves_the_release_to_an_operator(fabric: SwitchGroup,
                                                                gap: str) -> None:
    backup = fabric.write_backup()
    if gap == "lost record":
        create_and_delete_slice(fabric)
        kill_switches(fabric, "gw1")
        (fabric.directory / "gateways" / "gw1.gateway").unlink()
        fabric.start_switches("gw1")
    else:
        fabric.start_switches("gw3")
        fabric.wait_for_switches([*SWITCH_NAMES, "gw3"])
        create_and_delete_slice(fabric, "gw3")
        kill_switches(fabric, "gw3")
    restore_backup(fabric, backup)
    # This needs the reports of both gateways, and takes longer than an automatic release.
    wait_until(lambda: fabric.get_resource("slices/acme")["vswitches"][0]["health"]
               == "HEALTH_PROTECTED", "the vswitch's adoption")
    fabric.run_command("move", "acme", "--to", "s4")
    with pytest.raises(subprocess.CalledProcessError):
        fabric.apply_slice(build_spec("next", "port2"))
    assert "_unknown" in list_reserved_slices(fabric)


def test_a_gateway_refuses_a_corrupted_record(fabric: SwitchGroup) -> None:
    kill_switches(fabric, "gw1")
    (fabric.directory / "gateways" / "gw1.gateway").write_bytes(b"\xff" * 16)
    with tempfile.TemporaryFile() as fabric.switch_log:
        fabric.start_switches("gw1")
        assert fabric.switches.pop("gw1").wait(TIMEOUT_S) != 0
        fabric.switch_log.seek(0)
        assert b"gw1.gateway is unreadable or corrupted" in fabric.switch_log.read()
