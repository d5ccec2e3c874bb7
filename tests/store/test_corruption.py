"""A corrupted file on one controller never changes or removes an acknowledged write."""

import base64
import concurrent.futures
import contextlib
import http.client
import json
import mmap
import os
import pathlib
import re
import shutil
import subprocess
import uuid

import pytest

from controller_group import NAMES, ControllerGroup, encode_bytes
from harness import wait_until

KEY = "test/rule"
VALUE = "allow 10.0.1.0/24"
RECORD_KEY = "/zinnia/state/test"
RECORD_TEXT = "deny 10.0.1.0/24"
# As release 0.2.0 writes it: format version 2, no checksum, and RECORD_TEXT in the unused field 15.
RECORD = f"\x08\x02\x7a{chr(len(RECORD_TEXT))}{RECORD_TEXT}"
DATABASE = "member/snap/db"
LOG = "member/wal/*.wal"


def flip_bit(path, text):
    """Turns 10.0.1.0 into 10.0.3.0 in each occurrence of `text`: stale pages hold some too."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
        assert contents.find(text.encode()) >= 0
        while (offset := contents.find(text.encode())) >= 0:
            contents[offset + len(text) - len("1.0/24")] ^= 2


def write_record(group):
    """Writes RECORD, and restarts a member, whose first comparison adds the checksum."""
    def has_checksum(name):
        (entry,) = group.call_etcd(name, "kv/range", key=encode_bytes(RECORD_KEY))["kvs"]
        return len(base64.b64decode(entry["value"])) > len(RECORD)

    group.write_value("c1", RECORD_KEY, RECORD)
    group.stop_controllers("c3")
    group.start_controllers("c3")
    group.wait_for_voters()
    wait_until(lambda: all(map(has_checksum, NAMES)), "the record's checksum")


def fill_log(group):
    """After more entries than --snapshot-count, members join through a snapshot."""
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda _: group.write_value("c1", "test/filler", ""), range(10100)))


def corrupt_running_member(group, name, key=RECORD_KEY, text=RECORD_TEXT):
    def is_text_committed():
        """A commit that is under way can write a page again without the flipped bit."""
        marker = uuid.uuid4().hex
        group.write_value(name, "test/later", marker)
        wait_until(lambda: marker.encode() in database.read_bytes(), "a commit of the database")
        return text.encode() in database.read_bytes()

    def serves_corrupted_value():
        if is_text_committed():
            flip_bit(database, text)
            return False
        (entry,) = group.call_etcd(name, "kv/range", key=encode_bytes(key))["kvs"]
        return text.encode() not in base64.b64decode(entry["value"])

    group.wait_for_verification()
    database = group.find_file(name, DATABASE)
    wait_until(serves_corrupted_value, f"a corrupted value in {name}")


def assert_rebuild_waits(group, cause):
    directories = [path for name in NAMES for path in group.list_member_directories(name)]
    group.start_controllers(*NAMES)
    group.wait_for_log(cause, "voting in generation")
    assert all(cause in group.read_log(name) for name in NAMES)
    assert cause in group.send_request("c1", "api", "/v1/status")
    assert all(path.exists() for path in directories)


def assert_backup_has_record(group):
    reply = wait_until(lambda: group.send_request("c3", "api", "/v1/backup", {}), "a backup")
    backup = json.loads(pathlib.Path(json.loads(reply)["path"]).read_text())
    assert {"key": encode_bytes(RECORD_KEY), "value": encode_bytes(RECORD)} in backup["entries"]


def assert_rebuild_keeps(group, value):
    group.start_controllers(*NAMES)
    group.wait_for_voters()
    assert group.read_values(KEY) == [value] * 3
    group.wait_for_verification()


@pytest.fixture(name="group")
def start_group(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        yield group
    shutil.rmtree(tmp_path)


@pytest.fixture(scope="module", name="aged_directory")
def create_aged_store(tmp_path_factory):
    """Returns data directories in which only the databases hold KEY, and no log does."""
    with ControllerGroup(tmp_path_factory.mktemp("aged")) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        group.write_value("c1", KEY, VALUE)
        write_record(group)
        fill_log(group)
        for name in NAMES:
            group.stop_controllers(name)
            group.start_controllers(name)
            group.wait_for_voters()
        group.wait_for_verification()
    assert all(VALUE.encode() not in group.find_file(name, LOG).read_bytes() for name in NAMES)
    yield group.directory
    shutil.rmtree(group.directory)


@pytest.fixture(name="aged_group")
def copy_aged_store(aged_directory, tmp_path):
    subprocess.run(["cp", "-aT", "--sparse=always", aged_directory, tmp_path], check=True)
    with ControllerGroup(tmp_path) as group:
        yield group
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("name", NAMES)
def test_two_databases_outvote_a_corrupted_one(aged_group, name):
    flip_bit(aged_group.find_file(name, DATABASE), VALUE)
    assert_rebuild_keeps(aged_group, VALUE)


def test_rebuild_skips_databases_that_do_not_open(aged_group):
    for name in ("c1", "c2"):
        os.truncate(aged_group.find_file(name, DATABASE), 100)
    assert_rebuild_keeps(aged_group, VALUE)


def test_rebuild_waits_if_the_only_two_databases_differ(aged_group):
    flip_bit(aged_group.find_file("c1", DATABASE), VALUE)
    shutil.rmtree(aged_group.directory / "c3")
    assert_rebuild_waits(aged_group, "the databases of c1, c2 differ")
    aged_group.stop_controllers(*NAMES)
    shutil.rmtree(aged_group.directory / "c1")
    assert_rebuild_keeps(aged_group, VALUE)


def test_rebuild_does_not_believe_a_corrupted_record_in_the_last_copy(aged_group):
    flip_bit(aged_group.find_file("c1", DATABASE), RECORD_TEXT)
    for name in ("c2", "c3"):
        shutil.rmtree(aged_group.directory / name)
    assert_rebuild_waits(aged_group, "no replica can read a current database")
    assert f"{RECORD_KEY} does not match its checksum" in aged_group.read_log("c1")


def test_intact_record_outranks_two_equally_corrupted_ones(aged_group):
    for name in ("c1", "c2"):
        flip_bit(aged_group.find_file(name, DATABASE), RECORD_TEXT)
    assert_rebuild_keeps(aged_group, VALUE)
    assert_backup_has_record(aged_group)


def test_member_with_a_corrupted_record_joins_again_before_it_writes_a_backup(group):
    write_record(group)
    corrupt_running_member(group, "c3")
    assert_backup_has_record(group)


def test_large_record_is_not_rewritten_for_its_checksum(group):
    key = "/zinnia/state/large"
    # The unused field 15 has 2^20 bytes. write_record() waits for the checksum of a later key.
    value = b"\x08\x02\x7a\x80\x80\x40" + bytes(2 ** 20)
    group.call_etcd("c1", "kv/put", key=encode_bytes(key), value=base64.b64encode(value).decode())
    write_record(group)
    (entry,) = group.call_etcd("c1", "kv/range", key=encode_bytes(key))["kvs"]
    assert len(base64.b64decode(entry["value"])) == len(value)


def test_record_that_a_joining_member_copies_from_a_corrupted_leader_is_repaired(group):
    def is_leader(name):
        status = group.call_etcd(name, "maintenance/status")
        return status.get("leader") == status["header"]["member_id"]

    def is_intact(name):
        reply = None
        with contextlib.suppress(ConnectionError, http.client.HTTPException):
            reply = group.send_request(name, "client", "/v3/kv/range",
                                       {"key": encode_bytes(RECORD_KEY)})
        return any(RECORD_TEXT.encode() in base64.b64decode(entry["value"])
                   for entry in json.loads(reply or "{}").get("kvs", []))

    write_record(group)
    fill_log(group)
    leader = wait_until(lambda: next(filter(is_leader, NAMES), None), "a leader")
    corrupt_running_member(group, leader)
    follower = NAMES[NAMES.index(leader) - 1]
    group.stop_controllers(follower)
    group.start_controllers(follower)
    wait_until(lambda: "voting in generation" in group.read_log(follower), "the follower votes")
    assert is_intact(follower)
    wait_until(lambda: all(map(is_intact, NAMES)), "three intact records")


def keep_one_current_disk(group):
    """Leaves KEY on c1 alone: c2 is empty and c3 is stale."""
    group.stop_controllers("c3")
    group.write_value("c1", KEY, VALUE)
    group.stop_controllers("c1", "c2")
    shutil.rmtree(group.directory / "c2")


def test_corrupted_database_of_the_only_current_disk(group):
    keep_one_current_disk(group)
    flip_bit(group.find_file("c1", DATABASE), VALUE)
    assert_rebuild_keeps(group, VALUE)
    # The stale member has confirmed the result, by applying the end of the log of c1.
    assert re.search("exported .* digest .*", group.read_log("c1"))[0] in group.read_log("c3")


def test_corrupted_log_of_the_only_current_disk(group):
    keep_one_current_disk(group)
    flip_bit(group.find_file("c1", LOG), VALUE)
    assert_rebuild_waits(group, "c1 may hold the only copy of acknowledged writes")


def test_corrupted_log_is_ignored_if_another_is_as_long(group):
    group.write_value("c1", KEY, VALUE)
    group.write_value("c1", "test/later", "")
    group.stop_controllers("c1")
    group.write_value("c2", "test/last", "")
    group.stop_controllers("c2", "c3")
    flip_bit(group.find_file("c1", LOG), VALUE)
    assert_rebuild_keeps(group, VALUE)


def test_member_with_a_corrupted_log_joins_a_quorum(group):
    group.write_value("c1", KEY, VALUE)
    group.stop_controllers("c1")
    flip_bit(group.find_file("c1", LOG), VALUE)
    group.start_controllers("c1")
    group.wait_for_voters()
    assert group.read_values(KEY) == [VALUE] * 3


def test_joining_member_keeps_its_directory_while_a_voter_differs(group):
    group.write_value("c1", KEY, VALUE)
    group.stop_controllers("c2")
    corrupt_running_member(group, "c1", KEY, VALUE)
    (directory,) = group.list_member_directories("c2")
    group.start_controllers("c2")
    group.wait_for_voters()
    assert directory.exists()
    wait_until(lambda: "holds other keys than" in group.send_request("c3", "api", "/v1/status"),
               "a problem in the status")
