"""The revocation of a store member's certificate takes effect without that member."""

import select
import shutil

import pytest

from harness import wait_until
from tls_group import send_request, start_tls_group

REMAINING_NAMES = ("c1", "c2")
LISTENERS = [(name, service) for name in REMAINING_NAMES for service in ("client", "peer")]


def revoke_c3(group):
    group.run_pki("revoke", "controller", "c3")
    group.run_pki("trust", *map(group.get_tls_directory, REMAINING_NAMES))


@pytest.fixture(name="group")
def start_group(tmp_path):
    with start_tls_group(tmp_path) as group:
        yield group
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("is_running", [True, False])
def test_revoked_member_loses_its_connections_and_returns_with_a_new_key(group, is_running):
    group.call_api("c3", "operations", {"configure": {"max_concurrent_moves": 7}})
    connections = [group.enter_context(group.open_connection("c3", (name, "client")))
                   for name in REMAINING_NAMES]
    assert all(send_request(connection, "/version") for connection in connections)
    if not is_running:
        group.stop_controllers("c3")
    revoke_c3(group)

    for connection in connections:
        wait_until(lambda: select.select([connection.sock], [], [], 0)[0], "a closed connection")
    for name in REMAINING_NAMES:
        assert group.call_api(name, "settings")["max_concurrent_moves"] == 7
    for listener in LISTENERS:
        assert group.is_served("c1", listener)
        assert not group.is_served("c3", listener)
    group.call_api("c1", "operations", {"configure": {"max_concurrent_moves": 8}})

    group.run_pki("issue", "controller", "c3", group.get_tls_directory("new"))
    shutil.copytree(group.get_tls_directory("new"), group.get_tls_directory("c3"),
                    dirs_exist_ok=True)
    if not is_running:
        group.start_controllers("c3")
    assert group.call_api("c3", "settings")["max_concurrent_moves"] == 8


def test_member_without_a_quorum_refuses_a_revoked_certificate(group):
    group.stop_controllers("c2", "c3")
    revoke_c3(group)
    for listener in (("c1", "client"), ("c1", "peer")):
        wait_until(lambda: not group.is_served("c3", listener), f"a refusal at {listener}")
        assert group.is_served("c1", listener)
