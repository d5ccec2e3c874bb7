"""The stores and backups of earlier releases, which archive_release_data.py writes."""

import json
import pathlib
import subprocess
import tempfile

import pytest
from scapy.layers.inet import IP, UDP

from controller_group import NAMES
from harness import wait_until
from switch_group import SWITCH_NAMES, SwitchGroup

PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=5000, dport=6000)


@pytest.fixture(name="group")
def create_group():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with SwitchGroup(pathlib.Path(directory)) as group:
            yield group


def is_contained(expected: object, actual: object) -> bool:
    """Whether `actual` equals `expected`, except for keys that a later release has added."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        return all(is_contained(value, actual.get(key)) for key, value in expected.items())
    if isinstance(expected, list) and isinstance(actual, list):
        return len(expected) == len(actual) and all(map(is_contained, expected, actual))
    return expected == actual


def list_shard_ids(view: dict) -> list[str]:
    return [shard["id"] for vswitch in view["vswitches"] for shard in vswitch.get("shards", [])]


@pytest.mark.parametrize("source", ["store", "backup"])
@pytest.mark.parametrize("version", ["0.2.0", "0.2.1", "0.3.0", "0.3.1"])
def test_data_opens_and_its_slices_start(group, version, source):
    archive = pathlib.Path(__file__).parent / f"data-{version}.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", group.directory], check=True)
    expected = json.loads((group.directory / "expected.json").read_text())
    if source == "backup":
        group.restart_with_empty_disks("--store-restore", group.directory / "store.backup")
    else:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
    assert len(group.get_resource("slices")["slices"]) == len(expected["slices"])
    for view in expected["slices"]:
        actual = group.get_resource(f"slices/{view['name']}")
        for field in ("id", "generation", "spec"):
            assert is_contained(view[field], actual[field]), (view[field], actual[field])
        assert list_shard_ids(actual) == list_shard_ids(view)

    # After a restore or the rebuild of 0.2.0, the gateways need this for their new directory.
    group.run_command("release", "_unknown")
    for path, answer in expected.get("resources", {}).items():
        assert is_contained(answer, group.get_resource(path)), path

    group.start_switches(*SWITCH_NAMES)

    # After a restore, no gateway shows that the addresses still belong to these slices.
    def is_waiting_for_apply(name):
        view = group.get_resource(f"slices/{name}")
        return (all(vswitch["health"] == "HEALTH_PROTECTED" for vswitch in view["vswitches"])
                and all("apply the slice again" in attachment["detail"]
                        for attachment in view["attachments"]))

    if source == "backup":
        wait_until(lambda: all(is_waiting_for_apply(view["name"]) for view in expected["slices"]),
                   "every slice runs and asks for an apply")
        assert not [path for path in group.directory.iterdir() if path.is_socket()]
    for view in expected["slices"]:
        if source == "backup":
            group.apply_slice(view["spec"])
        group.wait_for_health(view["name"])
    assert [(view["id"], view["state"]) for view in group.get_resource("operations")["operations"]
            ] == [(view["id"], view["state"]) for view in expected["operations"]]
    assert group.get_resource("slices/fixed/keys")["accepted_key_ids"] == [2]
    wan, lan = map(group.connect_client, ("fixed-wan", "fixed-lan"))
    lan.send_packets(PACKET)
    wan.expect_packets(PACKET)
    assert group.get_resource("upgrade")["active_level"] == 4
    assert group.run_command("upgrade", "finalize") == "feature level 5 is active\n"
    group.run_command("move", "fixed", "--to", "s1")
    lan.send_packets(PACKET)
    wan.expect_packets(PACKET)
