"""Gateway moves, takeovers, lanes and restarts in place with half-full and full memif rings."""

import concurrent.futures
import pathlib
import struct
import tempfile

import pytest
from scapy.layers.inet import IP, UDP

import test_lanes
from harness import Cluster, serialize_frame, wait_until
from lane_client import LANE_RECORD, STOP
from ring_attachment import RingAttachment
from ring_socket import CAPACITY, RingLaneClient
from test_gateway_moves import build_spec, pause_switch
from test_gateway_restart import Gateway, check_lossless_traffic

HEADERS = serialize_frame(IP(src="10.0.0.1", dst="192.0.2.1") / UDP(sport=1000, dport=7000))
RECORD_SIZE = 700
HALF_FULL_COUNT = CAPACITY // 2 // RECORD_SIZE + 1
# The second count fills the ring up to the middle of a record, and leaves a backlog in the link.
FRAME_COUNTS = pytest.mark.parametrize("frame_count", [HALF_FULL_COUNT, 8 * HALF_FULL_COUNT],
                                       ids=["half_full", "full"])


def make_frames(tag, count=HALF_FULL_COUNT):
    return [(HEADERS + f"{tag} {index}".encode()).ljust(RECORD_SIZE - 4) for index in range(count)]


@pytest.fixture(scope="module", name="cluster")
def start_cluster_with_own_gateways():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        cluster = Cluster(pathlib.Path(directory))
        cluster.gateways = [Gateway(cluster, name) for name in ("gw1", "gw2")]
        yield cluster
        cluster.stop_processes()


