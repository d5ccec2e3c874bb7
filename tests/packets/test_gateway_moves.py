"""The start and stop records of docs/gateways.md, and the commands that move an attachment."""

import contextlib
import json
import os
import pathlib
import signal
import struct
import subprocess
import time

import pytest
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import ARP, Ether

from harness import ETHERNET, TIMEOUT_S, Attachment, wait_until

PACKET = IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=7000)


def run_cli(cluster, *arguments):
    program = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"
    return subprocess.run([program, *arguments], env=cluster.environment,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                          timeout=TIMEOUT_S, check=False)


@contextlib.contextmanager
def pause_switch(cluster, name):
    restarted = cluster.restarted_switches.get(name)
    process_id = restarted.pid if restarted else cluster.find_process(name)[0]
    os.kill(process_id, signal.SIGSTOP)
    try:
        # The packet thread keeps running until another thread has taken the signal.
        wait_until(lambda: all("State:\tT" in path.read_text() for path in
                               pathlib.Path(f"/proc/{process_id}/task").glob("*/status")),
                   f"every thread of {name} to stop")
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def build_spec(cluster, **lan):
    return {
        "name": "mobile",
        "attachments": [
            {"name": "lan", **lan},
            {"name": "wan", "gateway": "gw2",
             "stream": {"listen": f"unix:{cluster.directory}/wan"}}],
        "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


class MobileSlice:
    """`lan` starts on gw1, where `source` is its client."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.clients = []
        self.spec = build_spec(cluster, gateways=["gw1", "gw2"],
                               stream={"listen": f"unix:{cluster.directory}/lan-{{gateway}}"})
        cluster.call_api("PUT", "slices/mobile", self.spec)
        wait_until(lambda: cluster.call_api("GET", "slices/mobile")["health"] == "HEALTH_PROTECTED"
                   and self.get_lan()["standbys"] == ["gw2"], "a standby")
        self.wan, self.source = self.connect_client("wan"), self.connect_client("lan-gw1")
        self.start_record = self.source.receive_frame()
        self.expect_traffic(self.source)

    def connect_client(self, socket_name):
        self.clients.append(Attachment(self.cluster.directory / socket_name))
        return self.clients[-1]

    def get_lan(self):
        return self.cluster.call_api("GET", "slices/mobile")["attachments"][0]

    def expect_traffic(self, client):
        for sender, receiver in ((self.wan, client), (client, self.wan)):
            sender.send_packets(PACKET)
            receiver.expect_packets(PACKET)

    def start_move(self, target="gw2"):
        request = {"move": {"slice": "mobile", "vswitch": "lan", "to": target}}
        return self.cluster.call_api("POST", "operations", request)["id"]

    def wait_for_operation(self, operation_id):
        return self.cluster.call_api("GET", f"operations/{operation_id}?wait_s=50")


@pytest.fixture(name="tenant")
def create_mobile_slice(cluster):
    tenant = MobileSlice(cluster)
    yield tenant
    for client in tenant.clients:
        client.close_socket()
    cluster.call_api("DELETE", "slices/mobile")
    cluster.call_api("POST", "slices/mobile/release", {"force": True})


def test_a_client_changes_gateways_without_loss(tenant):
    target = tenant.connect_client("lan-gw2")
    operation_id = tenant.start_move()
    assert tenant.source.receive_frame() == b""
    tenant.wan.send_packets(PACKET / "waits")
    tenant.source.send_packets(PACKET / "last", b"")
    epoch, term = struct.unpack("!QI", tenant.start_record)
    assert struct.unpack("!QI", target.receive_frame()) == (epoch, term + 1)
    target.send_packets(PACKET / "first")
    target.expect_packets(PACKET / "waits")
    tenant.wan.expect_packets(PACKET / "last", PACKET / "first")
    assert tenant.wait_for_operation(operation_id)["state"] == "STATE_SUCCEEDED"
    assert not any(map(int, tenant.cluster.call_api(
        "GET", "slices/mobile/statistics")["drops"].values()))
    # An update does not return the attachment to its first gateway.
    tenant.cluster.call_api("PUT", "slices/mobile", {**tenant.spec, "limits": {"flows": 5000}})
    assert tenant.get_lan()["gateway"] == "gw2"
    tenant.expect_traffic(target)


def test_a_dry_run_needs_a_client_at_the_target(tenant):
    """OPS-521."""
    def run_dry_move():
        return run_cli(tenant.cluster, "move", "mobile/lan", "--to", "gw2", "--dry-run")

    cause = "the stream client is not connected to gateway gw2"
    wait_until(lambda: cause in run_dry_move().stdout, "the refusal of the dry run")
    assert cause in run_cli(tenant.cluster, "drain", "gw1", "--dry-run").stdout
    tenant.connect_client("lan-gw2")
    wait_until(lambda: run_dry_move().returncode == 0, "the success of the dry run")


def test_the_check_of_an_excluded_gateway_needs_a_client_at_the_target(tenant):
    """OPS-805."""
    lan, wan = tenant.spec["attachments"]
    spec = {**tenant.spec, "attachments": [{
        "name": "lan", "gateway": "gw2",
        "stream": {"listen": lan["stream"]["listen"].format(gateway="gw2")}}, wan]}

    def get_refusal():
        try:
            tenant.cluster.call_api("POST", "slices/mobile/check", spec)
        except RuntimeError as error:
            return str(error)
        return ""

    assert "client is not connected to gateway gw2" in wait_until(get_refusal, "a refusal")
    tenant.connect_client("lan-gw2")
    wait_until(lambda: not get_refusal(), "the success of the check")


def test_a_move_keeps_every_neighbor_and_the_frames_that_wait_for_one(tenant):
    def build_arp(operation, host):
        return ARP(op=operation, psrc=f"10.0.0.{host}", pdst="10.0.0.1", hwsrc=ETHERNET.src)

    def build_datagram(host):
        return IP(src="192.0.2.1", dst=f"10.0.0.{host}") / UDP() / (b"x" * 1400)

    def receive_first(client, predicate):
        return next(filter(predicate, iter(client.receive_frame, None)))

    def is_arp_for(host):
        return lambda frame: ARP in Ether(frame) and Ether(frame).pdst == f"10.0.0.{host}"

    tenant.spec["attachments"][0].update(addresses=["10.0.0.1/24"], mac_address=ETHERNET.dst)
    tenant.cluster.call_api("PUT", "slices/mobile", tenant.spec)
    receive_first(tenant.source, is_arp_for(1))
    tenant.source.send_packets(*(build_arp("who-has", host) for host in range(3, 200)))
    receive_first(tenant.source, is_arp_for(199))
    tenant.wan.send_packets(*[build_datagram(2)] * 100, build_datagram(199))
    receive_first(tenant.source, lambda frame: IP in Ether(frame))

    target = tenant.connect_client("lan-gw2")
    operation_id = tenant.start_move()
    receive_first(tenant.source, lambda frame: frame == b"")
    tenant.source.send_packets(b"")
    receive_first(target, lambda frame: len(frame) > 12 and is_arp_for(2)(frame))
    target.send_packets(build_arp("is-at", 2))
    tenant.wan.send_packets(build_datagram(3))
    destinations = [Ether(receive_first(target, lambda frame: IP in Ether(frame)))[IP].dst
                    for _ in range(101)]
    assert sorted(destinations) == ["10.0.0.2"] * 100 + ["10.0.0.3"]
    assert tenant.wait_for_operation(operation_id)["state"] == "STATE_SUCCEEDED"


def test_a_move_aborts_unless_the_client_is_connected_to_the_target(tenant):
    result = run_cli(tenant.cluster, "move", "mobile/lan", "--to", "gw2")
    assert result.returncode != 0
    assert "the stream client is not connected to gateway gw2" in result.stdout
    tenant.expect_traffic(tenant.source)


def test_the_source_continues_if_the_client_answers_too_late(tenant):
    tenant.connect_client("lan-gw2")
    operation_id = tenant.start_move()
    assert tenant.source.receive_frame() == b""
    tenant.wan.send_packets(PACKET / "waits")
    assert "has not answered the stop record" in tenant.wait_for_operation(operation_id)["detail"]
    tenant.source.send_packets(b"")
    tenant.source.expect_packets(tenant.start_record, PACKET / "waits")
    tenant.expect_traffic(tenant.source)


def test_a_dry_run_lists_moves_and_blockers(tenant):
    tenant.connect_client("lan-gw2")
    wait_until(lambda: run_cli(tenant.cluster, "drain", "gw1", "--dry-run").returncode == 0,
               "the report of the client")
    plan = json.loads(run_cli(tenant.cluster, "drain", "gw1", "--dry-run", "-o", "json").stdout)
    assert [(move["vswitch"], move["target"]) for move in plan["moves"]] == [("lan", "gw2")]
    assert plan["safe_to_stop"] == ["gw1"]
    result = run_cli(tenant.cluster, "move", "mobile/lan", "--to", "gw2", "--dry-run")
    assert result.returncode == 0 and "mobile/lan: gw1 -> gw2 would move" in result.stdout
    assert "mobile/lan" in run_cli(tenant.cluster, "describe", "switch", "gw1").stdout
    assert "s1 is not one of its gateways (gw1, gw2)" in run_cli(
        tenant.cluster, "move", "mobile/lan", "--to", "s1").stdout
    assert "attachment mobile/wan, which cannot move: its slice file names one" in run_cli(
        tenant.cluster, "drain", "gw2", "--dry-run").stdout
    assert tenant.get_lan()["gateway"] == "gw1"
    tenant.expect_traffic(tenant.source)


def test_a_standby_takes_over_from_a_killed_gateway(tenant):
    target = tenant.connect_client("lan-gw2")
    arguments = tenant.cluster.kill_switch("gw1")
    try:
        assert target.receive_frame() > tenant.start_record
        tenant.expect_traffic(target)
    finally:
        tenant.cluster.start_switch("gw1", arguments)
    wait_until(lambda: tenant.get_lan()["standbys"] == ["gw1"], "gw1 as the standby")
    assert tenant.get_lan()["takeover_count"] == "1"
    assert "mobile/lan: gateway gw2 has taken over from gw1" in run_cli(
        tenant.cluster, "events").stdout


def test_a_paused_gateway_loses_nothing_and_is_not_replaced(tenant: MobileSlice) -> None:
    """GW-14."""
    tenant.connect_client("lan-gw2")
    packets = [PACKET / str(index) for index in range(40)]
    with pause_switch(tenant.cluster, "gw1"):
        for packet in packets:
            tenant.source.send_packets(packet)
            tenant.wan.send_packets(packet)
            time.sleep(0.025)
    tenant.source.expect_packets(*packets)
    tenant.wan.expect_packets(*packets)
    assert (tenant.get_lan()["gateway"], tenant.get_lan()["takeover_count"]) == ("gw1", "0")


def test_a_deposed_gateway_sends_nothing_to_a_new_connection(tenant):
    target = tenant.connect_client("lan-gw2")
    with pause_switch(tenant.cluster, "gw1"):
        # The gateway handles the connection first when it resumes.
        reconnected = tenant.connect_client("lan-gw1")
        tenant.wan.send_packets(PACKET / "old")
        epoch, _ = struct.unpack("!QI", target.receive_frame())
        tenant.wan.send_packets(PACKET / "new")
        while not target.receive_frame().endswith(b"new"):
            pass
    wait_until(lambda: tenant.get_lan()["standbys"] == ["gw1"], "gw1 as the standby")
    operation_id = tenant.start_move("gw1")
    assert target.receive_frame() == b""
    target.send_packets(b"")
    assert reconnected.receive_frame() == struct.pack("!QI", epoch, 1)
    assert tenant.wait_for_operation(operation_id)["state"] == "STATE_SUCCEEDED"
    tenant.expect_traffic(reconnected)


def test_a_move_to_a_deposed_gateway_needs_the_answer_to_its_stop_record(tenant):
    target = tenant.connect_client("lan-gw2")
    with pause_switch(tenant.cluster, "gw1"):
        assert target.receive_frame() > tenant.start_record
    wait_until(lambda: tenant.get_lan()["standbys"] == ["gw1"], "gw1 as the standby")
    detail = tenant.wait_for_operation(tenant.start_move("gw1"))["detail"]
    assert "the stream client is not connected to gateway gw1" in detail
    tenant.expect_traffic(target)
    assert tenant.source.receive_frame() == b""
    tenant.source.send_packets(b"")
    operation_id = tenant.start_move("gw1")
    assert target.receive_frame() == b""
    target.send_packets(b"")
    assert tenant.wait_for_operation(operation_id)["state"] == "STATE_SUCCEEDED"


def test_a_client_with_one_connection_gets_no_stop_record_in_a_takeover_and_its_reversal(tenant):
    with pause_switch(tenant.cluster, "gw1"):
        wait_until(lambda: tenant.get_lan()["gateway"] == "gw2", "the takeover")
    wait_until(lambda: tenant.get_lan()["standbys"] == ["gw1"], "gw1 as the standby")
    assert tenant.wait_for_operation(tenant.start_move("gw1"))["state"] == "STATE_SUCCEEDED"
    assert tenant.source.receive_frame() > tenant.start_record
    tenant.expect_traffic(tenant.source)


STREAM = {"stream": {"listen": "unix:./unused"}}
VXLAN = {"vni": 1, "remote": "127.0.0.2"}


@pytest.mark.parametrize("lan, error", [
    ({"gateway": "gw1", "site": "core", **STREAM}, "only one of gateway, gateways and site"),
    ({"gateways": ["gw1", "gw1"], **STREAM}, "gateway gw1 is listed twice"),
    ({"gateways": ["gw1", "s1"], **STREAM}, "switch s1 is not a gateway"),
    ({"site": "moon", **STREAM}, "unknown site"),
    ({"site": "core", "tap": {"name": "tap0"}}, "a TAP device belongs to one machine"),
    ({"site": "core", "vxlan": VXLAN}, "several gateways need a floating address"),
    ({"site": "core", "vxlan": {**VXLAN, "floating_interface": "absent0"}},
     "expected the floating address"),
])
def test_an_invalid_choice_of_gateways_is_refused(cluster, lan, error):
    with pytest.raises(RuntimeError, match=error):
        cluster.call_api("POST", "slices/mobile/check", build_spec(cluster, **lan))
