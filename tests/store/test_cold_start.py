"""What a cluster that starts from its disks must not give to another subscriber or tenant."""

import pathlib
import tempfile
from collections.abc import Iterator

import pytest

from controller_group import NAMES, PROGRAMS
from harness import wait_until
from known_bugs import check_promise, mark_known_bug
from nat_support import POOL, SERVER, make_udp
from switch_group import SWITCH_NAMES, build_spec
from test_restore import lose_deletion
from upgrade_group import PREVIOUS_PROGRAMS, UpgradeGroup

HOST_NAMES = SWITCH_NAMES[:4]
# Two random sets of this size in one range of 28,224 ports share about 35.
FLOW_COUNT = 1000


@pytest.fixture(name="group")
def create_group() -> Iterator[UpgradeGroup]:
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with UpgradeGroup(pathlib.Path(directory)) as group:
            yield group


def start_cluster(group: UpgradeGroup, programs: pathlib.Path) -> None:
    group.install_programs(programs, *NAMES, *SWITCH_NAMES)
    group.start_controllers(*NAMES)
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_voters()
    group.wait_for_switches()


def get_vswitch(group: UpgradeGroup) -> dict:
    return group.get_resource("slices/acme")["vswitches"][0]


def wait_for_state_loss(group: UpgradeGroup, former_view: dict) -> None:
    wait_until(lambda: get_vswitch(group)["state_lost_at_s"] != former_view["state_lost_at_s"],
               "a loss of state")
    group.wait_for_health("acme")


def open_flows(group: UpgradeGroup, subscriber: str) -> set[int]:
    """Returns their outside ports."""
    wan, lan = map(group.connect_client, ("acme-wan", "port1"))
    lan.send_packets(*(make_udp(subscriber, 1000 + index, SERVER, 53)
                       for index in range(FLOW_COUNT)))
    ports = {wan.receive_packet().sport for _ in range(FLOW_COUNT)}
    wan.close_socket()
    lan.close_socket()
    return ports


@pytest.mark.parametrize("is_finalized", [True, False])
def test_a_nat_reuses_no_port_after_a_cold_upgrade_and_a_further_loss(group: UpgradeGroup,
                                                                      is_finalized: bool) -> None:
    """FN-1850."""
    start_cluster(group, PREVIOUS_PROGRAMS)
    group.apply_slice(build_spec("acme", "port1", [{"nat": {"pool": [POOL]}}]))
    lost_ports = open_flows(group, "10.0.0.1")
    view = get_vswitch(group)
    group.stop_controllers(*NAMES)
    group.stop_switches(*SWITCH_NAMES)
    start_cluster(group, PROGRAMS)
    wait_for_state_loss(group, view)
    ports = open_flows(group, "10.0.0.2")
    assert not ports & lost_ports
    lost_ports |= ports
    if is_finalized:
        group.run_command("upgrade", "finalize")
    # A move takes longer than the report of a claim.
    group.run_command("move", "acme", "--to", get_vswitch(group)["backups"][0])
    view = get_vswitch(group)
    group.stop_switches(*HOST_NAMES)
    group.start_switches(*HOST_NAMES)
    wait_for_state_loss(group, view)
    assert not open_flows(group, "10.0.0.3") & lost_ports


@mark_known_bug("RST-15")
def test_old_disks_reopen_no_deleted_socket_of_a_gateway_without_a_record(
        group: UpgradeGroup) -> None:
    start_cluster(group, PROGRAMS)
    group.apply_slice(build_spec("acme", "port1"))
    lose_deletion(group)
    group.stop_switches(*SWITCH_NAMES)
    start_cluster(group, PROGRAMS)
    deleted_socket = group.directory / "port1"
    wait_until(lambda: deleted_socket.exists()
               or (get_vswitch(group)["health"] == "HEALTH_PROTECTED"
                   and "apply the slice again" in str(group.get_resource("slices/acme"))),
               "the attachment's confirmation")
    check_promise(not deleted_socket.exists(), "the deleted slice's socket is open")
