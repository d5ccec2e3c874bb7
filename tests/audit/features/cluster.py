"""Starts, signals and restarts the programs of a cluster, each in its machine's namespace."""
import contextlib
import dataclasses
import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, TypeVar

from api_client import ApiClient
from features import network
from layout import Layout, Machine
from namespace_lab import run_command
from records import JsonLog
from run_machine import build_command

CONTROLLERS = ["c1", "c2", "c3"]
PORTS = {"tunnel": 7400, "api": 7480, "switch": 7481, "store": 7482, "peer": 7483,
         "supervisor": 7484}
TIMEOUT_S = 60
# The audit has threads, so its children must not be forks.
PROCESS_CONTEXT = multiprocessing.get_context("spawn")

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result], description: str,
               timeout_s: float = TIMEOUT_S) -> Result:
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.05)
    return result


@dataclasses.dataclass
class Topology:
    # By site name: (host count, gateway count). Site a has the hosts a1, ... and gateways ga1, ...
    sites: dict[str, tuple[int, int]]
    # By two site names, such as "ab".
    round_trips_ms: dict[str, float] = dataclasses.field(default_factory=dict)
    has_anycast: bool = False
    starts_with_previous_release: bool = False
    host_arguments: tuple[str, ...] = ()


class Cluster:
    def __init__(self, topology: Topology, directory: Path, binary_directory: Path,
                 previous_binary_directory: Path | None):
        self.topology = topology
        self.directory = directory
        self.binary_directory = binary_directory
        self.previous_binary_directory = previous_binary_directory
        roles = [(name, "control", "controller") for name in CONTROLLERS]
        for site, (host_count, gateway_count) in topology.sites.items():
            roles += [(f"{site}{number + 1}", site, "host") for number in range(host_count)]
            roles += [(f"g{site}{number + 1}", site, "gateway") for number in range(gateway_count)]
        self._site_numbers = {site: number
                              for number, site in enumerate(["control", *topology.sites], 1)}
        self.machines = {
            name: Machine(name, network.build_address(self._site_numbers[site], number), site, role,
                          PORTS) for number, (name, site, role) in enumerate(roles, 1)}
        client = Machine("client", network.CLIENT_ADDRESS, "", "client", {})
        self.layout = Layout({**self.machines, "client": client}, [], 0, {}, ["--poll-us", "0"])
        self.hosts, self.gateways = ([machine.name for machine in self.layout.select_machines(role)]
                                     for role in ("host", "gateway"))
        self.api = ApiClient(self.layout, JsonLog(directory / "api.jsonl"), None)
        self.processes: dict[str, subprocess.Popen] = {}
        # The machines whose next process is of the previous release.
        self.outdated_names = set(self.machines if topology.starts_with_previous_release else ())

    def start_machines(self) -> None:
        network.create_router()
        for machine in self.machines.values():
            network.connect_machine(machine)
        if self.topology.has_anycast:
            network.start_anycast_routing(self.layout.select_machines("gateway"))
        if delays_s := {(self._site_numbers[first], self._site_numbers[second]): rtt_ms / 2000
                        for pair, rtt_ms in self.topology.round_trips_ms.items()
                        for first, second in (pair, pair[::-1])}:
            PROCESS_CONTEXT.Process(target=network.run_delay_line, args=(delays_s,),
                                    daemon=True).start()
            wait_until(lambda: run_command("ip rule list table 100".split()).count("\n")
                       == len(delays_s), "routing rules of the delay line")
        for name in self.machines:
            self.start_process(name)
        self.wait_for_connections()

    def start_process(self, name: str, *arguments: str) -> None:
        program, *options = build_command(self.layout, self.machines[name], self.directory / name)
        options += self.topology.host_arguments if name in self.hosts else ()
        directory = (self.previous_binary_directory if name in self.outdated_names
                     else self.binary_directory)
        # With CAP_NET_ADMIN, a gateway's socket would hide the first 16 MiB of a backlog.
        capabilities = ([] if self.topology.has_anycast else
                        "setpriv --bounding-set -net_admin --inh-caps -net_admin".split())
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                ["ip", "netns", "exec", name, *capabilities, directory / program, "--insecure",
                 *options, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                cwd=self.directory, start_new_session=True)

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signals the program of machine `name`, and a controller's etcd too."""
        process_ids = (map(int, run_command(["ip", "netns", "pids", name]).split())
                       if name in CONTROLLERS else [self.processes[name].pid])
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    def kill_process(self, name: str) -> None:
        self.send_signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def list_machines(self, names: list[str]) -> list[Machine]:
        return [self.machines[name] for name in names]

    def list_site_switches(self, site: str) -> list[str]:
        return [name for name, machine in self.machines.items() if machine.site == site]

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise ChildProcessError(f"{name} exited with code {process.returncode}")

    def wait_for_connections(self) -> None:
        """Waits until each controller has a quorum and reaches every running switch."""
        def is_connected(controller: str) -> bool:
            self.check_processes()
            status = self.api.call_controller(controller, "GET", "/status")[1]
            return (status.get("quorum")
                    and status["connected_switch_count"] == len(self.processes) - len(CONTROLLERS)
                    and not any("store member" in problem for problem in status["problems"]))

        for controller in CONTROLLERS:
            wait_until(lambda: is_connected(controller), f"complete status at {controller}")
