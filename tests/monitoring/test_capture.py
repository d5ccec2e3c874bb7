"""`zinnia capture` records exactly the frames of one slice, within its bounds."""

import base64
import json
import signal
import subprocess

import pytest
from scapy.utils import rdpcap

from harness import TIMEOUT_S, serialize_frame
from monitoring_support import FIREWALL, NAT, make_request, pause_daemons, run_zinnia, start_zinnia


def start_capture(tenant, path, *options):
    process = start_zinnia(tenant.cluster, "capture", tenant.spec["name"], "-w", path, "-o", "json",
                           "--duration", "10m", *options)
    assert process.stderr.readline().startswith("Capturing")
    return process


def finish_capture(process):
    output, error_output = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, error_output
    return json.loads(output)


def read_frames(path):
    return [packet.original for packet in rdpcap(str(path))]


def test_capture_equals_the_slice_s_frames_across_a_move(create_slice, tmp_path):
    tenant, neighbor = create_slice(FIREWALL, NAT), create_slice(FIREWALL)
    options = {"all": [], "lan": ["--attachment", "lan"], "out": ["--direction", "out"]}
    captures = [start_capture(tenant, tmp_path / name, *options[name]) for name in options]
    sent = [serialize_frame(make_request(1000 + index) / (b"x" * 40 * index))
            for index in range(200)]
    received = []
    for index, frame in enumerate(sent):
        if index == len(sent) // 2:
            tenant.move_vswitch()
        neighbor.lan.send_packets(make_request(1) / b"neighbor")
        neighbor.wan.receive_frame()
        tenant.lan.send_packets(frame)
        received.append(tenant.wan.receive_frame())
    for capture in captures:
        capture.send_signal(signal.SIGINT)
    summaries = [finish_capture(capture) for capture in captures]
    assert [summary["packet_count"] for summary in summaries] == ["400", "200", "200"]
    assert {summary["missed_count"] for summary in summaries} == {"0"}
    assert read_frames(tmp_path / "lan") == sent
    assert read_frames(tmp_path / "out") == received
    assert sorted(read_frames(tmp_path / "all")) == sorted(sent + received)
    with (tmp_path / "all").open("rb") as file:
        listing = subprocess.run(["tcpdump", "-nqr", "-", "src 203.0.113.1"], stdin=file,
                                 capture_output=True, text=True, check=True)
    assert len(listing.stdout.splitlines()) == len(received)
    assert (tmp_path / "all").stat().st_mode & 0o077 == 0


def test_count_snap_length_and_duration_bound_a_capture(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    path = tmp_path / "capture.pcap"
    capture = start_capture(tenant, path, "--attachment", "lan", "--count", 3, "--snap-length", 50)
    frames = [serialize_frame(make_request(port) / (b"x" * 100)) for port in range(1000, 1010)]
    tenant.lan.send_packets(*frames)
    finish_capture(capture)
    assert read_frames(path) == [frame[:50] for frame in frames[:3]]
    assert [packet.wirelen for packet in rdpcap(str(path))] == [len(frames[0])] * 3
    tenant.wan.expect_packets(*frames)

    run_zinnia(cluster, "capture", tenant.spec["name"], "-w", path, "--attachment", "dmz",
               exit_code=3)
    assert len(read_frames(path)) == 3
    # More captures than an attachment holds at once: a finished one does not count.
    for _ in range(6):
        run_zinnia(cluster, "capture", tenant.spec["name"], "-w", path, "--duration", "10ms")
    assert read_frames(path) == []


def test_unread_capture_is_bounded_and_loses_no_traffic(cluster, create_slice):
    tenant, neighbor = create_slice(FIREWALL), create_slice(FIREWALL)

    def read_page(owner, **request):
        body = {"id": 1, "attachment": "lan", **request}
        return cluster.call_api("POST", f"{owner.path}/capture", body)["pages"][0]

    read_page(tenant, action="ACTION_START")
    frame = serialize_frame(make_request(1000) / (b"x" * 8000))
    for _ in range(100):
        tenant.lan.send_packets(*[frame] * 10)
        tenant.wan.expect_packets(*[frame] * 10)
        # The cursor stays at zero, so the request renews the capture and frees nothing.
        page = read_page(tenant, cursors={"lan": 0})
    assert read_page(neighbor, action="ACTION_START")["packets"] == []
    packet_count = 0
    while page["packets"]:
        assert {base64.b64decode(packet["frame"]) for packet in page["packets"]} == {frame}
        packet_count += len(page["packets"])
        page = read_page(tenant, cursors={"lan": packet_count})
    assert 0 < packet_count * len(frame) <= 4 << 20
    assert packet_count + int(page["missed_count"]) == 1000

    for capture_id in (2, 3, 4):
        read_page(tenant, action="ACTION_START", id=capture_id)
    with pytest.raises(RuntimeError, match="4 captures already"):
        read_page(tenant, action="ACTION_START", id=5)


def test_a_removed_attachment_fails_the_capture_after_the_other_frames(create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    capture = start_capture(tenant, tmp_path / "capture")
    capture.send_signal(signal.SIGSTOP)
    frame = serialize_frame(make_request(1000))
    try:
        tenant.lan.send_packets(frame)
        tenant.wan.receive_frame()
        tenant.spec["attachments"][0]["name"] = tenant.spec["links"][0]["from"] = "dmz"
        tenant.apply_spec()
    finally:
        capture.send_signal(signal.SIGINT)
        capture.send_signal(signal.SIGCONT)
    assert "no longer has attachment 'lan'" in capture.communicate(timeout=TIMEOUT_S)[1]
    assert capture.returncode != 0
    assert frame in read_frames(tmp_path / "capture")


def test_a_capture_outlasts_a_silent_gateway(cluster, create_slice, tmp_path):
    tenant = create_slice(FIREWALL)
    capture = start_capture(tenant, tmp_path / "capture", "--count", 2, "--retry-timeout", 0)
    frame = serialize_frame(make_request(1000))
    with pause_daemons(cluster, ["gw2"]):
        assert capture.stderr.readline().startswith("retrying")
    tenant.lan.send_packets(frame)
    finish_capture(capture)
    assert read_frames(tmp_path / "capture") == [frame] * 2
