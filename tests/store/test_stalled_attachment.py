"""The metrics distinguish a stalled link from an attachment that is down."""

import contextlib
import re

from controller_group import NAMES
from harness import wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec

FRAME = bytes.fromhex("020000000002 020000000001 88b5") + bytes(1000)
BATCH = (len(FRAME).to_bytes(4, "big") + FRAME) * 100


def test_metrics_name_the_attachment_whose_link_is_stalled(tmp_path):
    with SwitchGroup(tmp_path) as group:
        def list_attachments(metric):
            text = wait_until(lambda: group.send_request("c1", "api", "/metrics"), "the metrics")
            return re.findall(rf'^{metric}{{.*attachment="(\w+)"}} 1$', text, re.MULTILINE)

        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        group.apply_slice(build_spec("acme", "acme-lan"))
        lan = group.connect_client("acme-lan")
        lan.socket.settimeout(0.2)
        # This client never reads.
        group.connect_client("acme-wan")
        wait_until(lambda: not list_attachments("zinnia_attachment_stalled"), "no stalled link")
        offset = 0

        def send_and_check_stall():
            nonlocal offset
            with contextlib.suppress(TimeoutError):
                for _ in range(100):
                    offset = (offset + lan.socket.send(BATCH[offset:])) % len(BATCH)
            return list_attachments("zinnia_attachment_stalled") == ["lan"]

        wait_until(send_and_check_stall, "a stall of the link from lan")
        wait_until(lambda: list_attachments("zinnia_attachment_ready") == ["lan", "wan"],
                   "two ready attachments")
