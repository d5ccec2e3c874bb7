"""What a switch hands over between SIGTERM and its exit."""

import contextlib
import signal
import subprocess
import types

import pytest

from controller_group import NAMES
from harness import TIMEOUT_S, wait_until
from nat_support import HOST, SERVER
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec
from test_gateway_moves import PACKET
from test_live_updates import run_streams


@pytest.fixture(name="group")
def start_group(tmp_path_factory):
    # The name is short because of the size limit of a Unix socket address.
    with SwitchGroup(tmp_path_factory.mktemp("g")) as group:
        group.switch_log = group.enter_context(open(group.directory / "switches.log", "ab"))
        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        yield group


def create_slice(group, **lan):
    spec = build_spec("acme", "lan")
    spec["vswitches"][0].update(initial_switch="s1", initial_backups=["s2", "s3"])
    if lan:
        spec["attachments"][0] = {"name": "lan", **lan}
    group.apply_slice(spec)


@contextlib.contextmanager
def run_traffic(group):
    create_slice(group)
    with run_streams(*map(group.connect_client, ("lan", "acme-wan")), HOST, SERVER):
        yield


def terminate_switches(group, *names):
    for name in names:
        group.switches[name].terminate()
    for name in names:
        assert group.switches.pop(name).wait(TIMEOUT_S) == 0


def get_vswitch(group):
    return group.get_resource("slices/acme")["vswitches"][0]


def begin_gateway_stop(group, *command):
    """Returns the clients while gw1 waits for the answer to its stop record.

    With `command`, that starts the move before the signal.
    """
    create_slice(group, gateways=["gw1", "gw2"], stream={"listen": "unix:./lan-{gateway}"})
    wait_until(lambda: group.get_resource("slices/acme")["attachments"][0]["standbys"], "standby")
    clients = types.SimpleNamespace(source=group.connect_client("lan-gw1"),
                                    target=group.connect_client("lan-gw2"),
                                    wan=group.connect_client("acme-wan"))
    assert len(clients.source.receive_frame()) == 12
    if command:
        group.run_command(*command)
        assert clients.source.receive_frame() == b""
    group.switches["gw1"].terminate()
    if not command:
        assert clients.source.receive_frame() == b""
    return clients


def test_a_majority_of_a_replica_set_stops_at_once_without_a_failover(group):
    group.start_switches("s5")
    group.wait_for_switches((*SWITCH_NAMES, "s5"))
    with run_traffic(group):
        terminate_switches(group, "s1", "s2")
        view = get_vswitch(group)
        assert {view["primary"], *view["backups"]} == {"s3", "s4", "s5"}
        assert view["failover_count"] == "0"
    wait_until(lambda: "switch s1 is not connected" in group.get_resource("status")["problems"],
               "a problem that names s1")
    group.start_switches("s1", "s2")
    group.wait_for_switches((*SWITCH_NAMES, "s5"))
    group.run_command("move", "acme", "--to", "s1")


def test_a_gateway_hands_over_its_attachment(group):
    clients = begin_gateway_stop(group)
    clients.wan.send_packets(PACKET / "waits")
    clients.source.send_packets(PACKET / "last", b"")
    assert len(clients.target.receive_frame()) == 12
    assert group.switches.pop("gw1").wait(TIMEOUT_S) == 0
    clients.target.expect_packets(PACKET / "waits")
    clients.wan.expect_packets(PACKET / "last")
    group.start_switches("gw1")
    wait_until(lambda: group.get_resource("slices/acme")["attachments"][0]["standbys"] == ["gw1"],
               "gw1 as a standby")
    assert group.get_resource("slices/acme")["attachments"][0]["takeover_count"] == "0"


def test_a_gateway_repeats_the_move_for_a_client_that_is_behind(group):
    clients = begin_gateway_stop(group)
    # The start record of the aborted move, and the stop record of the next.
    assert len(clients.source.receive_frame()) == 12
    assert clients.source.receive_frame() == b""
    clients.wan.send_packets(PACKET / "waits")
    clients.source.send_packets(b"", PACKET / "last", b"")
    assert len(clients.target.receive_frame()) == 12
    assert group.switches.pop("gw1").wait(TIMEOUT_S) == 0
    clients.target.expect_packets(PACKET / "waits")
    clients.wan.expect_packets(PACKET / "last")
    assert "without a complete drain" not in group.read_log("switches")


def test_a_gateway_waits_for_the_move_of_another_operation(group):
    clients = begin_gateway_stop(group, "drain", "gw1", "--no-wait")
    with pytest.raises(subprocess.TimeoutExpired):
        group.switches["gw1"].wait(1)
    clients.source.send_packets(PACKET / "last", b"")
    assert group.switches.pop("gw1").wait(TIMEOUT_S) == 0
    clients.wan.expect_packets(PACKET / "last")
    assert "without a complete drain" not in group.read_log("switches")


def test_a_second_signal_ends_the_drain(group):
    begin_gateway_stop(group)
    terminate_switches(group, "gw1")
    assert "without a complete drain" not in group.read_log("switches")
    group.start_switches("gw1")
    wait_until(lambda: group.get_resource("operations")["operations"][0]["state"]
               != "STATE_RUNNING", "the end of the drain")
    assert not group.get_resource("switches/gw1")["cordoned"]


@pytest.mark.parametrize("stopped_count, cause", [(3, "is connected"), (2, "has started it")])
def test_a_primary_hands_over_to_a_backup_without_a_quorum(group, stopped_count, cause):
    # No election can replace the primary within the test.
    group.stop_switches(*SWITCH_NAMES)
    group.start_switches(*SWITCH_NAMES, failure_timeout_ms=3_600_000)
    group.wait_for_switches()
    with run_traffic(group):
        group.stop_controllers(*NAMES[:stopped_count])
        terminate_switches(group, "s1")
    log = group.read_log("switches")
    assert f"no controller {cause}" in log
    assert "no backup has taken over" not in log


def test_a_switch_without_a_target_names_the_blocker(group):
    create_slice(group)
    terminate_switches(group, "gw1")
    assert "acme/lan, which cannot move" in group.read_log("switches")


@pytest.mark.parametrize("batch_size", [1, len(SWITCH_NAMES)])
def test_a_whole_cluster_stops_before_the_timeout(group, batch_size):
    create_slice(group, gateways=["gw1", "gw2"], stream={"listen": "unix:./lan-{gateway}"})
    for index in range(0, len(SWITCH_NAMES), batch_size):
        terminate_switches(group, *SWITCH_NAMES[index:index + batch_size])


def test_sigint_starts_no_drain(group):
    create_slice(group)
    group.switches["s1"].send_signal(signal.SIGINT)
    assert group.switches.pop("s1").wait(TIMEOUT_S) == 0
    assert group.get_resource("operations")["operations"] == []
