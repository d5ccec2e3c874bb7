"""A short audit of real processes on one machine: moves and drains, then crashes as well."""
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from api_client import ApiClient
from check_audit import check_records
from layout import load_layout

HOSTS = [f"host{index}" for index in range(5)]
CONTROLLERS = [f"controller{index}" for index in range(3)]
PORT_NAMES = ["monitor", "tunnel", "api", "switch", "peer", "supervisor", "store"]
TIMEOUT_S = 200


def find_unused_address() -> str:
    """A loopback address of this test's own makes fixed ports safe."""
    while True:
        address = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        with socket.socket() as probe:
            if probe.connect_ex((address, 7000)):
                return address


def run_pki(*arguments: str | Path) -> None:
    subprocess.run([Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia", "pki", *arguments],
                   check=True)


class LocalAudit:
    def __init__(self, directory: Path):
        self.directory = directory
        self._processes: dict[str, subprocess.Popen] = {}
        roles = {"client": "client", "gateway0": "gateway", "gateway1": "gateway",
                 **dict.fromkeys(CONTROLLERS, "controller"), **dict.fromkeys(HOSTS, "host")}
        address = find_unused_address()
        (directory / "layout.json").write_text(json.dumps({
            "machines": [
                {"name": name, "address": address, "site": "local", "role": role,
                 "ports": {port_name: 7100 + 10 * index + offset
                           for offset, port_name in enumerate(PORT_NAMES)}}
                for index, (name, role) in enumerate(roles.items())],
            "tenants": [
                {"name": f"tenant{number}", "number": number, "client": "client", "targets": HOSTS,
                 "gateways": ["gateway0", "gateway1"], "ports": [7000 + number, 7010 + number]}
                for number in range(2)],
            "packets_per_s": 1000, "drains": {"client": HOSTS},
            # The scheduler can stall one process and not its monitor, which would hide the fault.
            "switch_arguments": ["--failure-timeout-ms", "20000", "--poll-us", "0"]}))
        self.layout = load_layout(directory / "layout.json")
        run_pki("init", directory / "ca")
        for name, role in roles.items():
            arguments = {"client": ["operator"], "controller": ["controller", "--host", address]}
            run_pki("issue", *arguments.get(role, ["switch"]), name, directory / "tls" / name,
                    "--ca", directory / "ca")
        self.api = ApiClient(self.layout, None, directory / "tls" / "client")

    def start_script(self, key: str, script: str, *arguments: str | Path) -> subprocess.Popen:
        search_path = os.environ["ZINNIA_BINARY_DIRECTORY"] + os.pathsep + os.environ["PATH"]
        self._processes[key] = subprocess.Popen(
            [sys.executable, "-B", Path(__file__).with_name(script),
             self.directory / "layout.json", *arguments],
            env={**os.environ, "PATH": search_path}, start_new_session=True)
        return self._processes[key]

    def start_machine(self, name: str) -> None:
        self.start_script(name, "run_machine.py", name, self.directory / name, self.directory,
                          "--tls-directory", self.directory / "tls" / name)

    def kill_process_group(self, key: str) -> None:
        process = self._processes.pop(key)
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def kill_all(self) -> None:
        for key in list(self._processes):
            self.kill_process_group(key)

    def wait_for_operations(self, count: int) -> None:
        """Returns when `count` further operations exist and every slice is protected."""
        def list_ids() -> set[str]:
            return {view["id"] for view in self.api.call_any("GET", "/operations")[1]["operations"]}

        initial_ids, deadline = list_ids(), time.monotonic() + TIMEOUT_S
        while len(list_ids() - initial_ids) < count:
            assert time.monotonic() < deadline, f"under {count} operations in {TIMEOUT_S} s"
            time.sleep(0.2)
        assert self.api.wait_until_protected({tenant.name for tenant in self.layout.tenants},
                                             TIMEOUT_S)


@pytest.fixture
def audit(tmp_path):
    local_audit = LocalAudit(tmp_path)
    yield local_audit
    local_audit.kill_all()


def test_moves_and_crashes_keep_every_promise(audit):
    for name in audit.layout.machines:
        audit.start_machine(name)
    client = audit.start_script("run_client", "run_client.py", "client", audit.directory / "record",
                                "--tls-directory", audit.directory / "tls" / "client")
    audit.wait_for_operations(100)
    for name in [HOSTS[0], CONTROLLERS[0], HOSTS[1], "gateway1", HOSTS[2]]:
        audit.kill_process_group(name)
        audit.start_machine(name)
        audit.wait_for_operations(30)
    client.terminate()
    assert client.wait(TIMEOUT_S) == 0
    audit.kill_all()

    verdict = check_records(audit.layout, audit.directory / "record", audit.directory)
    print(verdict.counts)
    # A delay is a matter of speed, which a shared machine cannot promise.
    del verdict.violations["delayed"]
    assert not verdict.violations, "\n".join(verdict.examples)
    assert verdict.counts["moves_committed"] >= 50
    assert verdict.counts["crashes"] == 5