class RingSlice:
    """`lan` is the client at gw1, which is active, and `standby` the one at gw2."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.spec = build_spec(cluster, gateways=["gw1", "gw2"],
                               stream={"listen": f"unix:{cluster.directory}/lan-{{gateway}}"})
        for attachment in self.spec["attachments"]:
            attachment["stream"]["memif"] = True
        cluster.call_api("PUT", "slices/mobile", self.spec)
        wait_until(lambda: self.get_view()["health"] == "HEALTH_PROTECTED"
                   and self.get_view()["attachments"][0]["standbys"] == ["gw2"], "a standby")
        self.wan, self.lan, self.standby = (
            RingAttachment(cluster.directory / name) for name in ("wan", "lan-gw1", "lan-gw2"))
        self.epoch, self.term = struct.unpack("!QI", self.lan.receive_frame())

    def get_view(self):
        return self.cluster.call_api("GET", "slices/mobile")

    def list_drops(self):
        drops = self.cluster.call_api("GET", "slices/mobile/statistics")["drops"]
        return [reason for reason, count in drops.items() if int(count)]


@pytest.fixture(name="tenant")
def create_ring_slice(cluster):
    tenant = RingSlice(cluster)
    yield tenant
    for client in (tenant.wan, tenant.lan, tenant.standby):
        client.close_socket()
    cluster.call_api("DELETE", "slices/mobile")
    cluster.call_api("POST", "slices/mobile/release", {"force": True})


@FRAME_COUNTS
def test_a_move_loses_no_frame_in_a_ring(tenant, frame_count):
    egress, ingress = make_frames("egress", frame_count), make_frames("ingress")
    tenant.wan.send_packets(*egress)
    tenant.lan.wait_for_unread_input(min(frame_count * RECORD_SIZE, CAPACITY))
    request = {"move": {"slice": "mobile", "vswitch": "lan", "to": "gw2"}}
    operation_id = tenant.cluster.call_api("POST", "operations", request)["id"]

    def get_move():
        return tenant.cluster.call_api("GET", f"operations/{operation_id}")["moves"][0]

    # The stop record enters a half-full ring, and waits behind a full one.
    if frame_count == HALF_FULL_COUNT:
        tenant.lan.wait_for_unread_input(frame_count * RECORD_SIZE + 4)
    else:
        wait_until(lambda: get_move()["state"] == "STATE_ARMED", "the stop of the source")
    frames = list(iter(tenant.lan.receive_frame, b""))
    # One store of the write offset publishes these frames and the answer.
    tenant.lan.send_packets(*ingress, b"")
    assert struct.unpack("!QI", tenant.standby.receive_frame()) == (tenant.epoch, tenant.term + 1)
    tenant.standby.send_packets(HEADERS)
    assert frames == egress[:len(frames)]
    tenant.standby.expect_packets(*egress[len(frames):])
    tenant.wan.expect_packets(*ingress, HEADERS)
    wait_until(lambda: get_move()["state"] == "STATE_COMMITTED", "the commit")
    assert tenant.list_drops() == []


def test_a_takeover_keeps_the_frames_in_the_ring_of_a_killed_gateway(tenant):
    egress = make_frames("egress")
    tenant.wan.send_packets(*egress)
    tenant.lan.wait_for_unread_input(len(egress) * RECORD_SIZE)
    tenant.cluster.gateways[0] = Gateway(tenant.cluster, "gw1",
                                         tenant.cluster.gateways[0].original_program)
    tenant.lan.expect_packets(*egress)
    assert tenant.lan.socket.recv(1) == b""
    assert struct.unpack("!QI", tenant.standby.receive_frame())[0] > tenant.epoch
    for sender, receiver in ((tenant.wan, tenant.standby), (tenant.standby, tenant.wan)):
        sender.send_packets(HEADERS)
        receiver.expect_packets(HEADERS)


def test_a_deposed_gateway_forwards_nothing_from_its_ring(tenant):
    with pause_switch(tenant.cluster, "gw1"):
        tenant.lan.send_packets(*make_frames("late"))
        assert struct.unpack("!QI", tenant.standby.receive_frame())[0] > tenant.epoch
        tenant.standby.send_packets(HEADERS + b"first")
        tenant.wan.expect_packets(HEADERS + b"first")
    wait_until(lambda: tenant.get_view()["attachments"][0]["standbys"] == ["gw1"], "a standby")
    assert tenant.lan.socket.output.count_unread_bytes() == 0
    tenant.standby.send_packets(HEADERS + b"second")
    tenant.wan.expect_packets(HEADERS + b"second")


@FRAME_COUNTS
def test_a_restart_in_place_keeps_unread_output(tenant, frame_count):
    egress = make_frames("egress", frame_count)
    tenant.wan.send_packets(*egress)
    tenant.lan.wait_for_unread_input(min(frame_count * RECORD_SIZE, CAPACITY))
    tenant.cluster.gateways[0].restart_in_place()
    tenant.wan.send_packets(HEADERS)
    tenant.lan.expect_packets(*egress, HEADERS)
    assert tenant.list_drops() == []


def test_restarts_in_place_lose_no_frame_under_load(tenant):
    gateways = tenant.cluster.gateways
    with check_lossless_traffic(tenant), concurrent.futures.ThreadPoolExecutor(2) as pool:
        for _ in range(5):
            list(pool.map(Gateway.restart_in_place, gateways))
    assert tenant.list_drops() == []


def test_an_update_keeps_the_rings(tenant):
    with check_lossless_traffic(tenant):
        tenant.cluster.call_api("PUT", "slices/mobile", {**tenant.spec, "limits": {"flows": 5000}})
        wait_until(lambda: tenant.get_view()["health"] == "HEALTH_PROTECTED", "HEALTH_PROTECTED")
    assert tenant.list_drops() == []


@pytest.fixture(name="lanes")
def create_lane_tenant(cluster):
    lanes = test_lanes.Tenant(cluster, 3, RingLaneClient, memif=True)
    lanes.expect_both_lanes()
    yield lanes
    for client in lanes.clients.values():
        for name in list(client.connections):
            client.close_connection(name)
    cluster.call_api("DELETE", "slices/lanes")
    cluster.call_api("POST", "slices/lanes/release", {"force": True})


def test_lanes_are_drained_and_returned_with_half_full_rings(lanes):
    ring = lanes.clients["lan"].connections["gw1"].socket.input
    # `wan` sends, and `lan` reads nothing.
    while ring.count_unread_bytes() < CAPACITY // 2:
        for client in lanes.clients.values():
            for index, frame in enumerate(test_lanes.FRAMES):
                client.send_frame(index, frame + test_lanes.TRAILER.pack(index, lanes.sent_count))
        lanes.sent_count += 1
        size = ring.count_unread_bytes()
        lanes.receive_frames("wan")
        wait_until(lambda: ring.count_unread_bytes() > size, "further frames")
    drain = lanes.cluster.call_api("POST", "operations", {"drain": {"of": {"name": "gw1"}}})
    lane_id = lanes.clients["lan"].connections["gw1"].lane_id
    stop_prefix = struct.pack("!IBQ", LANE_RECORD.size, STOP, lane_id)
    wait_until(lambda: lanes.receive_frames("wan") or stop_prefix in ring.peek_bytes(),
               "the stop record behind the frames")
    lanes.run_until(lambda: lanes.cluster.call_api("GET", f"operations/{drain['id']}")["state"]
                    == "STATE_SUCCEEDED")
    assert lanes.has_lanes(["gw2"])
    lanes.run_operation(uncordon={"name": "gw1"})
    lanes.expect_both_lanes()
    assert lanes.lost_count == 0
