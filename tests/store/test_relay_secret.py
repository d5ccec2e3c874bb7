"""A backup's relay secrets let `recover --site` probe switches that have restarted since."""

import base64
import pathlib
import re
import tempfile

from controller_group import NAMES, encode_bytes
from harness import wait_until
from switch_group import SwitchGroup

# The tags and lengths of Hello.incarnation and Hello.relay_secret, each with its 16 bytes.
INCARNATION = re.compile(rb"\x2a\x10(.{16})", re.DOTALL)
RELAY_SECRET = re.compile(rb"\xd2\x0a\x10(.{16})", re.DOTALL)


def read_field(group, name, pattern):
    reply = group.call_etcd("c1", "kv/range", key=encode_bytes(f"/zinnia/state/switches/{name}"))
    return reply.get("kvs") and pattern.search(base64.b64decode(reply["kvs"][0]["value"]))[1]


def test_relay_secret_outlasts_a_restart():
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with SwitchGroup(pathlib.Path(directory)) as group:
            group.start_controllers(*NAMES)
            group.start_switches("s1", "s2")
            group.wait_for_voters()
            group.wait_for_switches(["s1", "s2"])
            incarnation = read_field(group, "s1", INCARNATION)
            secret = read_field(group, "s1", RELAY_SECRET)
            group.stop_switches("s1")
            group.start_switches("s1")
            wait_until(lambda: read_field(group, "s1", INCARNATION) != incarnation, "the restart")
            assert read_field(group, "s1", RELAY_SECRET) == secret
            assert read_field(group, "s2", RELAY_SECRET) != secret
