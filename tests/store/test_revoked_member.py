"""The revocation of a store member's certificate takes effect without that member."""

import contextlib
import http.client
import json
import select
import shutil
import ssl
import subprocess

import pytest

from controller_group import NAMES, PROGRAMS, ControllerGroup
from harness import TIMEOUT_S, wait_until

REMAINING_NAMES = ("c1", "c2")
LISTENERS = [(name, service) for name in REMAINING_NAMES for service in ("client", "peer")]


class TlsGroup(ControllerGroup):
    def run_pki(self, *arguments):
        subprocess.run([PROGRAMS / "zinnia", "pki", *arguments, "--ca", self.directory / "ca"],
                       check=True)

    def get_tls_directory(self, identity):
        return self.directory / f"{identity}-tls"

    def start_controllers(self, *names):
        for name in names:
            self.start_controller(name, ["--tls-directory", self.get_tls_directory(name)])

    def revoke_c3(self):
        self.run_pki("revoke", "controller", "c3")
        self.run_pki("trust", *map(self.get_tls_directory, REMAINING_NAMES))

    def open_connection(self, identity, listener):
        context = ssl.create_default_context(cafile=self.get_tls_directory(identity) / "ca.crt")
        context.check_hostname = False
        context.load_cert_chain(*(self.get_tls_directory(identity) / name
                                  for name in ("tls.crt", "tls.key")))
        return contextlib.closing(http.client.HTTPSConnection(
            self.addresses[listener], timeout=TIMEOUT_S, context=context))

    def is_served(self, identity, listener):
        with self.open_connection(identity, listener) as connection:
            return send_request(connection, "/version") is not None

    def call_api(self, name, path, body=None):
        def send_once():
            with self.open_connection("admin", (name, "api")) as connection:
                return send_request(connection, f"/v1/{path}", body)

        return wait_until(send_once, f"a reply of {name} to {path}")


def send_request(connection, path, body=None):
    """Returns the decoded reply, or None unless its status is 200."""
    try:
        connection.request("POST" if body else "GET", path, body and json.dumps(body))
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None


@pytest.fixture(name="group")
def start_group(tmp_path):
    with TlsGroup(tmp_path) as group:
        subprocess.run([PROGRAMS / "zinnia", "pki", "init", tmp_path / "ca"], check=True)
        group.run_pki("issue", "operator", "admin", group.get_tls_directory("admin"))
        for name in NAMES:
            group.run_pki("issue", "controller", name, group.get_tls_directory(name))
        group.start_controllers(*NAMES)
        group.wait_for_voters()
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
    group.revoke_c3()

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
    group.revoke_c3()
    for listener in (("c1", "client"), ("c1", "peer")):
        wait_until(lambda: not group.is_served("c3", listener), f"a refusal at {listener}")
        assert group.is_served("c1", listener)
