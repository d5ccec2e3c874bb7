"""Runs the machines and the client of an audit as process groups on this machine."""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Collection

from api_client import ApiClient
from check_audit import check_records
from injections import Injection
from layout import Layout, Machine, Tenant
from loopback import reserve_subnet
from verdict import Verdict
from wait_for_recovery import wait_for_recovery
from write_layout import write_layout

CONTROLLERS = [f"controller{index}" for index in range(3)]
PORT_NAMES = ["monitor", "tunnel", "api", "switch", "peer", "supervisor", "store"]
TIMEOUT_S = 200


def build_machines(address: str, gateways: list[str], hosts: list[str]) -> dict[str, Machine]:
    """Adds the client and the controllers. Each machine has its own ports on `address`."""
    roles = {"client": "client", **dict.fromkeys(gateways, "gateway"),
             **dict.fromkeys(CONTROLLERS, "controller"), **dict.fromkeys(hosts, "host")}
    return {name: Machine(name, address, "local", role,
                          {port_name: 7100 + 10 * index + offset
                           for offset, port_name in enumerate(PORT_NAMES)})
            for index, (name, role) in enumerate(roles.items())}


def build_loopback_layout(hosts: list[str], targets: list[str],
                          switch_arguments: list[str]) -> Layout:
    """The client moves vswitches to `targets` at random, and drains them."""
    gateways = ["gateway0", "gateway1"]
    return Layout(
        build_machines(f"{reserve_subnet()}.1", gateways, hosts),
        [Tenant(f"tenant{number}", number, "client", gateways, [7000 + number, 7010 + number],
                targets) for number in range(2)],
        packets_per_s=1000, drains={"client": targets},
        switch_arguments=["--poll-us", "0", *switch_arguments])


class LocalAudit:
    def __init__(self, directory: Path, layout: Layout, namespaces: Collection[str] = ()):
        """Each machine in `namespaces` runs in the network namespace of its name."""
        self.directory = directory
        self.layout = layout
        self._namespaces = namespaces
        self._pause_times: dict[str, float] = {}
        self._processes: dict[str, subprocess.Popen] = {}
        write_layout(self.layout, directory, Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia")
        self.injections: list[Injection] = []
        self.api = ApiClient(self.layout, None, directory / "tls" / "client")

    def start_script(self, key: str, script: str, *arguments: str | Path) -> subprocess.Popen:
        search_path = os.environ["ZINNIA_BINARY_DIRECTORY"] + os.pathsep + os.environ["PATH"]
        prefix = ["ip", "netns", "exec", key] if key in self._namespaces else []
        self._processes[key] = subprocess.Popen(
            [*prefix, sys.executable, "-B", Path(__file__).with_name(script),
             self.directory / "layout.json", *arguments],
            env={**os.environ, "PATH": search_path}, start_new_session=True)
        return self._processes[key]

    def start_machine(self, name: str, disk: str = "current") -> None:
        self.start_script(name, "run_machine.py", name, self.directory / name, self.directory,
                          "--tls-directory", self.directory / "tls" / name, "--disk", disk,
                          "--saved-disks", self.directory / "saved")

    def restart_machine(self, name: str, disk: str = "current") -> None:
        start = time.time()
        self.kill_process_group(name)
        self.start_machine(name, disk)
        assert wait_for_recovery(self.api, self.layout, self.layout.machines[name])
        self.injections.append(Injection("crash", [name], start, time.time()))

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

    def start(self) -> None:
        for name in self.layout.machines:
            self.start_machine(name)
        self.start_script("run_client", "run_client.py", "client", self.directory / "record",
                          "--tls-directory", self.directory / "tls" / "client")

    def pause_machine(self, name: str) -> None:
        self._pause_times[name] = time.time()
        os.killpg(self._processes[name].pid, signal.SIGSTOP)

    def resume_machine(self, name: str) -> None:
        os.killpg(self._processes[name].pid, signal.SIGCONT)
        self.injections.append(Injection("pause", [name], self._pause_times.pop(name), time.time()))

    def finish(self, checks_delays: bool = False) -> Verdict:
        client = self._processes["run_client"]
        client.terminate()
        assert client.wait(TIMEOUT_S) == 0
        self.kill_all()
        verdict = check_records(self.layout, self.directory / "record", self.directory,
                                self.injections, ["client"])
        print(verdict.counts, verdict.violations)
        # A delay is a matter of speed, which a shared machine cannot promise.
        if not checks_delays:
            del verdict.violations["delayed"]
        return verdict
