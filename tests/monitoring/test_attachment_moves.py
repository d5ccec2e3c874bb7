"""Metrics and captures of an attachment that changes its gateway."""

import json
import time

import pytest

from harness import Attachment, wait_until
from monitoring_support import make_request, run_zinnia, sum_metric


def wait_for_standby(cluster):
    def is_ready():
        view = cluster.call_api("GET", "slices/mobile")
        return view["health"] == "HEALTH_PROTECTED" and view["attachments"][0]["standbys"]

    wait_until(is_ready, "a standby")


@pytest.fixture(autouse=True)
def create_mobile_slice(cluster):
    """`lan` starts on gw1 and can move to gw2."""
    cluster.call_api("PUT", "slices/mobile", {
        "name": "mobile",
        "attachments": [
            {"name": "lan", "gateways": ["gw1", "gw2"],
             "stream": {"listen": f"unix:{cluster.directory}/lan-{{gateway}}"}},
            {"name": "wan", "gateway": "gw2",
             "stream": {"listen": f"unix:{cluster.directory}/wan"}}],
        "vswitches": [{"name": "edge", "functions": [{"meter": {}}]}],
        "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]})
    wait_for_standby(cluster)
    yield
    cluster.call_api("DELETE", "slices/mobile")
    cluster.call_api("POST", "slices/mobile/release", {"force": True})


def count_delivered_packets(cluster):
    return sum_metric(cluster, 'zinnia_packets_total{.*endpoint="lan".*direction="out"}')


def test_a_drained_gateway_s_deliveries_count_once(cluster):
    lan, wan = (Attachment(cluster.directory / name) for name in ("lan-gw1", "wan"))
    lan.receive_frame()  # The start record.
    packets = [make_request(port) for port in range(1000, 1005)]
    wan.send_packets(*packets)
    lan.expect_packets(*packets)
    lan.close_socket()
    wan.close_socket()
    run_zinnia(cluster, "drain", "gw1")
    wait_until(lambda: count_delivered_packets(cluster) == len(packets), "the metric")
    # Each sleep covers a load report: one without the attachment, and one with it.
    time.sleep(2)
    run_zinnia(cluster, "uncordon", "gw1")
    wait_for_standby(cluster)
    time.sleep(2)
    assert count_delivered_packets(cluster) == len(packets)


def test_a_capture_continues_after_a_move(cluster):
    def count_captured_packets():
        reply = cluster.call_api("POST", "slices/mobile/capture",
                                 {"id": 1, "cursors": {"lan": 0, "wan": 0}})
        return [len(page["packets"]) for page in reply["pages"]]

    cluster.call_api("POST", "slices/mobile/capture", {"id": 1, "action": "ACTION_START"})
    lan, wan = (Attachment(cluster.directory / name) for name in ("lan-gw1", "wan"))
    lan.receive_frame()  # The start record.
    wan.send_packets(make_request(1000))
    lan.expect_packets(make_request(1000))
    lan.close_socket()
    wan.close_socket()
    run_zinnia(cluster, "move", "mobile/lan", "--to", "gw2")
    wait_until(lambda: cluster.call_api("GET", "slices/mobile")["attachments"][0]["gateway"]
               == "gw2", "lan on gw2")
    assert count_captured_packets() == [1, 1]
    # The drain removes the standby from gw1.
    run_zinnia(cluster, "drain", "gw1")
    assert count_captured_packets() == [1, 1]
    run_zinnia(cluster, "uncordon", "gw1")


def test_apply_does_not_wait_for_a_stopped_standby(cluster, tmp_path):
    view = cluster.call_api("GET", "slices/mobile")
    (standby,) = view["attachments"][0]["standbys"]
    view["spec"]["attachments"][1]["gateway"] = view["attachments"][0]["gateway"]
    view["spec"]["attachments"][1]["stream"]["listen"] += "-2"

    def apply_rate_limit(packets_per_s):
        view["spec"]["limits"]["packets_per_s"] = packets_per_s
        (tmp_path / "slice.json").write_text(json.dumps(view["spec"]))
        run_zinnia(cluster, "apply", "--wait", "-f", tmp_path / "slice.json")

    apply_rate_limit(1000)
    arguments = cluster.kill_switch(standby)
    try:
        apply_rate_limit(2000)
    finally:
        cluster.start_switch(standby, arguments)
