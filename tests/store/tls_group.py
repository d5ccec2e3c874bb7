"""A ControllerGroup with certificates."""

import contextlib
import http.client
import json
import ssl
import subprocess

from controller_group import NAMES, PROGRAMS, ControllerGroup
from harness import TIMEOUT_S, wait_until


class TlsGroup(ControllerGroup):
    def run_pki(self, *arguments, environment=None):
        subprocess.run([PROGRAMS / "zinnia", "pki", *arguments, "--ca", self.directory / "ca"],
                       env=environment, check=True)

    def get_tls_directory(self, identity):
        return self.directory / f"{identity}-tls"

    def start_controllers(self, *names):
        for name in names:
            self.start_controller(name, ["--tls-directory", self.get_tls_directory(name)])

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


@contextlib.contextmanager
def start_tls_group(directory):
    with TlsGroup(directory) as group:
        subprocess.run([PROGRAMS / "zinnia", "pki", "init", directory / "ca"], check=True)
        group.run_pki("issue", "operator", "admin", group.get_tls_directory("admin"))
        for name in NAMES:
            group.run_pki("issue", "controller", name, group.get_tls_directory(name))
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        yield group
