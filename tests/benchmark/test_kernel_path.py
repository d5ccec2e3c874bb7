"""benchmarks/kernel_path.py and its sender."""

import json
import os
import subprocess
import sys

import pytest
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

import frame_sender
import kernel_path


def test_frames_are_distinct_flows_of_64_bytes_with_valid_checksums():
    frames = frame_sender.build_frames(500)
    assert len({frame[34:38] for frame in frames}) == 500
    for frame in frames:
        packet = Ether(frame)
        del packet[IP].chksum, packet[IP].len, packet[UDP].chksum, packet[UDP].len
        assert len(frame) == 64 and bytes(packet) == frame


def test_a_short_flow_has_one_request_and_a_later_last_packet():
    bursts = frame_sender.plan_short_flows(1000)
    dscp_lists = {}
    for frame in (frame for frames, _ in bursts for frame in frames):
        dscp_lists.setdefault(frame[34:38], []).append(frame[15] >> 2)
    assert list(dscp_lists.values()) == [[0, frame_sender.NO_REPLY_DSCP]] * 1000
    assert sum(reply_count for _, reply_count in bursts) == 1000


def test_the_sender_fills_its_window_and_never_exceeds_it():
    sent_frames, backlogs = [], []
    reply_count = 0

    def send_frame(frame):
        sent_frames.append(frame)
        backlogs.append(len(sent_frames) - reply_count)

    def read_reply_count():
        nonlocal reply_count
        reply_count = min(reply_count + 1, len(sent_frames))
        return reply_count

    frame_sender.send_bursts(frame_sender.plan_requests(2000), send_frame, read_reply_count)
    assert max(backlogs) == frame_sender.WINDOW_SIZE
    assert reply_count == 2000


def test_the_sender_fails_if_one_reply_is_lost(monkeypatch):
    monkeypatch.setattr(frame_sender, "LOSS_TIMEOUT_S", 0.01)
    frames = []
    with pytest.raises(TimeoutError, match="1 requests"):
        frame_sender.send_bursts(frame_sender.plan_requests(100), frames.append,
                                 lambda: min(len(frames), 99))


def test_idle_time_covers_each_listed_cpu_once():
    proc_stat = "cpu 9 9 9 999 9\ncpu0 1 2 3 400 5\ncpu1 1 2 3 70 5\ncpu10 1 2 3 90 5\nctxt 7\n"
    assert kernel_path.sum_idle_seconds(proc_stat, [0, 10, 0]) * os.sysconf("SC_CLK_TCK") == 500


@pytest.mark.skipif(os.geteuid() != 0, reason="receive packet steering needs root")
@pytest.mark.parametrize("firewall", ["nftables", "zinnia"])
@pytest.mark.parametrize("attachment, workload",
                         [("tap", "packets"), ("vxlan", "packets"), ("tap", "new-flows")])
def test_both_firewalls_forward_every_workload(firewall, attachment, workload):
    result = json.loads(subprocess.check_output(
        [sys.executable, "-B", kernel_path.__file__, firewall, f"--attachment={attachment}",
         f"--workload={workload}", "--flow-count=500", "--duration-s=0.5",
         "--binary-directory", os.environ["ZINNIA_BINARY_DIRECTORY"]]))
    # A last packet may still be on its way, but a burst of 64 requests has returned.
    assert result["packet_count"] >= (1000 if workload == "new-flows" else 128)
