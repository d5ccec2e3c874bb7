"""When a gateway refuses, keeps and evicts a capture."""

import time

import pytest

from monitoring_support import FIREWALL, make_request, run_zinnia


def start_capture(tenant, capture_id):
    tenant.cluster.call_api("POST", f"{tenant.path}/capture",
                            {"id": capture_id, "action": "ACTION_START"})


def read_packets(tenant, capture_id):
    request = {"id": capture_id, "cursors": {"lan": 0}}
    return tenant.cluster.call_api("POST", f"{tenant.path}/capture", request)["pages"][0]["packets"]


def test_a_fifth_capture_is_refused(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    for capture_id in range(1, 5):
        start_capture(tenant, capture_id)
    assert "4 captures already" in run_zinnia(cluster, "capture", tenant.spec["name"], "-w",
                                              tmp_path / "capture.pcap", exit_code=4)


def test_a_capture_outlasts_a_request_timeout_unless_another_evicts_it(create_slice):
    tenant = create_slice(FIREWALL)
    for capture_id in range(1, 5):
        start_capture(tenant, capture_id)
    tenant.lan.send_packets(make_request(1000))
    tenant.wan.receive_frame()
    time.sleep(11)
    start_capture(tenant, 5)
    assert len(read_packets(tenant, 2)) == 1
    with pytest.raises(RuntimeError, match=": 404 "):
        read_packets(tenant, 1)
