"""What the operator's commands show of an all-active attachment."""

import concurrent.futures
import json

from scapy.utils import rdpcap

from harness import wait_until
from test_gateway_moves import run_cli
from test_lanes import FLOW_COUNT, FRAMES, TRAILER, create_tenant  # noqa: F401


def test_describe_counts_each_lane_and_their_sum(tenant):
    tenant.wait_for_delivery()
    result = run_cli(tenant.cluster, "describe", "slice", "lanes", "-o", "json")
    description = json.loads(result.stdout)
    lan = next(entry for entry in description["statistics"]["endpoints"] if entry["name"] == "lan")
    counts = {lane["name"]: int(lane["statistics"]["packets_in"]) for lane in lan["shards"]}
    assert sorted(counts) == ["lan:gw1", "lan:gw2"] and min(counts.values()) > 0
    assert int(lan["statistics"]["packets_in"]) == FLOW_COUNT * tenant.sent_count


def test_the_sum_includes_former_lanes(tenant):
    """OPS-97."""
    def check_counters():
        tenant.wait_for_delivery()
        endpoints = tenant.cluster.call_api("GET", "slices/lanes/statistics")["endpoints"]
        counters = next(entry for entry in endpoints if entry["name"] == "lan")["statistics"]
        packet_count = FLOW_COUNT * tenant.sent_count
        byte_count = packet_count * (len(FRAMES[0]) + TRAILER.size)
        assert int(counters["packets_in"]) == int(counters["packets_out"]) == packet_count
        assert int(counters["bytes_in"]) == int(counters["bytes_out"]) == byte_count

    assert tenant.run_operation(drain={"of": {"name": "gw1"}})["safe_to_stop"] == ["gw1"]
    check_counters()
    tenant.cluster.start_switch("gw1", tenant.cluster.kill_switch("gw1"))
    tenant.run_operation(uncordon={"name": "gw1"})
    tenant.expect_both_lanes()
    check_counters()


def test_a_drain_counts_the_frames_that_enter_its_lane_meanwhile(tenant):
    """OPS-541. The drain cannot end before the client reads again."""
    def read_lane_count():
        endpoints = tenant.cluster.call_api("GET", "slices/lanes/statistics")["endpoints"]
        return sum(int(lane["statistics"]["packets_in"]) for entry in endpoints
                   for lane in entry["shards"] if lane["name"] == "lan:gw1")

    def is_draining():
        view = tenant.cluster.call_api("GET", "slices/lanes")["attachments"][0]
        return (view["lanes"][0]["state"], view["health"]) == ("STATE_DRAINING", "HEALTH_PROTECTED")

    def find_traffic():
        moves = tenant.cluster.call_api("GET", path)["moves"]
        return next((move.get("traffic") for move in moves if move["vswitch"] == "lan"), None)

    former_count = read_lane_count()
    operation = tenant.cluster.call_api("POST", "operations", {"drain": {"of": {"name": "gw1"}}})
    path = f"operations/{operation['id']}"
    wait_until(is_draining, "the gateway's update")
    connection = tenant.clients["lan"].connections["gw1"]
    connection.queue_body(FRAMES[0] + TRAILER.pack(0, tenant.sent_count))
    connection.exchange_bytes()
    wait_until(lambda: read_lane_count() == former_count + 1, "the frame")
    tenant.run_until(find_traffic, sends_frames=False)
    traffic = find_traffic()
    assert (int(traffic["packets_entered"]), int(traffic["packets_dropped"])) == (1, 0)
    tenant.run_operation(uncordon={"name": "gw1"})


def test_a_capture_has_the_frames_of_every_lane(tenant, tmp_path):
    path = tmp_path / "lan.pcap"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        capture = executor.submit(
            run_cli, tenant.cluster, "capture", "lanes", "--attachment", "lan",
            "--direction", "in", "--duration", "1s", "--write", str(path))
        tenant.run_until(capture.done)
    assert capture.result().returncode == 0, capture.result().stderr
    assert {bytes(packet)[:-TRAILER.size] for packet in rdpcap(str(path))} == set(FRAMES)
