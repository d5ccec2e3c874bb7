"""Switch processes for a ControllerGroup, with the operator's steps that need both."""

import json
import shutil
import signal
import subprocess

from controller_group import NAMES, PROGRAMS, ControllerGroup
from harness import TIMEOUT_S, Attachment, start_child, wait_until
from loopback import reserve_subnet

SWITCH_NAMES = ("s1", "s2", "s3", "s4", "gw1", "gw2")
# Started only by the tests that need them.
SPARE_NAMES = ("s5", "s6", "s7", "gw3")


def build_spec(name, lan_socket, functions=({"meter": {}},)):
    """Returns a slice with one vswitch between `lan` on gw1 and `wan` on gw2."""
    return {"name": name,
            "attachments": [
                {"name": "lan", "gateway": "gw1", "stream": {"listen": f"unix:./{lan_socket}"}},
                {"name": "wan", "gateway": "gw2", "stream": {"listen": f"unix:./{name}-wan"}}],
            "vswitches": [{"name": "edge", "functions": list(functions)}],
            "links": [{"from": "lan", "to": "edge.inside"}, {"from": "edge.outside", "to": "wan"}]}


class SwitchGroup(ControllerGroup):
    def __init__(self, directory):
        super().__init__(directory)
        self.subnet = reserve_subnet()
        self.switches = {}
        self.switch_log = None
        # The gateways that get a data directory.
        self.recording_gateways: set[str] = set()
        self.callback(lambda: self.stop_switches(*self.switches))

    def get_site(self, _name):
        return "core"

    def get_machine(self, name):
        return name

    def list_security_options(self, _identity):
        return ["--insecure"]

    def start_switches(self, *names, failure_timeout_ms=1000):
        controllers = ",".join(self.addresses[name, "switch"] for name in NAMES)
        for name in names:
            host = f"{self.subnet}.{(SWITCH_NAMES + SPARE_NAMES).index(name) + 1}"
            self.switches[name] = start_child(
                [self.get_program_directory(name) / "zinnia-switch", "--name", name,
                 *self.list_security_options(name),
                 "--site", self.get_site(name), "--machine", self.get_machine(name),
                 "--listen", f"{host}:7400", "--controllers", controllers,
                 "--poll-us", "0", "--failure-timeout-ms", str(failure_timeout_ms),
                 *(["--gateway"] if name.startswith("gw") else []),
                 *self.list_record_options(name)], cwd=self.directory,
                stderr=self.switch_log)

    def list_record_options(self, name: str) -> list[str]:
        return ["--data-directory", "gateways"] if name in self.recording_gateways else []

    def stop_switches(self, *names):
        """Stops them without a drain."""
        for name in names:
            self.switches[name].send_signal(signal.SIGINT)
            self.switches.pop(name).wait(TIMEOUT_S)

    def get_resource(self, path):
        return json.loads(wait_until(lambda: self.send_request("c1", "api", f"/v1/{path}"), path))

    def wait_for_switches(self, names=SWITCH_NAMES):
        def count_connected(name):
            status = json.loads(self.send_request(name, "api", "/v1/status") or "{}")
            return status.get("connected_switch_count")

        wait_until(lambda: all(count_connected(name) == len(names) for name in NAMES),
                   "every switch connected")

    def wait_for_health(self, slice_name, health="HEALTH_PROTECTED"):
        wait_until(lambda: self.get_resource(f"slices/{slice_name}")["health"] == health,
                   f"{slice_name} has {health}")

    def run_command(self, *arguments, input_text=None):
        endpoints = ",".join(self.addresses[name, "api"] for name in NAMES)
        return subprocess.run(
            [PROGRAMS / "zinnia", *arguments, *self.list_security_options("admin"),
             "--endpoints", endpoints, "--retry-timeout", f"{TIMEOUT_S}s"],
            input=input_text, text=True, check=True,
            stdout=subprocess.PIPE, env={"XDG_CONFIG_HOME": str(self.directory)}).stdout

    def apply_slice(self, spec):
        self.run_command("apply", "-f", "-", input_text=json.dumps(spec))
        self.wait_for_health(spec["name"])

    def write_backup(self):
        path = json.loads(self.run_command("backup", "-o", "json"))["path"]
        return shutil.copy(path, self.directory / "store.backup")

    def restart_with_empty_disks(self, *options):
        self.stop_controllers(*self.processes)
        for name in NAMES:
            shutil.rmtree(self.directory / name / "store")
            self.start_controller(name, [*self.list_security_options(name), *options])
        self.wait_for_voters()

    def connect_client(self, socket_name):
        client = Attachment(self.directory / socket_name)
        self.callback(client.close_socket)
        return client
