"""Restores, rebuilds and losses of the store, with switches that run slices."""

import json
import pathlib
import subprocess
import tempfile

import pytest
from scapy.layers.inet import IP, UDP

from controller_group import NAMES
from switch_group import SWITCH_NAMES, SwitchGroup

# Written by version 0.2.0 after moves, a key rotation, a rebuild and a deletion: the data
# directories of c1 to c3, store.backup, and the API's answers in expected.json.
RELEASED_DATA = pathlib.Path(__file__).parent / "data-0.2.0.tar.xz"
PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=5000, dport=6000)


@pytest.fixture(name="group")
def create_group():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with SwitchGroup(pathlib.Path(directory)) as group:
            yield group


@pytest.mark.parametrize("source", ["store", "backup"])
def test_data_of_version_0_2_0_opens_and_its_slices_start(group, source):
    subprocess.run(["tar", "-xf", RELEASED_DATA, "-C", group.directory], check=True)
    expected = json.loads((group.directory / "expected.json").read_text())
    if source == "backup":
        group.restart_with_empty_disks("--store-restore", group.directory / "store.backup")
    else:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
    group.start_switches(*SWITCH_NAMES)
    assert len(group.get_resource("slices")["slices"]) == len(expected["slices"])
    for view in expected["slices"]:
        group.wait_for_health(view["name"])
        actual = group.get_resource(f"slices/{view['name']}")
        for field in ("id", "generation", "spec"):
            assert actual[field] == view[field]
    assert [(view["id"], view["state"]) for view in group.get_resource("operations")["operations"]
            ] == [(view["id"], view["state"]) for view in expected["operations"]]
    assert group.get_resource("slices/fixed/keys")["accepted_key_ids"] == [2]
    wan, lan = map(group.connect_client, ("fixed-wan", "fixed-lan"))
    lan.send_packets(PACKET)
    wan.expect_packets(PACKET)
