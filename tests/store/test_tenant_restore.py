"""What a tenant reads from a restored store."""

import json
import pathlib
import subprocess
import tempfile

import pytest

from controller_group import NAMES, PROGRAMS
from harness import wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec
from tls_group import TlsGroup


class TlsSwitchGroup(TlsGroup, SwitchGroup):
    def list_security_options(self, identity):
        return ["--tls-directory", self.get_tls_directory(identity)]

    def get_resource(self, path):
        return self.call_api("c1", path)

    def wait_for_switches(self, names=SWITCH_NAMES):
        wait_until(lambda: all(self.call_api(name, "status")["connected_switch_count"] == len(names)
                               for name in NAMES), "every switch connected")

    def send_tenant_request(self, method, path, body=None):
        """Returns the reply's body, whatever its status."""
        with self.open_connection("acme", ("c1", "api")) as connection:
            connection.request(method, f"/v1/{path}", body and json.dumps(body),
                               {"Content-Type": "application/json"})
            return connection.getresponse().read().decode()


@pytest.fixture(name="group")
def start_group():
    # The paths of pytest's own directories can exceed the size limit of a Unix socket address.
    with tempfile.TemporaryDirectory(prefix="zinnia-") as directory:
        with TlsSwitchGroup(pathlib.Path(directory)) as group:
            subprocess.run([PROGRAMS / "zinnia", "pki", "init", group.directory / "ca"], check=True)
            for role, names in (("operator", ["admin"]), ("tenant", ["acme"]),
                                ("controller", NAMES), ("switch", SWITCH_NAMES)):
                for name in names:
                    group.run_pki("issue", role, name, group.get_tls_directory(name),
                                  *(["--host", "127.0.0.1"] if role == "controller" else []))
            group.start_controllers(*NAMES)
            group.start_switches(*SWITCH_NAMES)
            group.wait_for_voters()
            group.wait_for_switches()
            yield group


def test_a_tenant_reads_nothing_of_the_restored_record_of_a_deleted_slice(group):
    """SEC-1220"""
    spec = build_spec("acme", "port1")
    group.apply_slice(json.loads(json.dumps(spec).replace("edge", "private")))
    backup_path = group.write_backup()
    group.run_command("delete", "slice", "acme")
    group.run_command("release", "acme")
    group.apply_slice(spec)
    group.restart_with_empty_disks("--store-restore", backup_path)
    group.wait_for_switches()
    for method, path, body in (("GET", "slices", None), ("GET", "slices/acme", None),
                               ("GET", "slices/acme/flows", None),
                               ("GET", "slices/acme/statistics", None),
                               ("PUT", "slices/acme", spec)):
        reply = group.send_tenant_request(method, path, body)
        assert "private" not in reply
        assert "an operator must apply it again" in reply
    group.apply_slice(spec)
    assert "edge" in group.send_tenant_request("GET", "slices/acme")
    assert "private" not in group.send_tenant_request("GET", "events")
