"""Runs this machine's programs, and injects its share of the fault schedule. Needs root.

It changes routes, so use a dedicated machine. It only logs impairments; an emulator adds them.
"""
import argparse
import dataclasses
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_client import ApiClient
from fault_schedule import add_schedule_arguments, build_schedule, get_trigger_timeout
from injections import Injection
from layout import load_layout
from operations import run_operation
from records import JsonLog

# A route to this device drops packets silently. A blackhole route would fail the sender's call.
SINK_DEVICE = "audit-sink"
# A throttled machine alternates between these.
THROTTLE_STOP_S = 0.008
THROTTLE_RUN_S = 0.002


def run_ip_commands(commands: list[str]) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def throttle_process_group(group_id: int, end: float) -> None:
    while time.time() < end:
        os.killpg(group_id, signal.SIGSTOP)
        time.sleep(THROTTLE_STOP_S)
        os.killpg(group_id, signal.SIGCONT)
        time.sleep(THROTTLE_RUN_S)


class Injector:
    def __init__(self, arguments: argparse.Namespace):
        self.layout = load_layout(arguments.layout_directory / "layout.json")
        self._arguments = arguments
        self._names = [name for name, machine in self.layout.machines.items()
                       if machine.address == arguments.address]
        self._log = JsonLog(arguments.log_directory / f"{self._names[0]}.injections.jsonl")
        tls_directory = arguments.layout_directory / "tls" / "injector"
        self._api = ApiClient(self.layout, None, tls_directory)
        request_log = JsonLog(arguments.log_directory / f"{self._names[0]}.requests.jsonl")
        self._recorded_api = ApiClient(self.layout, request_log, tls_directory)
        self._processes: dict[str, subprocess.Popen] = {}
        run_ip_commands([f"link add {SINK_DEVICE} arp off up type bridge"])
        for name in self._names:
            self._start_machine(name, "current")

    def stop_machines(self) -> None:
        for process in self._processes.values():
            os.killpg(process.pid, signal.SIGKILL)
        run_ip_commands([f"link del {SINK_DEVICE}"])

    def _start_machine(self, name: str, disk: str) -> None:
        arguments = self._arguments
        self._processes[name] = subprocess.Popen(
            [sys.executable, "-B", Path(__file__).with_name("run_machine.py"),
             arguments.layout_directory / "layout.json", name, arguments.data_directory / name,
             arguments.log_directory, "--tls-directory", arguments.layout_directory / "tls" / name,
             "--disk", disk, "--saved-disks", arguments.data_directory / "saved"],
            start_new_session=True)

    def _change_routes(self, action: str, names: list[str], metric: int) -> None:
        """Each fault has its own `metric`, so that overlapping faults keep their routes."""
        addresses = {self.layout.machines[name].address for name in names}
        run_ip_commands([f"route {action} {address} dev {SINK_DEVICE} metric {metric} "
                         f"src {self._arguments.address}"
                         for address in addresses - {self._arguments.address}])

    def _request_move(self, name: str, role: str) -> None:
        """Moves an idle vswitch from `name` if `role` is source, and otherwise to it."""
        targets = {tenant.name: tenant.targets for tenant in self.layout.tenants}
        moves = [{"slice": view["name"], "vswitch": vswitch["name"], "to": target}
                 for view in self._api.call_any("GET", "/slices?stale=true")[1]["slices"]
                 for vswitch in view["vswitches"] if not int(vswitch["active_move_id"])
                 for target in targets[view["name"]] if target != vswitch["primary"]
                 and name == (vswitch["primary"] if role == "source" else target)]
        if moves:
            run_operation(self._recorded_api, {"move": random.choice(moves)})

    def _wait_for_trigger(self, name: str, fault: Injection) -> bool:
        if fault.trigger_offset_s is not None:
            threading.Thread(target=self._request_move, args=(name, fault.trigger)).start()
        is_armed = self._wait_for_armed_move(name, fault.trigger, get_trigger_timeout(fault))
        time.sleep(fault.trigger_offset_s or 0)
        return is_armed

    def _wait_for_armed_move(self, name: str, role: str, timeout_s: float) -> bool:
        controller = next(machine.name for machine in self._api.controllers.values()
                          if machine.site == self.layout.machines[name].site)
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            reply = self._api.call_controller(controller, "GET", "/moves?limit=30&stale=true")[1]
            if any(move["state"] == "STATE_ARMED"
                   and name in (move[role] if role == "backups" else [move[role]])
                   for move in reply.get("moves", [])):
                return True
        return False

    def inject_fault(self, fault: Injection, metric: int) -> None:
        name = self._names[0]
        unreachable = [peer for peer in self.layout.machines if fault.drops_traffic(name, peer)
                       or (fault.kind == "crash" and name in fault.machines)]
        if name not in fault.machines and not unreachable:
            return
        if fault.trigger and not self._wait_for_trigger(name, fault):
            fault = dataclasses.replace(fault, trigger="")
        start, process = time.time(), self._processes[name]
        if unreachable:
            self._change_routes("add", unreachable, metric)
        if fault.kind in ("crash", "pause"):
            os.killpg(process.pid, signal.SIGKILL if fault.kind == "crash" else signal.SIGSTOP)
        end = start + fault.end - fault.start
        if fault.kind == "throttle":
            throttle_process_group(process.pid, end)
        sleep_until(end)
        if unreachable:
            self._change_routes("del", unreachable, metric)
        if fault.kind == "pause":
            os.killpg(process.pid, signal.SIGCONT)
        elif fault.kind == "crash":
            process.wait()
            self._start_machine(name, fault.argument or "current")
        if name == fault.machines[0]:
            self._log.append(**{**dataclasses.asdict(fault), "start": start, "end": time.time()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout_directory", type=Path, help="the output of write_layout.py")
    parser.add_argument("address", help="this machine's address in the layout")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--start-time", type=float, required=True,
                        help="Unix time of the first fault")
    add_schedule_arguments(parser)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    injector = Injector(arguments)
    try:
        schedule = build_schedule(injector.layout, arguments.seed, arguments.rounds,
                                  arguments.start_time)
        with ThreadPoolExecutor() as pool:
            tasks = []
            for metric, fault in enumerate(schedule, start=1):
                sleep_until(fault.start)
                tasks.append(pool.submit(injector.inject_fault, fault, metric))
        for task in tasks:
            task.result()
        print("the schedule has ended; the programs run until SIGTERM", flush=True)
        signal.pause()
    finally:
        injector.stop_machines()


if __name__ == "__main__":
    main()
