"""A lab with many switches, observed through /proc, the kernel's TCP counters and the API."""

import collections
import concurrent.futures
import json
import os
import pathlib
import re
import select
import subprocess

from harness import TIMEOUT_S, Cluster, start_child, wait_until

HOSTS_PER_SITE = 24
SWITCHES_PER_SITE = HOSTS_PER_SITE + 1
VSWITCHES_PER_SLICE = 5
CONTROLLER_NAMES = ("c1", "c2", "c3")
Process = collections.namedtuple("Process", "process_id arguments")


def list_child_ids(process_id):
    return [int(child_id) for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/children")
            for child_id in path.read_text().split()]


def read_cpu_seconds(process_ids):
    """Uses the scheduler's nanosecond counters, because an idle switch runs for under a tick."""
    return sum(int(path.read_text().split()[0]) for process_id in process_ids
               for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


class Fleet(Cluster):
    """Sites of one gateway and 24 switches, each on a machine of its own."""

    def __init__(self, directory, switch_count):
        self.site_count = switch_count // SWITCHES_PER_SITE
        super().__init__(directory, json.dumps({"topology": {
            "sites": [{"name": "site", "count": self.site_count, "machines": [
                {"name": "host", "count": HOSTS_PER_SITE, "switches": [{"name": "s"}]},
                {"name": "edge", "switches": [{"name": "gw", "gateway": True}]}]}]}}))
        self.processes = {}
        for process_id in list_child_ids(self.lab.pid):
            arguments = pathlib.Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[:-1]
            if arguments[1] == "--name":
                self.processes[arguments[2]] = Process(process_id, arguments)

    def get_option(self, name, option):
        arguments = self.processes[name].arguments
        return arguments[arguments.index(option) + 1]

    def create_slices(self, slice_count):
        """Creates chains of meters, in each site in turn."""
        for index in range(slice_count):
            names = [f"v{number}" for number in range(VSWITCHES_PER_SLICE)]
            ends = ["lan", *(f"{name}.{port}" for name in names for port in ("inside", "outside")),
                    "wan"]
            self.call_api("PUT", f"slices/chain{index}", {
                "name": f"chain{index}",
                "attachments": [{"name": name, "gateway": f"gw{index % self.site_count + 1}",
                                 "stream": {"listen": f"unix:{self.directory}/{name}{index}"}}
                                for name in ("lan", "wan")],
                "vswitches": [{"name": name, "functions": [{"meter": {}}]} for name in names],
                "links": [{"from": start, "to": end} for start, end in zip(ends[::2], ends[1::2])]})
        self.wait_until_ready()

    def wait_until_ready(self):
        def is_ready():
            try:
                status = self.call_api("GET", "status")
            except (OSError, RuntimeError):
                return False
            return (status["quorum"]
                    and status["protected_vswitch_count"] == status["vswitch_count"]
                    and status["connected_switch_count"] == self.site_count * SWITCHES_PER_SITE)

        wait_until(is_ready, "every switch connected and every vswitch protected")

    def get_vswitches(self):
        """Returns the views by slice name and vswitch name."""
        return {(view["name"], vswitch["name"]): vswitch
                for view in self.call_api("GET", "slices")["slices"]
                for vswitch in view["vswitches"]}

    def get_epochs(self):
        return {key: view["epoch"] for key, view in self.get_vswitches().items()}

    def plan_moves(self, move_count):
        """Returns requests for distinct vswitches, each to a local switch without a replica."""
        requests = []
        for (slice_name, name), view in list(self.get_vswitches().items())[:move_count]:
            site_index, offset = divmod(int(view["primary"][1:]) - 1, HOSTS_PER_SITE)
            candidates = (f"s{site_index * HOSTS_PER_SITE + index % HOSTS_PER_SITE + 1}"
                          for index in range(offset + 1, offset + 4))
            target = next(candidate for candidate in candidates if candidate not in view["backups"])
            requests.append({"move": {"slice": slice_name, "vswitch": name, "to": target}})
        return requests

    def run_moves(self, requests):
        def run_move(request):
            operation = self.call_api("POST", "operations", request)
            operation = self.call_api("GET", f"operations/{operation['id']}?wait_s=50")
            assert operation["state"] == "STATE_SUCCEEDED", operation

        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(run_move, requests))

    def read_sent_segments(self):
        """Returns the count of TCP segments with data, for each connection to a switch."""
        counts = collections.Counter()
        for name in CONTROLLER_NAMES:
            address = self.get_option(name, "--switch-listen")
            listing = subprocess.check_output(
                ["ss", "-tinHO", "state", "established", "src", address], text=True)
            for line in listing.splitlines():
                match = re.search(r"data_segs_out:(\d+)", line)
                counts[name, line.split()[3]] = int(match[1]) if match else 0
        return counts

    def restart_controllers(self):
        """Kills all controllers and starts them again, so that every switch reconnects to each."""
        for name in CONTROLLER_NAMES:
            process_id = self.processes[name].process_id
            descriptors = [os.pidfd_open(member_id)
                           for member_id in (process_id, *list_child_ids(process_id))]
            self.kill_switch(name)
            # The ports are free only when the controller and its etcd have exited.
            for descriptor in descriptors:
                assert select.select([descriptor], [], [], TIMEOUT_S)[0], f"{name} did not exit"
                os.close(descriptor)
        for name in CONTROLLER_NAMES:
            with open(self.directory / f"{name}.log", "wb") as log:
                self.restarted_switches[name] = start_child(self.processes[name].arguments,
                                                            stderr=log)
        self.wait_until_ready()
        wait_until(lambda: len(self.read_sent_segments()) == 3 * (len(self.processes) - 3),
                   "a connection from every switch to every controller")
