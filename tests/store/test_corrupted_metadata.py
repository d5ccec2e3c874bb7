"""Corruption of what a member's database holds besides the records."""

import mmap
import re
import shutil
import uuid

import pytest

from controller_group import NAMES, ControllerGroup, encode_bytes
from harness import wait_until
from known_bugs import check_promise, mark_known_bug

GENERATION_KEY = "zinnia-store/generation"
HISTORY_KEY = "/zinnia/rebuilds"
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
# What follows the key in etcd's serialized KeyValue, up to the first byte of a field.
FIELD_PATTERNS = {"mod_revision": rb"\x10%b\x18" % VARINT,
                  "value": rb"\x10%b\x18%b\x20%b\x2a%b" % ((VARINT,) * 4)}


@pytest.fixture(name="group")
def start_rebuilt_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.stop_controllers(*NAMES)
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.wait_for_verification()
        yield group
    shutil.rmtree(tmp_path)


def wait_for_commit(group):
    """Returns the path of c3's database, once a new commit has written to it."""
    database = group.find_file("c3", "member/snap/db")
    marker = uuid.uuid4().hex
    group.write_value("c1", "test/later", marker)
    wait_until(lambda: marker.encode() in database.read_bytes(), "a commit of the database")
    return database


def corrupt_field(group, key, field):
    """Sets the first byte of `field` to the digit 7 in the database of the running c3."""
    with open(wait_for_commit(group), "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
        for match in re.finditer(re.escape(key.encode()) + FIELD_PATTERNS[field], contents[:]):
            contents[match.end()] = ord("7")


@pytest.mark.parametrize("key", [GENERATION_KEY, HISTORY_KEY])
def test_backup_notices_a_corrupted_key_that_holds_no_record(group, key):
    def is_noticed():
        return "the store is corrupted" in group.read_log("c3")

    def corrupt_value():
        """A commit that is under way can write the page again."""
        corrupt_field(group, key, "value")
        return is_noticed() or group.read_values(key) != intact_values

    intact_values = group.read_values(key)
    wait_until(corrupt_value, "a corrupted value")
    wait_until(lambda: group.send_request("c3", "api", "/v1/backup", {}), "a backup")
    assert is_noticed()
    assert group.read_values(key) == intact_values


@mark_known_bug("RST-21")
def test_transaction_does_not_believe_a_corrupted_revision(group):
    key = encode_bytes("test/a")

    def read_revision():
        return group.call_etcd("c3", "kv/range", key=key)["kvs"][0]["mod_revision"]

    def corrupt_revision():
        corrupt_field(group, "test/a", "mod_revision")
        # Until a commit ends, etcd reads its keys from memory, and can write the intact page again.
        wait_for_commit(group)
        return read_revision() != revision

    group.write_value("c1", "test/a", "1")
    revision = read_revision()
    wait_until(corrupt_revision, "a corrupted revision")
    reply = group.call_etcd("c1", "kv/txn",
                            compare=[{"key": key, "target": "MOD", "mod_revision": revision}],
                            success=[{"request_put": {"key": key, "value": encode_bytes("2")}}])
    assert reply["succeeded"]
    check_promise(group.read_values("test/a") == ["2"] * 3, "c3 has skipped the transaction")
