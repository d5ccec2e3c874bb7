"""All-active attachments on real processes, without and with shards."""

import collections
import socket
import struct
import time

import pytest
from scapy.layers.inet import IP, UDP

from harness import TIMEOUT_S, Attachment, serialize_frame, start_child, wait_until
from lane_client import LaneClient
from test_gateway_moves import pause_switch, run_cli

GATEWAYS = ["gw1", "gw2"]
FLOW_COUNT = 32
# A flow's index and a sequence number follow as Ethernet padding.
TRAILER = struct.Struct("!II")
FRAMES = [serialize_frame(IP(src=f"10.0.0.{index + 1}", dst="192.0.2.1") / UDP() / bytes(30))
          for index in range(FLOW_COUNT)]


class Tenant:
    """Sends on every flow in both directions whenever it waits, and checks their order."""

    def __init__(self, cluster, shard_count, client_class=LaneClient, **stream):
        self.cluster = cluster
        vswitch = {"name": "edge", "functions": [{"meter": {}}]}
        if shard_count > 1:
            vswitch["sharding"] = {"min_shards": shard_count, "max_shards": shard_count}
        self.spec = {
            "name": "lanes",
            "attachments": [
                {"name": side, "gateways": GATEWAYS, "all_active": True,
                 "stream": {"listen": f"unix:{cluster.directory}/{side}-{{gateway}}", **stream}}
                for side in ("lan", "wan")],
            "vswitches": [vswitch],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}
        cluster.call_api("PUT", "slices/lanes", self.spec)
        self.clients = {
            side: client_class({name: f"{cluster.directory}/{side}-{name}" for name in GATEWAYS})
            for side in ("lan", "wan")}
        self.sent_count = self.lost_count = 0
        self.received_ends = {(side, index): 0
                              for side in self.clients for index in range(FLOW_COUNT)}
        self.counts_by_gateway = collections.Counter()
        self.run_until(lambda: self.has_lanes(GATEWAYS), sends_frames=False)

    def has_lanes(self, names):
        return all(client.list_started_gateways() == names for client in self.clients.values())

    def run_until(self, condition, sends_frames=True):
        deadline = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline, self.cluster.call_api("GET", "slices/lanes")
            self.exchange_frames(sends_frames)
            time.sleep(0.004)

    def exchange_frames(self, sends_frames=True):
        for side, client in self.clients.items():
            for index, frame in enumerate(FRAMES if sends_frames else []):
                client.send_frame(index, frame + TRAILER.pack(index, self.sent_count))
            self.receive_frames(side)
        self.sent_count += sends_frames

    def receive_frames(self, side):
        for gateway, frame in self.clients[side].poll_connections():
            index, sequence = TRAILER.unpack(frame[-TRAILER.size:])
            assert frame[:-TRAILER.size] == FRAMES[index]
            assert sequence >= self.received_ends[side, index], "duplicated or reordered"
            self.lost_count += sequence - self.received_ends[side, index]
            self.received_ends[side, index] = sequence + 1
            self.counts_by_gateway[gateway] += 1

    def wait_for_delivery(self):
        self.exchange_frames()
        self.run_until(lambda: min(self.received_ends.values()) == self.sent_count, False)

    def run_operation(self, **request):
        path = f"operations/{self.cluster.call_api('POST', 'operations', request)['id']}"
        self.run_until(lambda: self.cluster.call_api("GET", path)["state"] != "STATE_RUNNING")
        return self.cluster.call_api("GET", path)

    def expect_both_lanes(self):
        self.run_until(lambda: self.has_lanes(GATEWAYS))
        self.counts_by_gateway.clear()
        self.wait_for_delivery()
        assert sorted(self.counts_by_gateway) == GATEWAYS


@pytest.fixture(name="tenant", params=[1, 3], ids=["unsharded", "sharded"])
def create_tenant(cluster, request):
    tenant = Tenant(cluster, request.param)
    tenant.expect_both_lanes()
    yield tenant
    for client in tenant.clients.values():
        for name in list(client.connections):
            client.close_connection(name)
    cluster.call_api("DELETE", "slices/lanes")
    cluster.call_api("POST", "slices/lanes/release", {"force": True})
    wait_until(lambda: not list(cluster.directory.glob("?an-gw?")), "the sockets to close")


def test_a_gateway_is_drained_restarted_and_returned_without_loss(tenant):
    assert tenant.run_operation(drain={"of": {"name": "gw1"}})["safe_to_stop"] == ["gw1"]
    tenant.cluster.start_switch("gw1", tenant.cluster.kill_switch("gw1"))
    assert tenant.has_lanes(["gw2"])
    result = run_cli(tenant.cluster, "drain", "gw2", "--dry-run")
    assert "lanes/lan" in result.stdout and "safe to stop: gw2" not in result.stdout
    tenant.run_operation(uncordon={"name": "gw1"})
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0


def test_a_gateway_hands_over_its_lanes_on_sigterm(tenant):
    cluster = tenant.cluster
    # Only a process that the test has started may exit.
    tenant.run_operation(drain={"of": {"name": "gw1"}})
    arguments = cluster.kill_switch("gw1")
    cluster.start_switch("gw1", arguments)
    tenant.run_operation(uncordon={"name": "gw1"})
    tenant.expect_both_lanes()
    process = cluster.restarted_switches.pop("gw1")
    process.terminate()
    tenant.run_until(lambda: process.poll() is not None)
    cluster.start_switch("gw1", arguments)
    tenant.expect_both_lanes()
    assert (process.returncode, tenant.lost_count) == (0, 0)
    drain = cluster.call_api("GET", "operations")["operations"][-1]
    assert [move["state"] for move in drain["moves"]] == ["STATE_COMMITTED"] * 2
    path = f"moves/{drain['moves'][0]['id']}"
    traffic = wait_until(lambda: cluster.call_api("GET", path).get("traffic"), "the lane's counts")
    assert traffic["packets_dropped"] == "0"


def test_an_update_removes_and_adds_a_gateway_without_loss(tenant):
    for names in (["gw2"], ["gw1"], GATEWAYS):
        for attachment in tenant.spec["attachments"]:
            attachment["gateways"] = names
        tenant.cluster.call_api("PUT", "slices/lanes", tenant.spec)
        tenant.run_until(lambda: tenant.has_lanes(names))
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0


def test_a_restart_in_place_keeps_the_sessions(tenant):
    cluster = tenant.cluster
    arguments = cluster.kill_switch("gw1")
    tenant.run_until(lambda: tenant.has_lanes(["gw2"]), sends_frames=False)
    cluster.start_switch("gw1", arguments)
    tenant.run_until(lambda: tenant.has_lanes(GATEWAYS), sends_frames=False)
    connection = tenant.clients["lan"].connections["gw1"]
    request = start_child([arguments[0], "--restart", str(cluster.restarted_switches["gw1"].pid)])
    tenant.run_until(lambda: request.poll() is not None)
    assert request.returncode == 0
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0 and tenant.clients["lan"].connections["gw1"] is connection


def wait_for_eviction(tenant):
    tenant.run_until(lambda: tenant.has_lanes(["gw2"]) and not any(
        client.unanswered_losses for client in tenant.clients.values()))
    tenant.wait_for_delivery()
    tenant.lost_count = 0


def test_every_flow_continues_after_a_kill(tenant):
    arguments = tenant.cluster.kill_switch("gw1")
    wait_for_eviction(tenant)
    tenant.cluster.start_switch("gw1", arguments)
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0


def test_a_dead_gateway_is_drained(tenant):
    arguments = tenant.cluster.kill_switch("gw1")
    wait_for_eviction(tenant)
    assert tenant.run_operation(drain={"of": {"name": "gw1"}})["safe_to_stop"] == ["gw1"]
    tenant.cluster.start_switch("gw1", arguments)
    tenant.run_operation(uncordon={"name": "gw1"})
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0


def test_a_tcp_client_opens_one_session_after_another(tenant):
    """The gateways share a network namespace, so only one can have the TCP port."""
    client = tenant.clients["lan"]
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        client.addresses = {"gw1": reservation.getsockname()}
        tenant.spec["attachments"][0].update(
            gateways=["gw1"], stream={"listen": f"127.0.0.1:{reservation.getsockname()[1]}"})
        tenant.cluster.call_api("PUT", "slices/lanes", tenant.spec)
        for _ in range(3):
            for name in list(client.connections):
                client.close_connection(name)
            tenant.run_until(lambda: client.list_started_gateways() == ["gw1"]
                             and not client.unanswered_losses, sends_frames=False)
            tenant.wait_for_delivery()
    assert tenant.lost_count == 0


def test_a_paused_gateway_is_evicted_and_delivers_no_old_frame(tenant):
    with pause_switch(tenant.cluster, "gw1"):
        wait_for_eviction(tenant)
    tenant.expect_both_lanes()
    assert tenant.lost_count == 0


def test_a_client_without_lanes_is_reported(tenant):
    tenant.clients["lan"].close_connection("gw1")
    client = Attachment(tenant.cluster.directory / "lan-gw1")
    client.send_packets(FRAMES[0])
    wait_until(lambda: "without an open record" in run_cli(
        tenant.cluster, "describe", "slice", "lanes").stdout, "the error")
    client.close_socket()
